package dev.ledgerline.core.run.codec;

/** A reusable array that starts empty, so that small runs allocate little. */
final class LongScratch {
    private long[] array = {};

    /** An array of at least {@code length}, with anything in it. */
    long[] of(int length) {
        if (array.length < length) {
            array = new long[Math.max(length, array.length * 2)];
        }
        return array;
    }

    /** Of values that begin with that of {@code positions[0]}, moves those of the ascending positions to the front. */
    static void keep(long[] values, int[] positions, int count) {
        if (positions[count - 1] - positions[0] >= count) {
            for (int i = 0; i < count; i++) {
                values[i] = values[positions[i] - positions[0]];
            }
        }
    }
}
