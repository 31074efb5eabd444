package dev.ledgerline.core.table;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the files that were removed from others that have their names: one that was stored after the removal is some
 * writer's, who has yet to commit it. Thread-safe.
 */
final class ClaimedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ClaimedFiles.class);

    private final String name;
    private final Storage storage;
    private final Store dataFiles;
    private final boolean hasRoot;
    private final long latestMillis;

    /** @param records those of the removals; none if they are no longer known */
    ClaimedFiles(TableLog table, Store dataFiles, TableState state, List<DatedRun> records) {
        this.storage = table.storage();
        this.name = table.name();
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
        if (storedMillis.isPresent() && storedMillis.getAsLong() > latestMillis) {
            LOG.warn(
                    "Vacuum leaves {} in table {}, since it was stored after its removal. Delete it by hand unless a"
                            + " writer is to commit it.",
                    path.replaceAll("\\p{Cntrl}", "?"),
                    name);
            return false;
        }
        // An imported file lies under the root, and must not be reported as deleted.
        return storedMillis.isPresent() || !hasRoot || dataFiles.size(path) >= 0;
    }
}
