package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Cuts a plan into key ranges at the quantiles of a sample of its paths. The sample is every n-th file, and n doubles
 * whenever there are too many, so one pass in bounded memory is enough for a plan of any size. The sample depends on how
 * the files lie in runs, so cuts that must be repeatable are then moved to the plan's exact quantiles.
 */
final class Splitter {
    /** Keeps ranges within a few percent of each other. */
    private static final int SAMPLES_PER_RANGE = 128;

    /** Beyond this many, more samples are not worth their reads. */
    private static final int AMPLE_SAMPLES = 1 << 16;

    private static final String WORK = "splitting a plan";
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
    long survey(int ranges, Consumer<Selection> visitor) {
        long mostSamples = Math.min((long) ranges * SAMPLES_PER_RANGE, Math.max(AMPLE_SAMPLES, 4L * ranges));
        pruner.useLongWaves();
        while (!pruner.isDone()) {
            List<Selection> wave =
                    pruner.nextWave().stream().map(Found::selection).toList();
            wave.forEach(visitor);
            while (pruner.filesFound() / stride > mostSamples) {
                stride *= 2;
                sample = everyNth(sample, 2, 0);
            }
            sample.addAll(everyNth(wave, stride, seen));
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
        try (Reservation memory = budget.reserve(Use.PLAN, WORK, 0)) {
            byte[][] paths = samplePaths(ranges, memory);
            return between(LongStream.range(1, ranges)
                    .mapToObj(i -> paths.length == 0 ? "" : new String(paths[(int) (i * paths.length / ranges)], UTF_8))
                    .toList());
        }
    }

    /**
     * After {@link #survey}: up to {@code ranges}, and no more than there is memory for. They depend on the planned paths
     * alone.
     *
     * @param planned gives the plan's rows in each of {@code files}
     */
    List<KeyRange> cutExactly(int ranges, List<MaskedRun> files, Supplier<List<RoaringBitmap>> planned) {
        if (ranges == 1) {
            return List.of(KeyRange.ALL);
        }
        long rows = files.stream().mapToLong(run -> run.run().rows()).sum();
        try (Reservation bitmaps = budget.reserve(Use.PLAN, WORK, Math.min(rows / Byte.SIZE, seen * Short.BYTES));
                Reservation memory = budget.reserve(Use.PLAN, WORK, 0)) {
            PathRanks ranks = new PathRanks(files, planned.get(), samplePaths(ranges, memory));
            for (int count = ranges; ; count /= 2) {
                String[] bounds = new String[count - 1];
                if (findBounds(ranks, bounds)) {
                    return between(Arrays.asList(bounds));
                }
            }
        }
    }

    /** Returns false if they would take too much memory. */
    private boolean findBounds(PathRanks ranks, String[] bounds) {
        AtomicLong room = new AtomicLong(budget.shareBytes(Use.PLAN) / 2);
        pruner.inParallel(bounds.length, i -> {
            if (room.get() >= 0) {
                byte[] path = ranks.pathAt((i + 1L) * seen / (bounds.length + 1));
                room.addAndGet(-BYTES_PER_SAMPLE - path.length);
                bounds[i] = new String(path, UTF_8);
            }
        });
        return room.get() >= 0;
    }

    private static List<KeyRange> between(List<String> bounds) {
        List<KeyRange> cuts = new ArrayList<>();
        String from = null;
        for (String to : bounds) {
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
