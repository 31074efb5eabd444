package dev.ledgerline.core.run.codec;

/**
 * A divisor of unsigned numbers, such as the 1,000 that milliseconds held as microseconds have in common. It divides
 * its multiples, and tells them from other numbers, with one multiplication.
 *
 * @param shift how many factors of two it has
 * @param inverse that of its odd part, modulo 2^64
 */
record Step(long size, int shift, long inverse) {
    private static final Step ONE = new Step(1, 0, 1);
    private static final int FIRST_FEW = 3;

    /** The greatest that divides each value's distance from {@code base}, of which {@code range} is the largest. */
    static Step common(long[] values, int count, long base, long range) {
        long size = range == 0 ? 1 : range;
        int next = 0;
        // The first few mostly show that there is none.
        for (; next < Math.min(count, FIRST_FEW) && size != 1; next++) {
            size = values[next] == base ? size : greatestCommonDivisor(size, values[next] - base);
        }
        Step step = size == 1 ? ONE : of(size);
        while (step.size != 1 && (next = step.firstNotDivided(values, next, count, base, range)) < count) {
            step = of(greatestCommonDivisor(step.size, values[next] - base));
        }
        return step;
    }

    /** Exact for a multiple. Any other number gives more than any multiple can. */
    long divide(long multiple) {
        return Long.rotateRight(multiple * inverse, shift);
    }

    private int firstNotDivided(long[] values, int from, int to, long base, long range) {
        long most = divide(range) + Long.MIN_VALUE;
        int at = from;
        while (at < to && divide(values[at] - base) + Long.MIN_VALUE <= most) {
            at++;
        }
        return at;
    }

    /** The inverse is found by Newton's method. */
    private static Step of(long size) {
        int shift = Long.numberOfTrailingZeros(size);
        long odd = size >>> shift;
        long inverse = odd;
        for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
            inverse *= 2 - odd * inverse;
        }
        return new Step(size, shift, inverse);
    }

    /** Stein's, on unsigned numbers that are not zero. Euclid's divisions would cost as much as packing a tile. */
    private static long greatestCommonDivisor(long first, long second) {
        long one = first >>> Long.numberOfTrailingZeros(first);
        long other = second >>> Long.numberOfTrailingZeros(second);
        while (one != other) {
            // Both are odd, so halving them keeps their order and lets the difference fit.
            long half = (other >>> 1) - (one >>> 1);
            one += 2 * (half & half >> 63);
            other = Math.abs(half) >>> Long.numberOfTrailingZeros(half);
        }
        return one << Long.numberOfTrailingZeros(first | second);
    }
}
