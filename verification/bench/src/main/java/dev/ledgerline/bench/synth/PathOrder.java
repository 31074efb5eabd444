package dev.ledgerline.bench.synth;

import dev.ledgerline.bench.model.FileNames;
import java.util.Arrays;

/** Sorts file numbers by their paths, without spelling any. */
public final class PathOrder {
    /** The heap that sorting takes for each file, the numbers included. */
    static final int BYTES_PER_FILE = 2 * Long.BYTES;

    private PathOrder() {}

    public static long[] sorted(long[] numbers, FileNames names) {
        var folders = Arrays.stream(numbers).mapToInt(names::folder).summaryStatistics();
        if (folders.getCount() == 0) {
            return numbers;
        }
        int[] next = new int[folders.getMax() - folders.getMin() + 2];
        for (long number : numbers) {
            next[names.folder(number) - folders.getMin() + 1]++;
        }
        for (int folder = 1; folder < next.length; folder++) {
            next[folder] += next[folder - 1];
        }
        long[] keys = new long[numbers.length];
        for (long number : numbers) {
            keys[next[names.folder(number) - folders.getMin()]++] = names.sortKey(number);
        }
        // Each folder's slot now points at the folder's end.
        for (int folder = 0; folder < next.length - 1; folder++) {
            Arrays.sort(keys, folder == 0 ? 0 : next[folder - 1], next[folder]);
        }
        Arrays.setAll(keys, index -> names.numberOfSortKey(keys[index]));
        return keys;
    }
}
