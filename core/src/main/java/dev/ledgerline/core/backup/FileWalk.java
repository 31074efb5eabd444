package dev.ledgerline.core.backup;

import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.StoredChecksums;
import dev.ledgerline.core.run.merge.KeyMerge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A version's live files in path order, each with the newest copy of its path. Not thread-safe. */
final class FileWalk implements AutoCloseable {
    private static final int BATCH_FILES = 1024;

    /** Bounds the local disk that uploads to S3 take, and what a death can waste. */
    private static final long BATCH_BYTES = 4L << 30;

    private final Reservation memory;
    private final KeyMerge paths;
    private final List<MaskedRun> runs;
    private final StoredChecksums checksums = new StoredChecksums();
    private final int indexRuns;
    private final long[] marks;
    private @Nullable Copy copy;
    private boolean hasEnded;

    /**
     * @param imported whether it lies under the table's root
     * @param run the mark of the run that holds its entry
     */
    record File(
            String path,
            long size,
            long modificationTime,
            @Nullable Long crc32c,
            boolean imported,
            long run,
            @Nullable Copy copy) {
        /** The copy, if that is known to be of this very entry and not just of its path. */
        @Nullable
        Copy ownCopy() {
            return copy != null && copy.run() == run ? copy : null;
        }
    }

    /** @param index oldest first, and in the same storage as {@code files} */
    FileWalk(Storage storage, Snapshot files, List<RunRef> index) {
        List<MaskedRun> inputs = new ArrayList<>(storage.openWhole(index));
        Collections.reverse(inputs);
        inputs.addAll(storage.open(files));
        MemoryBudget budget = storage.resources().memory();
        long bytes = budget.shareBytes(MemoryBudget.Use.COMMIT) / 2;
        this.runs = inputs;
        this.indexRuns = index.size();
        this.marks =
                files.runs().stream().mapToLong(run -> Copy.markOf(run.id())).toArray();
        this.paths = new KeyMerge(inputs, bytes);
        this.memory = budget.reserve(MemoryBudget.Use.COMMIT, "listing the files to copy", bytes);
    }

    /** As many files as are worth copying side by side. Empty at the end. */
    List<File> nextBatch() {
        List<File> batch = new ArrayList<>();
        for (long bytes = 0; batch.size() < BATCH_FILES && bytes < BATCH_BYTES && advance(); ) {
            EntryCursor entry = paths.cursor();
            boolean isIndexRow = paths.source() < indexRuns;
            if (!paths.sameAsPrevious()) {
                copy = isIndexRow ? Copy.at(entry) : null;
            }
            if (!isIndexRow) {
                boolean imported = (entry.flags() & RowBatch.EXTERNAL) != 0;
                batch.add(new File(
                        entry.path(),
                        entry.size(),
                        entry.modificationTime(),
                        checksums.read(runs.get(paths.source()).run(), entry.row()),
                        imported,
                        marks[paths.source() - indexRuns],
                        copy));
                bytes += Math.min(entry.size(), BATCH_BYTES);
            }
        }
        return batch;
    }

    private boolean advance() {
        hasEnded = hasEnded || !paths.advance();
        return !hasEnded;
    }

    @Override
    public void close() {
        memory.close();
    }
}
