package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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
    private int longestPathBytes;

    Splitter(Pruner pruner, MemoryBudget budget) {
        this.pruner = pruner;
        this.budget = budget;
    }

    /** Runs the plan, keeping enough of it for up to {@code ranges} ranges, and counts its files. */
    long survey(int ranges) {
        long mostSamples = Math.min((long) ranges * SAMPLES_PER_RANGE, Math.max(AMPLE_SAMPLES, 4L * ranges));
        while (!pruner.isDone()) {
            List<Found> wave = pruner.nextWave();
            while (pruner.filesFound() / stride > mostSamples) {
                stride *= 2;
                sample = everyNth(sample, 2, 0);
            }
            sample.addAll(everyNth(wave.stream().map(Found::selection).toList(), stride, seen));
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

    /** After {@link #survey}. With fewer files than ranges, some ranges are empty. */
    List<KeyRange> cut(int ranges) {
        try (Reservation memory = budget.reserve(Use.PLAN, "splitting a plan", 0)) {
            return cutAt(samplePaths(ranges, memory), ranges);
        }
    }

    /** After {@link #survey}: up to {@code ranges}, and no more than there is memory for. */
    List<KeyRange> cutAtMost(int ranges) {
        try (Reservation memory = budget.reserve(Use.PLAN, "splitting a plan", 0)) {
            byte[][] paths = samplePaths(ranges, memory);
            long affordable = budget.shareBytes(Use.PLAN) / 2 / (BYTES_PER_SAMPLE + longestPathBytes);
            return cutAt(paths, (int) Math.max(1, Math.min(Math.min(ranges, paths.length), affordable)));
        }
    }

    private static List<KeyRange> cutAt(byte[][] paths, int ranges) {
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

    /** In order. A path that is longer than the guess is not copied, and the sample is then taken again. */
    private byte[][] samplePaths(int ranges, Reservation memory) {
        longestPathBytes = guessLongestPathBytes();
        while (true) {
            byte[][] paths = new byte[thinToFit(ranges, memory)][];
            Backlog backlog = new Backlog();
            sample.forEach(backlog::add);
            List<Backlog.Piece> reads = backlog.take(Integer.MAX_VALUE, SAMPLES_PER_READ);
            AtomicInteger longest = new AtomicInteger();
            pruner.inParallel(
                    reads.size(),
                    i -> longest.accumulateAndGet(
                            readPaths(reads.get(i).open(), paths, i * SAMPLES_PER_READ), Math::max));
            if (longest.get() <= longestPathBytes) {
                Arrays.sort(paths, Arrays::compareUnsigned);
                return paths;
            }
            longestPathBytes = longest.get();
        }
    }

    /** Thins the sample until even the longest paths would fit in memory, and returns its size. */
    private int thinToFit(int ranges, Reservation memory) {
        long count = (seen + stride - 1) / stride;
        int bytesEach = BYTES_PER_SAMPLE + longestPathBytes;
        while (count > 1 && (count > (long) ranges * SAMPLES_PER_RANGE || !memory.tryResize(count * bytesEach))) {
            sample = everyNth(sample, 2, 0);
            stride *= 2;
            count = (count + 1) / 2;
        }
        return (int) count;
    }

    /** Judged by the first sample of each run, with room for some that are longer. */
    private int guessLongestPathBytes() {
        int longest = 0;
        for (Selection selection : sample) {
            EntryCursor entry = selection.run().entries(selection.rows());
            longest = entry.advance() ? Math.max(longest, entry.pathLength()) : longest;
        }
        return Math.min(PathRules.LONGEST_PATH_BYTES, 2 * longest);
    }

    /** Returns the length of the longest. */
    private int readPaths(List<Selection> selections, byte[][] into, int first) {
        Prefetch pages = new Prefetch();
        selections.forEach(selection -> pages.addRows(selection.run(), selection.rows()));
        pages.await();
        int at = first;
        int longest = 0;
        for (Selection selection : selections) {
            for (EntryCursor entry = selection.run().entries(selection.rows()); entry.advance(); ) {
                longest = Math.max(longest, entry.pathLength());
                if (longest <= longestPathBytes) {
                    into[at++] = Arrays.copyOf(entry.pathBytes(), entry.pathLength());
                }
            }
        }
        return longest;
    }
}
