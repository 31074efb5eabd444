package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Picks a few live entries, evenly spread. */
final class LiveSample {
    /** @param isImported whether its file lies under the table's imported root */
    record File(String path, long size, boolean isImported) {}

    private LiveSample() {}

    /** Up to {@code count} of the table's. Each run gives its share. */
    static List<File> of(Storage storage, Snapshot files, int count) {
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
    static List<File> of(MaskedRun run, int count) {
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
