package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.index.IndexBundle;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes of a merge's small results. The coordinator that receives a result builds them, and the others fetch them.
 * Whoever cannot builds them again, so only speed depends on any of this. Thread-safe.
 */
public final class ResultIndexes {
    private static final Logger LOG = LoggerFactory.getLogger(ResultIndexes.class);
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    /** Two receivers of one result build different bytes, so each draws a number. Cleanup takes the object with its run. */
    public record Stored(@Tag("r") RunId run, @Tag("n") long number) {
        String objectName() {
            return run.objectName("bundle-" + Long.toHexString(number));
        }
    }

    private final Storage storage;
    private final Planner planner;
    private final List<FacetStreams> columns;

    public ResultIndexes(Storage storage, Planner planner, List<FacetStreams> columns) {
        this.storage = storage;
        this.planner = planner;
        this.columns = columns;
    }

    /** Stores those that this process has of a run. Null if there are none, or if the store fails. */
    public @Nullable Stored store(RunRef run) {
        try {
            IndexBundle bundle = planner.indexes().bundleOf(storage.runs().open(run), columns);
            if (bundle.isEmpty()) {
                return null;
            }
            Stored stored = new Stored(run.id(), storage.platform().randomLong());
            storage.store().put(stored.objectName(), bundle.toBytes());
            return stored;
        } catch (LedgerlineException e) {
            LOG.debug("Leaving a result's indexes to each coordinator: {}", e.detail());
            return null;
        }
    }

    /** Fetches those that this process lacks. */
    public void fetch(RunRef ref, Stored stored) {
        if (!areLacking(ref)) {
            return;
        }
        try {
            byte[] bytes = storage.store().read(stored.objectName());
            if (bytes != null) {
                planner.indexer()
                        .adopt(storage.runs().open(ref), columns, IndexBundle.read(stored.objectName(), bytes));
            }
        } catch (LedgerlineException e) {
            LOG.debug("Building a result's indexes again: {}", e.detail());
        }
    }

    /** Fetches or builds all that are still lacking. Plans that met hundreds of new runs without indexes would pile up. */
    void complete(TaskResult all) {
        List<RunRef> lacking =
                all.change().adds().stream().filter(this::areLacking).toList();
        storage.fetchSideBySide(lacking.size(), i -> {
            RunRef run = lacking.get(i);
            all.indexesOf(run).ifPresent(stored -> fetch(run, stored));
            try {
                columns.forEach(column -> planner.indexer().build(storage.runs().open(run), column, PATIENCE));
            } catch (LedgerlineException e) {
                LOG.debug("A result lands without an index: {}", e.detail());
            }
        });
    }

    private boolean areLacking(RunRef ref) {
        if (!Folds.isSmall(ref)) {
            return false;
        }
        Run run = storage.runs().open(ref);
        return columns.stream().anyMatch(column -> planner.indexes().open(run, column) == null);
    }
}
