package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a commit's adds of paths that have a removal record, and are not live. Not thread-safe. */
final class Revivals {
    private static final Logger LOG = LoggerFactory.getLogger(Revivals.class);

    private final Storage storage;
    private final List<RunRef> addRuns;
    private final PathSet adds;

    /** The runs of records that have one of the paths, and the adds that have one of theirs. */
    private List<RunRef> records = List.of();

    private PathSet recorded;

    private boolean hasMetDamage;

    /** @param adds the paths of {@code addRuns} */
    Revivals(Storage storage, List<RunRef> addRuns, PathSet adds) {
        this.storage = storage;
        this.addRuns = addRuns;
        this.adds = adds;
        this.recorded = PathSet.of(storage, List.of());
    }

    /** Quick if little has changed since the last call. Null if records are damaged, which must not stop appends. */
    @Nullable
    Long countIn(TableState state) {
        try {
            return hasMetDamage ? null : count(state);
        } catch (CorruptException damage) {
            LOG.warn("A commit cannot tell whether it brings files back: {}", damage.detail());
            hasMetDamage = true;
            return null;
        }
    }

    long probesLeft(TableState state) {
        return hasMetDamage ? 0 : adds.probesLeft(removalsOf(state)) + recorded.probesLeft(state.files());
    }

    private long count(TableState state) {
        List<RunRef> met = adds.met(removalsOf(state));
        if (!met.equals(records)) {
            PathSet paths = new PathSet(
                    storage,
                    met.stream()
                            .map(run -> storage.openOnly(run, adds.rowsIn(run)))
                            .toList());
            paths.search(addRuns);
            recorded = new PathSet(
                    storage,
                    addRuns.stream()
                            .map(run -> storage.openOnly(run, paths.rowsIn(run)))
                            .toList());
            records = met;
        }
        return records.isEmpty() ? 0 : recorded.size() - Rows.count(recorded.liveRowsIn(state.files()));
    }

    private static List<RunRef> removalsOf(TableState state) {
        return DatedRun.refs(state.layout().removals());
    }
}
