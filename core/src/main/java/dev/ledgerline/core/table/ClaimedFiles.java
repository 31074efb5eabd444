package dev.ledgerline.core.table;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.vacuum.ListedDates;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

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

    Map<String, Finding> among(List<String> paths) {
        Map<String, Finding> findings = new ConcurrentHashMap<>();
        IoClass.UPKEEP.run(() -> {
            ListedDates.of(paths.stream().filter(Vacuum::isDataFile).toList(), dataFiles)
                    .forEach((path, date) ->
                            findings.put(path, date.isPresent() ? storedAt(date.getAsLong()) : absent()));
            List<String> rest =
                    paths.stream().filter(path -> !findings.containsKey(path)).toList();
            storage.resources().cores().forEachBlocking(rest.size(), i -> findings.put(rest.get(i), find(rest.get(i))));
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
