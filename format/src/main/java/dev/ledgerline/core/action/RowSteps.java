package dev.ledgerline.core.action;

import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.codec.Kind;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** Reads whole rows, about a megabyte at a time however wide they are. */
public final class RowSteps {
    private static final int VALUES_AT_ONCE = 1 << 17;
    private static final int TEXT_BYTES_AT_ONCE = 1 << 20;

    /** A path may be as long as this many numbers. */
    private static final int FEWEST_VALUES_PER_ROW = 128;

    private RowSteps() {}

    /** Passes on the live rows of one part, in a batch that is then reused. */
    public static void forEach(MaskedRun masked, int part, Consumer<RowBatch> step) {
        Run run = masked.run();

        long rows = Math.max(1, Math.min(VALUES_AT_ONCE / valuesPerRow(run), TEXT_BYTES_AT_ONCE / mostTextBytes(run)));
        long end = (long) run.partFirstRow(part) + run.partRows(part);
        BlockReader reader = new BlockReader();
        RowBatch batch = new RowBatch();
        StoredVectors vectors = new StoredVectors();
        for (int from = run.partFirstRow(part), to; from < end; from = to) {
            to = (int) Math.min(from + rows, end);
            if (masked.dead().within(from, to).getCardinality() == to - from) {
                continue;
            }
            to = from + vectors.rowsInStep(run, from, to - from);
            RoaringBitmap live = RoaringBitmap.bitmapOfRange(from, to);
            masked.dead().removeFrom(live);
            batch.clear();
            reader.readRows(run, live.toArray(), 0, live.getCardinality(), batch);
            step.accept(batch);
        }
    }

    /** About the most that one of the run's rows takes in a batch. */
    public static long mostRowBytes(Run run) {
        return (long) Long.BYTES * valuesPerRow(run) + mostTextBytes(run);
    }

    private static int valuesPerRow(Run run) {
        return Math.max(FEWEST_VALUES_PER_ROW, run.streams().size());
    }

    private static long mostTextBytes(Run run) {
        long texts = run.streams().stream()
                .filter(stream -> stream.kind() == Kind.BYTES)
                .count();
        return Math.max(1, texts * RowSizes.LONGEST_BOUND_BYTES);
    }
}
