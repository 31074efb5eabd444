package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Actions;
import dev.ledgerline.check.history.DataFile;
import dev.ledgerline.check.history.Event.TableVersion;
import dev.ledgerline.check.history.Event.Write;
import dev.ledgerline.check.history.Question;
import dev.ledgerline.check.history.Question.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The logs of the tables that had the reused name, each played as far as it was copied before its drop. Every version
 * is held against the write that it came from.
 */
final class Generations {
    private static final State EMPTY = new State(Map.of(), Question.NONE);

    private final Map<String, Write> writes;
    private final Verdict verdict;
    private final Map<String, List<State>> states = new HashMap<>();
    private final Map<String, List<TableVersion>> landings = new HashMap<>();

    /** A version's files by path, and the last epoch of the streaming writer. */
    record State(Map<String, DataFile> files, long epoch) {}

    Generations(Collection<TableVersion> versions, Map<String, Write> writes, Verdict verdict) {
        this.writes = writes;
        this.verdict = verdict;
        Map<List<Object>, TableVersion> known = new HashMap<>();
        for (TableVersion version : versions) {
            TableVersion first = known.putIfAbsent(List.of(version.table(), version.version()), version);
            if (first == null) {
                play(version);
            } else {
                boolean same =
                        first.write().equals(version.write()) && first.actions().matches(version.actions());
                verdict.expect(Promise.ONE_LOG, same, version, "was also", first);
            }
        }
    }

    Optional<State> at(String table, long version) {
        List<State> log = states.getOrDefault(table, List.of(EMPTY));
        return version >= 0 && version < log.size() ? Optional.of(log.get((int) version)) : Optional.empty();
    }

    /** The versions, of any table, that a write made. Those of a merge count for its opening. */
    List<TableVersion> landings(String write) {
        return landings.getOrDefault(write, List.of());
    }

    private void play(TableVersion version) {
        List<State> log = states.computeIfAbsent(version.table(), table -> new ArrayList<>(List.of(EMPTY)));
        Write write = writes.get(version.write());
        verdict.expect(Promise.ONE_LOG, version.version() == log.size(), "a gap before", version);
        verdict.expect(Promise.WHOLE, write != null, "nobody sent", version);
        if (write == null || version.version() != log.size()) {
            return;
        }
        landings.computeIfAbsent(write.id(), id -> new ArrayList<>()).add(version);
        verdict.expect(Promise.ONE_TABLE, write.table().equals(version.table()), write, "became", version);
        State before = log.get(log.size() - 1);
        Map<String, DataFile> files = new HashMap<>(before.files());
        version.actions().removes().forEach(files::remove);
        version.actions().adds().forEach(file -> files.put(file.path(), file));
        log.add(new State(
                files,
                write.kind() == Kind.RESTORE ? restored(write, version, files) : committed(write, version, before)));
    }

    /** Returns the epoch that the version must have. */
    private long restored(Write write, TableVersion version, Map<String, DataFile> files) {
        State wanted = at(version.table(), write.number()).orElse(EMPTY);
        verdict.expect(Promise.RESTORES, files.equals(wanted.files()), write, "left other files, as", version);
        return wanted.epoch();
    }

    /** Returns the epoch that the version must have. */
    private long committed(Write write, TableVersion version, State before) {
        verdict.expect(Promise.WHOLE, actionsOf(write).matches(version.actions()), write, "became", version);
        if (write.number() == Question.NONE) {
            return before.epoch();
        }
        verdict.expect(Promise.EPOCHS, write.number() > before.epoch(), write, "landed after epoch", before.epoch());
        return write.number();
    }

    private Actions actionsOf(Write write) {
        return write.kind() != Kind.OPEN_MERGE
                ? write.actions()
                : writes.values().stream()
                        .filter(result -> result.kind() == Kind.PUT_RESULT
                                && result.opening().equals(write.id()))
                        .map(Write::actions)
                        .findAny()
                        .orElse(Actions.NONE);
    }
}
