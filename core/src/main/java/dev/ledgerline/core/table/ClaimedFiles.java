package dev.ledgerline.core.table;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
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
        storage.resources().cores().forEachBlocking(paths.size(), i -> findings.put(paths.get(i), find(paths.get(i))));
        return findings;
    }

    private Finding find(String path) {
        if (!Vacuum.isDataFile(path)) {
            return Finding.ABSENT;
        }
        OptionalLong storedMillis = dataFiles.storedMillis(path);
        if (storedMillis.isPresent()) {
            return storedMillis.getAsLong() > latestMillis ? Finding.NEWER : Finding.DEAD;
        }
        return dataFiles.size(path) >= 0 ? Finding.DEAD : hasRoot ? Finding.ELSEWHERE : Finding.ABSENT;
    }
}
