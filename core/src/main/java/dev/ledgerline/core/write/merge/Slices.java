package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Cuts runs at the same paths, so that a pass over all of them can take several cores. */
final class Slices {
    private static final int FEWEST_ROWS = 4096;

    /** Each pass reserves about a third of the commits' memory. */
    private static final int MOST = 3;

    private static final long LEAST_BYTES_EACH = 16 << 20;
    private static final int SAMPLES = 256;
    private static final int ROW_STRIDE = 99;

    private Slices() {}

    /** Every row is in one slice, and equal paths are in the same. */
    static List<List<MaskedRun>> of(Storage storage, List<RunRef> runs) {
        long rows = runs.stream().mapToLong(RunRef::rows).sum();
        long affordable = storage.resources().memory().shareBytes(MemoryBudget.Use.COMMIT) / LEAST_BYTES_EACH;
        return of(storage, runs, (int) Math.min(MOST, Math.min(affordable, rows / FEWEST_ROWS)));
    }

    static List<List<MaskedRun>> of(Storage storage, List<RunRef> runs, int count) {
        if (count < 2) {
            return List.of(storage.openWhole(runs));
        }
        List<byte[]> sample = sample(storage, runs);
        List<List<MaskedRun>> slices =
                Stream.<List<MaskedRun>>generate(ArrayList::new).limit(count).toList();
        for (RunRef ref : runs) {
            Run run = storage.runs().open(ref);
            for (int slice = 0, from = 0, to; slice < count; slice++, from = to) {
                to = slice == count - 1 ? ref.rows() : run.lowerBound(sample.get((slice + 1) * SAMPLES / count));
                if (from < to) {
                    slices.get(slice).add(storage.openOnly(ref, RoaringBitmap.bitmapOfRange(from, to)));
                }
            }
        }
        return slices;
    }

    /** Runs and rows are taken at different strides, which suits runs that overlap as well as runs that follow each other. */
    private static List<byte[]> sample(Storage storage, List<RunRef> runs) {
        return IntStream.range(0, SAMPLES)
                .mapToObj(i -> {
                    Run run = storage.runs().open(runs.get(i * runs.size() / SAMPLES));
                    EntryCursor entry = run.entries();
                    entry.seek((int) ((long) (i * ROW_STRIDE % SAMPLES) * run.rows() / SAMPLES));
                    return Arrays.copyOf(entry.pathBytes(), entry.pathLength());
                })
                .sorted(Arrays::compareUnsigned)
                .toList();
    }
}
