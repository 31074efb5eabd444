package dev.ledgerline.core.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ledgerline.api.CommitEffect;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.tenure.Term;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thing that happened to a table. Only {@link Created} and {@link Commit} have a version. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Entry {
    /**
     * A term begins, and the one before it ends with the slot before. Its slot is never deleted, so no term is followed twice.
     *
     * @param marked whether reads may take the sequencer's word for the end of the log, without a probe, until the term ends
     * @param ordinal how many terms came before it, if all that formats 1 and 2 wrote counts as one
     * @param format the newest format that its process reads, or 0 if that is format 1. Without a tenure it is at most 4
     * @param tenure null before format 5
     */
    @Tag("fence")
    record Fence(
            @Tag("m") long term,
            @Tag("a") String address,
            @Tag("k") boolean marked,
            @Tag("o") long ordinal,
            @Tag("f") int format,
            @Tag("t") @Nullable Long tenure)
            implements Entry {
        /** One without a tenure. */
        public Fence(long term, String address, boolean marked, long ordinal, int format) {
            this(term, address, marked, ordinal, format, null);
        }

        /** A fence of this process. */
        public static Fence of(Term term, String address, boolean marked, long ordinal) {
            return new Fence(term.id(), address, marked, ordinal, formatOf(term.tenure()), term.tenure());
        }

        /** The format of a log whose last term has this tenure. */
        public static int formatOf(@Nullable Long tenure) {
            return tenure == null ? Envelope.FORMAT_VERSION : Envelope.NEWEST_FORMAT;
        }

        public Term asTerm() {
            return new Term(term, tenure);
        }

        static Fence stray(long term) {
            return new Fence(term, "", false, 0, -1);
        }

        /** Whether it stands for a slot of another log, whose writer took nothing over and deleted no marker. */
        public boolean isStray() {
            return format < 0;
        }
    }

    /** The sequencer stopped, and the next one need not wait for it. */
    @Tag("resign")
    record Resigned() implements Entry {}

    /**
     * Version 0. In formats 1 and 2, a table that was dropped and created again went on in the same log.
     *
     * @param key the hash of its idempotency key; absent in format 1
     */
    @Tag("create")
    record Created(
            @Tag("i") String id,
            @Tag("d") TableDefinition definition,
            @Tag("t") long timeMillis,
            @Tag("k") @Nullable String key)
            implements Entry {}

    /** A table's end in formats 1 and 2, with a key like that of {@link Created}. */
    @Tag("drop")
    record Dropped(@Tag("k") @Nullable String key) implements Entry {}

    /**
     * The log's end, by a drop or a replacement. Nothing after it counts, and cleanup never reaches it. Whoever meets it
     * publishes {@code successor} before answering.
     */
    @Tag("seal")
    record Sealed(@Tag("n") CatalogRecord successor) implements Entry {}

    /** Like a seal for the log's present name. It ends the term, and the log goes on under the name that it leads to. */
    @Tag("rename")
    record Renamed(@Tag("n") CatalogRecord departure) implements Entry {}

    /** No rename that has reserved its name by now may take effect. */
    @Tag("stay")
    record RenamesCancelled() implements Entry {}

    /**
     * A version.
     *
     * @param token the name of the token that its writer showed
     * @param change what the version means: a replay of these alone gives the live files
     * @param killed where the sequencer found the rows that the change ends; saves others the look-up
     * @param key the hash of its idempotency key
     * @param guarded whether it was based on a read, as merges and restores are
     * @param definition the table's new definition, if it changes
     * @param merge the merge that it ends
     * @param restoredEpochs the last epoch of every streaming writer from now on, if a restore changes them or old marks give way
     * @param vectors null unless it brings new deletion vectors
     * @param kind null before format 4
     * @param effect null before format 4, or if damage hid it
     * @param sent null before format 4, or without a client's key
     * @param handedIn the ids that its inline or amended runs had in a client's handle
     * @param found null if no file was required, and before format 5
     */
    @Tag("commit")
    record Commit(
            @Tag("v") long version,
            @Tag("t") long timeMillis,
            @Tag("o") String operation,
            @Tag("a") @Nullable String author,
            @Tag("u") @Nullable String token,
            @Tag("c") Change change,
            @Tag("x") List<Rows> killed,
            @Tag("k") String key,
            @Tag("g") boolean guarded,
            @Tag("d") @Nullable TableDefinition definition,
            @Tag("m") @Nullable RunId merge,
            @Tag("e") @Nullable Epoch epoch,
            @Tag("r") @Nullable Map<String, Epoch> restoredEpochs,
            @Tag("z") @Nullable Vectors vectors,
            @Tag("j") @Nullable List<String> mergeKey,
            @Tag("w") @Nullable CommitKind kind,
            @Tag("f") @Nullable Effect effect,
            @Tag("s") @Nullable Sent sent,
            @Tag("h") @Nullable List<RunId> handedIn,
            @Tag("l") @Nullable FilesFound found)
            implements Entry {
        /** One with only what format 2 kept. */
        public Commit(
                long version,
                long timeMillis,
                String operation,
                @Nullable String author,
                @Nullable String token,
                Change change,
                List<Rows> killed,
                String key,
                boolean guarded,
                @Nullable TableDefinition definition,
                @Nullable RunId merge,
                @Nullable Epoch epoch,
                @Nullable Map<String, Epoch> restoredEpochs) {
            this(
                    version,
                    timeMillis,
                    operation,
                    author,
                    token,
                    change,
                    killed,
                    key,
                    guarded,
                    definition,
                    merge,
                    epoch,
                    restoredEpochs,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null);
        }

        /** One that takes rows away and has no file to put them in has deleted them, whatever its actions say. */
        public boolean changesData() {
            Effect known = Objects.requireNonNullElse(effect, Effect.NONE);
            return change.dataChange()
                    || (Rows.count(killed) > known.restated + known.empty
                            && change.addCount() == known.marked + known.restated);
        }

        private CommitKind knownKind() {
            if (kind != null) {
                return kind;
            } else if (merge != null) {
                return CommitKind.MERGE;
            }
            CommitKind labelled = CommitInfo.kindOfLabel(operation);
            return definition != null && labelled != CommitKind.IMPORT ? CommitKind.ALTER : labelled;
        }

        public CommitInfo info() {
            return new CommitInfo(
                    version,
                    Instant.ofEpochMilli(timeMillis),
                    operation,
                    author,
                    Sender.UNNAMED.equals(token) ? null : token,
                    change.addCount(),
                    change.removeCount(),
                    changesData(),
                    vectors == null ? 0 : vectors.files(),
                    Math.max(0, Rows.count(killed) - change.removeCount()),
                    mergeKey,
                    knownKind(),
                    guarded,
                    effect == null ? null : new CommitEffect(effect.revived, effect.marked, effect.restated),
                    null);
        }
    }

    /**
     * The stored form of {@link CommitEffect}.
     *
     * @param empty removed files that had no row, if it only removes, and says that it changes no data
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Effect(
            @Tag("v") long revived,
            @Tag("m") long marked,
            @Tag("s") long restated,
            @Tag("e") long empty) {
        public static final Effect NONE = new Effect(0, 0, 0, 0);
    }

    /**
     * What the sequencer found of a commit's deletion vectors.
     *
     * @param files how many of its adds have one
     * @param onlyDelete whether each add that has one lengthens that of a live file, and says nothing else anew
     */
    record Vectors(@Tag("n") long files, @Tag("d") boolean onlyDelete) {}

    /**
     * How far a streaming writer has got.
     *
     * @param fingerprint what the writer says of that epoch's content, if anything
     * @param mark if the writer is one of Iceberg's
     * @param writer the name of its token, which is empty for an unnamed one that may only append; absent before format 4
     */
    record Epoch(
            @Tag("a") String app,
            @Tag("n") long number,
            @Tag("f") @Nullable String fingerprint,
            @Tag("m") @Nullable StreamMark mark,
            @Tag("w") @Nullable String writer) {
        public Epoch(String app, long number, @Nullable String fingerprint) {
            this(app, number, fingerprint, null, null);
        }

        public Epoch(String app, long number, @Nullable String fingerprint, StreamMark mark) {
            this(app, number, fingerprint, mark, null);
        }

        public Epoch by(@Nullable String token) {
            return new Epoch(app, number, fingerprint, mark, token);
        }
    }

    /**
     * A commit was left out, since the table had its epoch. Its key is kept, or a late copy of it could land once a
     * restore has set the epoch back.
     */
    @Tag("skip")
    record EpochSkipped(
            @Tag("k") String key,
            @Tag("d") long digest,
            @Tag("t") long timeMillis,
            @Tag("s") @Nullable Sent sent) implements Entry {}

    /**
     * A write was refused for a reason that may pass, and every copy of it gets the same answer.
     *
     * @param key a hash of its idempotency key and its conditions
     * @param isUndated as in {@link Sent}
     */
    @Tag("refuse")
    record Refused(
            @Tag("k") String key,
            @Tag("c") Outcome.Cause cause,
            @Tag("r") @Nullable String reason,
            @Tag("t") long timeMillis,
            @Tag("u") boolean isUndated)
            implements Entry {}

    /** The same for a create or a drop of format 2, which is remembered beyond the table's end. */
    @Tag("refuse-name")
    record NameRefused(@Tag("k") String key, @Tag("t") long timeMillis) implements Entry {}

    /** From here on the table needs these features. It comes in a slot before any use of them. */
    @Tag("features")
    record FeaturesRequired(@Tag("f") Features features) implements Entry {}

    /**
     * A merge that may still commit.
     *
     * @param timeMillis from which its key is kept; absent in format 1, which kept none
     * @param key the hash of the client's key alone; absent before format 4
     * @param lag by how many slots its key sets, and so its id, are older than its plan; 0 before format 4
     */
    @Tag("open")
    record MergeOpened(
            @Tag("i") RunId id,
            @Tag("v") long readVersion,
            @Tag("n") int tasks,
            @Tag("w") boolean forWorkers,
            @Tag("t") @Nullable Long timeMillis,
            @Tag("k") @Nullable String key,
            @Tag("l") long lag)
            implements Entry {
        /** The hash of the idempotency key and request from which {@code attempt} was made. */
        public static String keyOf(RunId attempt) {
            return HexFormat.of().toHexDigits(attempt.high()) + HexFormat.of().toHexDigits(attempt.low());
        }

        /** Merges that were planned at different slots never share an id, and so neither a plan nor results. */
        public static RunId idOf(RunId attempt, long bornSlot, long lag) {
            return new RunId(bornSlot, attempt.high() + lag, attempt.low());
        }

        /** The attempt from which its id was made. */
        public RunId attempt() {
            return new RunId(id.bornSlot() + lag, id.high() - lag, id.low());
        }
    }

    @Tag("abandon")
    record MergeAbandoned(@Tag("i") RunId id) implements Entry {}

    /**
     * Runs of adds were replaced by others with the same live files.
     *
     * @param outputs with their dead rows as of this entry
     * @param released the runs and bitmaps that no later version needs
     */
    @Tag("files")
    record FilesRewritten(
            @Tag("i") List<RunId> inputs,
            @Tag("o") List<LiveRun> outputs,
            @Tag("r") List<RunId> released) implements Entry {}

    /**
     * Live files got their keys, which count from the next version on. Unlike a rewrite, no replay may pass it over.
     *
     * @param files their entries again, with keys. Dead rows are of paths that a commit has named since they were read
     * @param killed where the sequencer found the entries that these replace
     */
    @Tag("fill")
    record KeysFilled(@Tag("f") LiveRun files, @Tag("x") List<Rows> killed) implements Entry {}

    /** Runs of records were merged or dropped. */
    @Tag("records")
    record RecordsRewritten(
            @Tag("s") RecordKind shelf,
            @Tag("i") List<RunId> inputs,
            @Tag("o") List<DatedRun> outputs) implements Entry {}

    /**
     * The oldest unsaved receipts are now in {@code run}, as many as it counts.
     *
     * @param firstKey with {@code firstVersion}, names the first of them; absent in format 1, where the version does
     */
    @Tag("keys")
    record KeysSaved(
            @Tag("v") long firstVersion,
            @Tag("k") @Nullable String firstKey,
            @Tag("r") DatedRun run) implements Entry {
        public boolean fits(List<Receipt> unsaved) {
            return unsaved.size() >= run.count()
                    && unsaved.get(0).version() == firstVersion
                    && (firstKey == null || firstKey.equals(unsaved.get(0).key()));
        }
    }

    /** The root of this version and slot is durable. */
    @Tag("root")
    record Checkpointed(@Tag("v") long version, @Tag("s") long slot) implements Entry {}

    /** The sequencer rebuilt the table without the {@code damaged} objects, and everyone takes its layout. */
    @Tag("repair")
    record Repaired(@Tag("l") Layout layout, @Tag("d") List<RunId> damaged) implements Entry {}

    /** Cleanup is about to delete what {@code cleanup} gives up. */
    @Tag("cleanup")
    record CleanupAnnounced(@Tag("c") Cleanup cleanup) implements Entry {}

    /**
     * A vacuum began or finished deleting files.
     *
     * @param consumed the runs of expired removal records that a new claim replaces
     * @param claims all claims from now on
     * @param oldestVersion the first version that lists none of the claimed files
     */
    @Tag("claim")
    record Claimed(
            @Tag("x") List<RunId> consumed,
            @Tag("c") List<Claim> claims,
            @Tag("v") long oldestVersion) implements Entry {}

    /** Vacuum gave up these tombstones. {@code paths} covers all of theirs. */
    @Tag("forget")
    record TombstonesForgotten(
            @Tag("x") List<RunId> tombstones, @Tag("p") ForgottenPaths paths) implements Entry {}

    /**
     * Cleanup and vacuum leave {@code version} and all later ones alone, until this is {@link Unpinned}.
     *
     * @param holdsFiles whether it is a hold, to which packing yields too
     */
    @Tag("pin")
    record Pinned(
            @Tag("i") String id,
            @Tag("v") long version,
            @Tag("h") boolean holdsFiles) implements Entry {}

    @Tag("unpin")
    record Unpinned(@Tag("i") String id) implements Entry {}

    /**
     * An erasure gives up the versions before this one. No row of theirs comes back, and vacuum takes their files as soon as
     * no pin or merge holds them.
     */
    @Tag("erase")
    record Erased(@Tag("v") long version) implements Entry {}

    /** From here on, these are all the tags. Each keeps its version and the later ones, whatever the retention. */
    @Tag("tags")
    record Tagged(@Tag("t") Map<String, Long> tags) implements Entry {}

    /** From here on, these are all the columns that are indexed without being declared. */
    @Tag("adopt")
    record ColumnsAdopted(@Tag("c") List<AdoptedColumn> columns) implements Entry {}

    /**
     * The commit that follows in this slot is {@code version}, and the table has no earlier one. Only a log that no
     * catalog record names yet takes this.
     *
     * @param keys with {@code receipts}, those of the table that this one is a copy of
     * @param sameColumns the versions of that table which had this one's columns. Null in format 3
     */
    @Tag("recover")
    record Recovered(
            @Tag("v") long version,
            @Tag("k") List<DatedRun> keys,
            @Tag("r") List<Receipt> receipts,
            @Tag("c") @Nullable List<VersionRange> sameColumns)
            implements Entry {}
}
