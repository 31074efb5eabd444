package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Cuts a plan into key ranges at the quantiles of a sample of its paths. The sample is every n-th file, and n doubles
 * whenever there are too many, so one pass in bounded memory is enough for a plan of any size.
 */
final class Splitter {
    /** Keeps ranges within a few percent of each other. */
    private static final int SAMPLES_PER_RANGE = 128;

    /** Beyond this many, more samples are not worth their reads. */
    private static final int AMPLE_SAMPLES = 1 << 16;

    private static final int BYTES_PER_SAMPLE = 32;
    private static final int SAMPLES_PER_READ = 512;

    private final Pruner pruner;
    private final MemoryBudget budget;
    private List<Selection> sample = new ArrayList<>();
    private long stride = 1;
    private long seen;

    Splitter(Pruner pruner, MemoryBudget budget) {
        this.pruner = pruner;
        this.budget = budget;
    }

    /** Runs the plan, keeping enough of it for up to {@code ranges} ranges, and counts its files. */
    long survey(int ranges) {
        long mostSamples = Math.min((long) ranges * SAMPLES_PER_RANGE, Math.max(AMPLE_SAMPLES, 4L * ranges));
        while (!pruner.isDone()) {
            List<Pruner.Found> wave = pruner.nextWave();
            while (pruner.filesFound() / stride > mostSamples) {
                stride *= 2;
                sample = everyNth(sample, 2, 0);
            }
            sample.addAll(everyNth(wave.stream().map(Pruner.Found::selection).toList(), stride, seen));
            seen = pruner.filesFound();
        }
        return seen;
    }

    /** The rows whose place in the whole sequence, {@code before} of which came earlier, is a multiple of {@code n}. */
    private static List<Selection> everyNth(List<Selection> selections, long n, long before) {
        List<Selection> thinned = new ArrayList<>();
        long next = Math.floorMod(-before, n);
        for (Selection selection : selections) {
            RoaringBitmap rows = new RoaringBitmap();
            int size = selection.rows().getCardinality();
            for (; next < size; next += n) {
                rows.add(selection.rows().select((int) next));
            }
            next -= size;
            if (!rows.isEmpty()) {
                thinned.add(new Selection(selection.run(), rows));
            }
        }
        return thinned;
    }

    /** After {@link #survey}: how many ranges' paths fit in half of the plans' memory. */
    int affordableRanges() {
        return (int)
                Math.min(Integer.MAX_VALUE, budget.shareBytes(Use.PLAN) / 2 / (BYTES_PER_SAMPLE + longestPathBytes()));
    }

    /** After {@link #survey}. With fewer files than ranges, some ranges are empty. */
    List<KeyRange> cut(int ranges) {
        try (Reservation memory = budget.reserve(Use.PLAN, "splitting a plan", 0)) {
            byte[][] paths = samplePaths(ranges, memory);
            List<KeyRange> cuts = new ArrayList<>();
            String from = null;
            for (int i = 1; i < ranges; i++) {
                String to = paths.length == 0 ? "" : new String(paths[(int) ((long) i * paths.length / ranges)], UTF_8);
                cuts.add(new KeyRange(from, to));
                from = to;
            }
            cuts.add(new KeyRange(from, null));
            return cuts;
        }
    }

    /** In order. Thins the sample until even the longest paths would fit in memory. */
    private byte[][] samplePaths(int ranges, Reservation memory) {
        long count = (seen + stride - 1) / stride;
        int bytesEach = BYTES_PER_SAMPLE + longestPathBytes();
        while (count > 1 && (count > (long) ranges * SAMPLES_PER_RANGE || !memory.tryResize(count * bytesEach))) {
            sample = everyNth(sample, 2, 0);
            count = (count + 1) / 2;
        }
        Backlog backlog = new Backlog();
        sample.forEach(backlog::add);
        List<Backlog.Piece> reads = backlog.take(Integer.MAX_VALUE, SAMPLES_PER_READ);
        byte[][] paths = new byte[(int) count][];
        pruner.inParallel(reads.size(), i -> readPaths(reads.get(i).open(false), paths, i * SAMPLES_PER_READ));
        Arrays.sort(paths, Arrays::compareUnsigned);
        return paths;
    }

    /** Judged by the first sample of each run, with room for some that are longer. */
    private int longestPathBytes() {
        int longest = 0;
        for (Selection selection : sample) {
            EntryCursor entry = selection.run().entries(selection.rows());
            longest = entry.advance() ? Math.max(longest, entry.pathLength()) : longest;
        }
        return Math.min(PathRules.LONGEST_PATH_BYTES, 2 * longest);
    }

    private static void readPaths(List<Selection> selections, byte[][] into, int first) {
        int at = first;
        for (Selection selection : selections) {
            for (EntryCursor entry = selection.run().entries(selection.rows()); entry.advance(); ) {
                into[at++] = Arrays.copyOf(entry.pathBytes(), entry.pathLength());
            }
        }
    }
}
