package dev.ledgerline.core.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The positions {@code [from, to)} of a list of rows, all of which lie in one block. */
public record BlockSlice(Part part, int block, int from, int to) {
    /** Cuts the ascending {@code rows[from, to)} wherever the block changes. */
    public static List<BlockSlice> cut(Run run, int[] rows, int from, int to) {
        List<BlockSlice> slices = new ArrayList<>();
        Part part = null;
        int next = from;
        while (next < to) {
            if (part == null || !part.contains(rows[next])) {
                part = run.part(run.partOf(rows[next]));
            }
            int block = part.blockOf(rows[next]);
            int end = firstNotBelow(rows, next, to, part.blockFirstRow(block) + part.blockRows(block));
            slices.add(new BlockSlice(part, block, next, end));
            next = end;
        }
        return slices;
    }

    /** The positions at which the ascending {@code numbers} lie in {@code [least, limit)}; there may be none. */
    public BlockSlice where(int[] numbers, int least, int limit) {
        return new BlockSlice(
                part, block, firstNotBelow(numbers, from, to, least), firstNotBelow(numbers, from, to, limit));
    }

    public int size() {
        return to - from;
    }

    private static int firstNotBelow(int[] numbers, int from, int to, int number) {
        int position = Arrays.binarySearch(numbers, from, to, number);
        return position >= 0 ? position : -position - 1;
    }
}
