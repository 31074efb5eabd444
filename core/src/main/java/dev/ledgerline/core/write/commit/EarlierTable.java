package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a table needs its files, if an earlier release created it without saying so. It takes one sample, and
 * the next commit logs the verdict. Thread-safe.
 */
final class EarlierTable {
    private static final int SAMPLED_FILES = 128;

    private final TableLog table;
    private final Lock sampling;
    private volatile @Nullable Boolean verdict;

    EarlierTable(TableLog table) {
        this.table = table;
        this.sampling = table.storage().platform().newLock();
    }

    /** False only if the table has entries, and none of the sampled ones has a file. A backlog of commits shares the sample. */
    boolean hasFiles(TableState state) {
        Boolean known = verdict;
        if (known != null) {
            return known;
        } else if (!sampling.tryLock()) {
            StoreWaits.announce();
            LockWaits.await(sampling, "looking for the table's files");
        }
        try {
            known = verdict;
            if (known == null) {
                known = state.definition().root() != null || mayHaveFiles(state);
                verdict = known;
            }
            return known;
        } finally {
            sampling.unlock();
        }
    }

    private boolean mayHaveFiles(TableState state) {
        List<LiveSample.File> sample = LiveSample.of(table.storage(), state.files(), SAMPLED_FILES);
        if (sample.isEmpty() || sample.get(0).mayBeIn(table.dataFiles())) {
            return true;
        }
        AtomicBoolean isFound = new AtomicBoolean();
        table.storage().fetchSideBySide(sample.size() - 1, i -> {
            if (!isFound.get() && sample.get(i + 1).mayBeIn(table.dataFiles())) {
                isFound.set(true);
            }
        });
        return isFound.get();
    }
}
