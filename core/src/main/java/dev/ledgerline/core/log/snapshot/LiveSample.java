package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Picks a few live entries, evenly spread. */
public final class LiveSample {
    /** Two marks and the footer's length. */
    public static final int LEAST_PARQUET_BYTES = 12;

    /**
     * An entry.
     *
     * @param isImported whether its file lies under the table's imported root
     */
    public record File(String path, long size, boolean isImported) {
        /**
         * False too for a stand-in, which is too small for Parquet and not what its entry states. True if this process may not
         * look.
         */
        public boolean mayBeIn(Store folder) {
            try {
                long bytes = folder.size(path);
                return bytes == size || bytes >= LEAST_PARQUET_BYTES;
            } catch (LedgerlineException e) {
                if (e.code() == ErrorCode.FORBIDDEN || (e instanceof StoreException failure && failure.isDenied())) {
                    return true;
                } else if (e.code().status() >= 500) {
                    throw e;
                }
                return false;
            }
        }
    }

    private LiveSample() {}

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

    private static List<File> of(MaskedRun run, int count) {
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
