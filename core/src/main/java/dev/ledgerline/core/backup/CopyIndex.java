package dev.ledgerline.core.backup;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a backup's folder holds the newest copy of each path: runs of {@link Copy copies}, of which later ones win. An
 * attempt saves it as it goes, so that the next need not start over. Not thread-safe.
 */
final class CopyIndex implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CopyIndex.class);
    private static final int FEWEST_MERGED_RUNS = 8;

    private final BackupFolder folder;
    private final Storage storage;
    private final List<RunRef> runs;
    private @Nullable RunWriter unsaved;

    /** Goes on from the saved index. What a damaged run knew is copied again. */
    CopyIndex(BackupFolder folder) {
        this.folder = folder;
        this.storage = folder.storage();
        this.runs = new ArrayList<>(folder.savedIndex());
        runs.removeIf(this::isDamaged);
    }

    /** Oldest first, as last saved. */
    List<RunRef> runs() {
        return List.copyOf(runs);
    }

    /** Takes copies that are durable. Paths ascend until the next {@link #save}. */
    void add(RowBatch copies) {
        if (copies.rows() > 0) {
            if (unsaved == null) {
                unsaved = storage.runs().writer(0, 0, MemoryBudget.Use.MAINTENANCE);
            }
            unsaved.append(copies);
        }
    }

    /** Makes what was added durable, and known to other attempts. */
    void save() {
        if (unsaved == null) {
            return;
        }
        runs.add(Objects.requireNonNull(storage.readBack(unsaved.finish(), Cores.Priority.BULK)));
        close();
        List<RunRef> tail = tailToMerge();
        if (tail.size() >= FEWEST_MERGED_RUNS) {
            RunRef merged = Objects.requireNonNull(storage.merge(storage.openWhole(tail), 0, Cores.Priority.BULK));
            tail.clear();
            runs.add(merged);
        }
        folder.saveIndex(runs());
    }

    /** From the oldest run that is no larger than those after it together, so a row is rewritten once for each doubling. */
    private List<RunRef> tailToMerge() {
        int start = runs.size();
        long laterRows = 0;
        for (int i = runs.size() - 1; i >= 0; i--) {
            start = runs.get(i).rows() <= laterRows ? i : start;
            laterRows += runs.get(i).rows();
        }
        return runs.subList(start, runs.size());
    }

    private boolean isDamaged(RunRef run) {
        try {
            storage.readBack(run, Cores.Priority.BULK);
            return false;
        } catch (CorruptException e) {
            LOG.warn(
                    "Passing over the damaged {} in {}.",
                    e.objectName(),
                    folder.store().location());
            return true;
        }
    }

    @Override
    public void close() {
        if (unsaved != null) {
            unsaved.close();
            unsaved = null;
        }
    }
}
