package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's history.
 *
 * @param operation its label, which is free text and says nothing about what it did
 * @param author what the writer called itself
 * @param token the name of the token that it showed
 * @param dataChange false if the commit only rearranged rows
 * @param deletionVectors how many of its adds bring a new deletion vector
 * @param replaced how many of its adds were of live paths
 * @param mergeKey the columns by which it matched rows, if it stated them. Empty for an update, which
 *     matches each row with itself
 * @param guarded whether it rests on a read of the table, as merges and restores do
 * @param effect null if it is not known, as for the commits of releases before 0.4.0
 * @param loggedTime the date in the log, if a fast clock gave that and {@code time} corrects it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record CommitInfo(
        long version,
        Instant time,
        String operation,
        @Nullable String author,
        @Nullable String token,
        long added,
        long removed,
        boolean dataChange,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long deletionVectors,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long replaced,
        @Nullable List<String> mergeKey,
        CommitKind kind,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean guarded,
        @Nullable CommitEffect effect,
        @Nullable Instant loggedTime) {

    /** Releases before 0.4.0 kept only the label. */
    public CommitInfo {
        kind = kind == null ? kindOfLabel(operation) : kind;
        mergeKey = effect == null && mergeKey == null && "update".equals(operation) ? MergeKey.OF_UPDATE : mergeKey;
    }

    /** For a commit whose kind was not stored. */
    public static CommitKind kindOfLabel(String operation) {
        CommitKind named = CommitKind.named(operation);
        return List.of(CommitKind.RESTORE, CommitKind.IMPORT, CommitKind.RECOVER)
                        .contains(named)
                ? named
                : CommitKind.COMMIT;
    }

    /** The date in the log, which never changes. */
    public Instant timeAsLogged() {
        return loggedTime == null ? time : loggedTime;
    }

    /** The same with a corrected date. */
    public CommitInfo withTime(Instant other) {
        return new CommitInfo(
                version,
                other,
                operation,
                author,
                token,
                added,
                removed,
                dataChange,
                deletionVectors,
                replaced,
                mergeKey,
                kind,
                guarded,
                effect,
                other.equals(timeAsLogged()) ? null : timeAsLogged());
    }

    /** Whether it may have taken rows out of any file: by removing that, by a deletion vector, or by putting another in its place. */
    public boolean endsRows() {
        return effect == null
                ? removed + deletionVectors + (kind == CommitKind.RESTORE ? replaced : 0) > 0
                : removed + replaced > effect.restated();
    }

    /** Whether it brought back files that the table had before. */
    public boolean revivesFiles() {
        return effect == null ? kind == CommitKind.RESTORE && added > replaced : effect.revived() > 0;
    }

    /** Whether all its adds, if any, are of new files or {@linkplain CommitEffect#restated restated}, and it removes none. */
    public boolean onlyAppends() {
        return !endsRows() && !revivesFiles() && (kind != CommitKind.RECOVER || added == 0);
    }
}
