package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Tells a commit that packs files without rows, and so adds none, from one that deletes rows. Not thread-safe. */
final class EmptyFiles {
    private final Storage storage;
    private final PathSet removes;
    private final boolean mayPack;
    private List<Rows> counted = List.of();
    private long count;

    /** @param removes the paths that {@code change} removes */
    EmptyFiles(Storage storage, Change change, PathSet removes) {
        this.storage = storage;
        this.removes = removes;
        this.mayPack = !change.dataChange() && change.adds().isEmpty();
    }

    /** How many of the files that such a commit removes have no row. Quick if they are where they were at the last call. */
    long countIn(Snapshot files) {
        List<Rows> removed = mayPack ? removes.liveRowsIn(files) : List.of();
        if (!removed.equals(counted)) {
            AtomicLong found = new AtomicLong();
            for (MaskedRun run : files.openOnly(removed, storage)) {
                for (int part = 0; part < run.run().partCount(); part++) {
                    RowSteps.forEach(run, part, rows -> found.addAndGet(countIn(rows)));
                }
            }
            count = found.get();
            counted = removed;
        }
        return count;
    }

    private static long countIn(RowBatch files) {
        LongVector records = files.longs(StreamId.NUM_RECORDS);
        LongVector deleted = files.longs(StreamId.DELETED_ROWS);
        long empty = 0;
        for (int row = 0; row < files.rows(); row++) {
            if (records.isPresent(row) && records.get(row) == (deleted.isPresent(row) ? deleted.get(row) : 0)) {
                empty++;
            }
        }
        return empty;
    }
}
