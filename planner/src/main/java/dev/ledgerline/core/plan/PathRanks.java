package dev.ledgerline.core.plan;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the n-th smallest path of a plan, which no checkpoint changes. A search of the sample brackets it, and the
 * bracket is then halved until its middle is that path. Thread-safe.
 */
final class PathRanks {
    private final List<MaskedRun> files;
    private final List<RoaringBitmap> planned;
    private final byte[][] sample;

    /** For each path of the sample, one more than its rank, or 0 while that is unknown. */
    private final AtomicLongArray ranks;

    /**
     * @param planned the plan's rows in each of {@code files}
     * @param sample some of its paths, in order
     */
    PathRanks(List<MaskedRun> files, List<RoaringBitmap> planned, byte[][] sample) {
        this.files = files;
        this.planned = planned;
        this.sample = sample;
        this.ranks = new AtomicLongArray(sample.length);
    }

    /** The path that has {@code rank} smaller ones. */
    byte[] pathAt(long rank) {
        int low = 0;
        int high = sample.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rankOfSample(middle) <= rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        int[] none = new int[files.size()];
        int[] all = all();
        int[] from = low == 0 ? none : countBelow(sample[low - 1], none, all);
        return narrow(rank, from, low == sample.length ? all : countBelow(sample[low], from, all));
    }

    /** The path is among each run's planned rows {@code [from, to)}. */
    private byte[] narrow(long rank, int[] from, int[] to) {
        while (true) {
            int widest = 0;
            for (int run = 1; run < from.length; run++) {
                widest = to[run] - from[run] > to[widest] - from[widest] ? run : widest;
            }
            byte[] middle = path(widest, (from[widest] + to[widest]) >>> 1);
            int[] below = countBelow(middle, from, to);
            long found = sum(below);
            if (found == rank) {
                return middle;
            } else if (found < rank) {
                from = below;
                from[widest]++;
            } else {
                to = below;
            }
        }
    }

    private long rankOfSample(int index) {
        if (ranks.get(index) == 0) {
            ranks.set(index, 1 + sum(countBelow(sample[index], new int[files.size()], all())));
        }
        return ranks.get(index) - 1;
    }

    /** Each run's count of planned paths below {@code path}, which is known to be from {@code least} to {@code most}. */
    private int[] countBelow(byte[] path, int[] least, int[] most) {
        int[] counts = least.clone();
        for (int run = 0; run < counts.length; run++) {
            if (least[run] < most[run]) {
                int row = files.get(run).run().lowerBound(path);
                counts[run] = row == 0 ? 0 : planned.get(run).rank(row - 1);
            }
        }
        return counts;
    }

    private byte[] path(int run, int place) {
        EntryCursor entry = files.get(run).run().entries();
        entry.seek(planned.get(run).select(place));
        return Arrays.copyOf(entry.pathBytes(), entry.pathLength());
    }

    private int[] all() {
        return planned.stream().mapToInt(RoaringBitmap::getCardinality).toArray();
    }

    private static long sum(int[] counts) {
        return Arrays.stream(counts).asLongStream().sum();
    }
}
