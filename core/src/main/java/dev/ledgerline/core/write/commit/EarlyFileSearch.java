package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a small commit's files in a bucket on the coordinator that receives it, so that those requests scale with the
 * coordinators. It refuses nothing: unless it soon finds every file, the sequencer looks itself. Thread-safe.
 */
public final class EarlyFileSearch {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyFileSearch.class);

    /** This coordinator may be cut off from the store, and the sequencer not. */
    private static final Duration PATIENCE = Duration.ofMillis(400);

    /** After a search in vain, as in a table of entries alone, this many commits are passed on at once. */
    private static final int PASSED_COMMITS = 500;

    private final TableLog table;
    private final RequiredFiles files;
    private final AtomicLong passedCommits = new AtomicLong();

    public EarlyFileSearch(TableLog table) {
        this.table = table;
        this.files = new RequiredFiles(table);
    }

    /** The result waits for the search, and gives the request to pass on. */
    public Supplier<CommitRequest> begin(CommitRequest request) {
        TableState state = table.head().peek();
        if (!isWorthIt(request, state)) {
            return () -> request;
        }
        Platform platform = table.storage().platform();
        AtomicBoolean hasAll = new AtomicBoolean();
        Semaphore ended = new Semaphore(0);
        boolean hasBegun = platform.tryStart(() -> {
            try {
                hasAll.set(files.hasAll(request.change(), state));
            } catch (LedgerlineException e) {
                LOG.debug("Leaving the files to the sequencer: {}", e.detail());
            } finally {
                ended.release();
            }
        });
        if (!hasBegun) {
            return () -> request;
        }
        return () -> {
            StoreWaits.announce();
            if (platform.acquire(ended, PATIENCE) && hasAll.get()) {
                return request.withFilesSeen();
            }
            passedCommits.set(PASSED_COMMITS);
            return request;
        };
    }

    private boolean isWorthIt(CommitRequest request, TableState state) {
        return table.dataFiles().isRemote()
                && request.isFor(state)
                && !state.sequencerAddress().isEmpty()
                && !table.head().leads(state)
                && !state.files().isEmpty()
                && request.change().addCount() <= FileSearch.FEW_PATHS
                && RequiredFiles.mayNeedLook(request, state)
                && passedCommits.getAndDecrement() <= 0;
    }
}
