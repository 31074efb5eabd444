package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Picks a few live entries, evenly spread. */
public final class LiveSample {
    /** So many of a table's tell whether it has its files. */
    public static final int USUAL_FILES = 15;

    /** Two marks and the footer's length. */
    private static final int LEAST_PARQUET_BYTES = 12;

    /**
     * An entry.
     *
     * @param isImported whether its file lies under the table's imported root
     */
    public record File(String path, long size, boolean isImported) {
        /**
         * False too for a stand-in, which is too small for Parquet and not what its entry states, and if the store takes no such
         * name, or does not let coordinators see data files.
         */
        public boolean isIn(Supplier<Store> folder) {
            try {
                long bytes = folder.get().size(path);
                return bytes > 0 && (bytes == size || !isPlaceholder(bytes));
            } catch (LedgerlineException e) {
                if (e.code().status() < 500 || (e instanceof StoreException failure && failure.isDenied())) {
                    return false;
                }
                throw e;
            }
        }
    }

    private LiveSample() {}

    /** Whether an entry of this size is too small for Parquet, and so has no rows to lose. */
    public static boolean isPlaceholder(long size) {
        return size < LEAST_PARQUET_BYTES;
    }

    /** Up to {@code count} of the table's. Each run gives its share. */
    public static List<File> of(Storage storage, Snapshot files, int count) {
        List<File> sample = new ArrayList<>();
        long all = files.liveFiles();
        long passed = 0;
        for (LiveRun run : files.runs()) {
            passed += run.liveRows();
            int due = all == 0 ? 0 : (int) (passed * Math.min(count, all) / all) - sample.size();
            if (due > 0) {
                sample.addAll(of(storage.open(run), due));
            }
        }
        return sample;
    }

    /** Up to {@code count} of the run's. */
    public static List<File> of(MaskedRun run, int count) {
        RoaringBitmap live = RoaringBitmap.bitmapOfRange(0, run.run().rows());
        run.dead().removeFrom(live);
        long rows = live.getLongCardinality();
        RoaringBitmap chosen = new RoaringBitmap();
        for (int i = 0; rows > 0 && i < count; i++) {
            chosen.add(live.select((int) ((rows - 1) * i / Math.max(1, count - 1))));
        }
        List<File> sample = new ArrayList<>();
        for (EntryCursor entry = run.run().entries(chosen); entry.advance(); ) {
            sample.add(new File(entry.path(), entry.size(), (entry.flags() & RowBatch.EXTERNAL) != 0));
        }
        return sample;
    }
}
