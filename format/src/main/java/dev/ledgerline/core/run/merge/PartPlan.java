package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.BlockSlice;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Where each row of a merged part comes from. Reusable, not thread-safe. */
final class PartPlan {
    /** A kept block ends the block before it early, so keeping short ones would fragment the part. */
    private static final int SHORTEST_KEPT_BLOCK = RunFormat.BLOCK_ROWS / 2;

    private final List<MaskedRun> inputs;
    private final int[] sourceOfRow;
    private final int[] sourceRowOfRow;
    private int rows;

    // The same rows grouped by input: the row there, and the row in the merged part. Slices point into these.
    final int[] sourceRows;
    final int[] targetRows;

    PartPlan(List<MaskedRun> inputs, int mostRows) {
        this.inputs = inputs;
        sourceOfRow = new int[mostRows];
        sourceRowOfRow = new int[mostRows];
        sourceRows = new int[mostRows];
        targetRows = new int[mostRows];
    }

    void clear() {
        rows = 0;
    }

    boolean isFull() {
        return rows == sourceOfRow.length;
    }

    void add(int source, int sourceRow) {
        sourceOfRow[rows] = source;
        sourceRowOfRow[rows++] = sourceRow;
    }

    /** Groups the rows by input with a counting sort, and cuts each group by block. */
    List<BlockSlice> slices() {
        int[] starts = new int[inputs.size() + 1];
        for (int row = 0; row < rows; row++) {
            starts[sourceOfRow[row] + 1]++;
        }
        for (int source = 0; source < inputs.size(); source++) {
            starts[source + 1] += starts[source];
        }
        int[] next = Arrays.copyOf(starts, inputs.size());
        for (int row = 0; row < rows; row++) {
            int position = next[sourceOfRow[row]]++;
            sourceRows[position] = sourceRowOfRow[row];
            targetRows[position] = row;
        }
        List<BlockSlice> slices = new ArrayList<>();
        for (int source = 0; source < inputs.size(); source++) {
            slices.addAll(BlockSlice.cut(inputs.get(source).run(), sourceRows, starts[source], starts[source + 1]));
        }
        return slices;
    }

    int firstTargetRow(BlockSlice slice) {
        return targetRows[slice.from()];
    }

    /** Whether the slice's tiles can be copied: it is a whole, long block, and no row from elsewhere falls in between. */
    boolean staysWhole(BlockSlice slice) {
        return slice.size() >= SHORTEST_KEPT_BLOCK
                && slice.part().footer.hasTiles()
                && slice.size() == slice.part().blockRows(slice.block())
                && targetRows[slice.to() - 1] - firstTargetRow(slice) == slice.size() - 1;
    }
}
