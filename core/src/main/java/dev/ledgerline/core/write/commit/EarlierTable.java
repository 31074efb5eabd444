package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a table of entries alone, if an earlier release created it without saying whether it needs files. Thread-safe. */
final class EarlierTable {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierTable.class);
    private static final int SAMPLED_FILES = 128;

    private final TableLog table;
    private final Lock sampling;
    private final AtomicLong samples = new AtomicLong();
    private boolean verdict;

    EarlierTable(TableLog table) {
        this.table = table;
        this.sampling = table.storage().platform().newLock();
    }

    /**
     * False only if the table has entries, and none of the sampled ones has a file. Only those who wait for a sample share it,
     * since a folder that was away may be back.
     */
    boolean hasFiles(TableState state) {
        long before = samples.get();
        if (!sampling.tryLock()) {
            StoreWaits.announce();
            LockWaits.await(sampling, "looking for the table's files");
        }
        try {
            if (samples.get() == before) {
                verdict = state.definition().root() != null || mayHaveFiles(state);
                samples.incrementAndGet();
                if (!verdict) {
                    LOG.warn(
                            "No sampled entry of {} has a file, so it is taken for a table with requireFiles=false.",
                            table.name());
                }
            }
            return verdict;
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
