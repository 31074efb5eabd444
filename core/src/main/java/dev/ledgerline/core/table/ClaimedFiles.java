package dev.ledgerline.core.table;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Tells the files that were removed from others that have their names: one that was stored after the removal is some
 * writer's, who has yet to commit it. Thread-safe.
 */
final class ClaimedFiles {
    private final Storage storage;
    private final Store dataFiles;
    private final boolean hasRoot;
    private final long latestMillis;

    /** @param records those of the removals; none if they are no longer known */
    ClaimedFiles(Storage storage, Store dataFiles, TableState state, List<DatedRun> records) {
        this.storage = storage;
        this.dataFiles = dataFiles;
        this.hasRoot = state.definition().root() != null;
        long removedMillis =
                records.stream().mapToLong(DatedRun::newestMillis).max().orElse(state.timeMillis());
        this.latestMillis = new StoreDates(storage.store()).reachBackTo(removedMillis)
                ? removedMillis + StoreDates.RESOLUTION_MILLIS
                : Long.MAX_VALUE;
    }

    List<String> among(List<String> paths) {
        if (latestMillis == Long.MAX_VALUE && !hasRoot) {
            return paths;
        }
        boolean[] dead = new boolean[paths.size()];
        storage.resources().cores().forEachBlocking(dead.length, i -> dead[i] = isDead(paths.get(i)));
        return IntStream.range(0, dead.length)
                .filter(i -> dead[i])
                .mapToObj(paths::get)
                .toList();
    }

    private boolean isDead(String path) {
        if (!Names.isValid(path)) {
            return true;
        }
        OptionalLong storedMillis = dataFiles.storedMillis(path);
        // An imported file lies under the root, and must not be reported as deleted.
        return storedMillis.isPresent()
                ? storedMillis.getAsLong() <= latestMillis
                : !hasRoot || dataFiles.size(path) >= 0;
    }
}
