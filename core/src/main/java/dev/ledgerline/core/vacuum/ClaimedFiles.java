package dev.ledgerline.core.vacuum;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.run.KeyMerge;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Tells the files that were removed from others that have their names: one that was stored after the removal may be some
 * writer's, who has yet to commit it. Thread-safe.
 */
final class ClaimedFiles {
    enum Finding {
        DEAD,
        /** Stored after the removal. */
        NEWER,
        ABSENT,
        /** An imported file lies under the root, and must not be reported as deleted. */
        ELSEWHERE
    }

    private static final int PATHS_AT_ONCE = 8000;

    private final Storage storage;
    private final Store dataFiles;
    private final boolean hasRoot;
    private final long latestMillis;

    /** @param records those of the removals; none if they are no longer known */
    ClaimedFiles(TableLog table, Store dataFiles, TableState state, List<DatedRun> records) {
        this.storage = table.storage();
        this.dataFiles = dataFiles;
        this.hasRoot = state.definition().root() != null;
        long removedMillis =
                records.stream().mapToLong(DatedRun::newestMillis).max().orElse(state.timeMillis());
        // A removal reaches the store after its date if its writer stood still, or a copy brings it.
        long arrivedMillis = table.versions()
                .lateMillis(
                        state,
                        records.stream()
                                .mapToLong(DatedRun::newestVersion)
                                .max()
                                .orElse(0));
        this.latestMillis = new StoreDates(storage.store()).reachBackTo(removedMillis)
                ? Math.max(removedMillis, arrivedMillis) + StoreDates.RESOLUTION_MILLIS
                : Long.MAX_VALUE;
    }

    /** Some paths in order, with their rows. One that lies behind a symbolic link has no finding. */
    record Batch(Map<String, Integer> rows, Map<String, Finding> findings) {
        Map<String, Integer> rowsOf(Finding finding) {
            Map<String, Integer> those = new LinkedHashMap<>(rows);
            those.keySet().removeIf(path -> findings.get(path) != finding);
            return those;
        }
    }

    void forEachBatch(MaskedRun paths, Consumer<Batch> reader) {
        KeyMerge entries = new KeyMerge(List.of(paths), 1 << 16);
        for (boolean more = entries.advance(); more; ) {
            Map<String, Integer> rows = new LinkedHashMap<>();
            for (; more && rows.size() < PATHS_AT_ONCE; more = entries.advance()) {
                rows.put(entries.cursor().path(), entries.cursor().row());
            }
            reader.accept(new Batch(rows, among(LinkedFolders.leaveOut(List.copyOf(rows.keySet()), dataFiles))));
        }
    }

    private Map<String, Finding> among(List<String> paths) {
        Map<String, Finding> findings = new ConcurrentHashMap<>();
        IoClass.UPKEEP.run(() -> {
            ListedDates.of(paths.stream().filter(Vacuum::isDataFile).toList(), dataFiles)
                    .forEach((path, date) ->
                            findings.put(path, date.isPresent() ? storedAt(date.getAsLong()) : absent()));
            List<String> rest =
                    paths.stream().filter(path -> !findings.containsKey(path)).toList();
            storage.resources().cores().forEachBlocking(rest.size(), i -> findings.put(rest.get(i), find(rest.get(i))));
            List<String> absent = paths.stream()
                    .filter(path -> findings.get(path) == absent() && Vacuum.isDataFile(path))
                    .toList();
            HiddenFiles.among(absent, dataFiles, storage.resources().cores())
                    .forEach(path -> findings.put(path, Finding.DEAD));
        });
        return findings;
    }

    private Finding find(String path) {
        if (!Vacuum.isDataFile(path)) {
            return Finding.ABSENT;
        }
        OptionalLong storedMillis = dataFiles.storedMillis(path);
        if (storedMillis.isPresent()) {
            return storedAt(storedMillis.getAsLong());
        }
        return dataFiles.size(path) >= 0 ? Finding.DEAD : absent();
    }

    private Finding storedAt(long millis) {
        return millis > latestMillis ? Finding.NEWER : Finding.DEAD;
    }

    private Finding absent() {
        return hasRoot ? Finding.ELSEWHERE : Finding.ABSENT;
    }
}
