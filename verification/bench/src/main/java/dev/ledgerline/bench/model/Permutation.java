package dev.ledgerline.bench.model;

/**
 * A random-looking order of {@code [0, size)} that can be inverted: a Feistel network, repeated until it lands inside.
 */
public final class Permutation {
    private static final int ROUNDS = 4;

    private final long size;
    private final long key;
    private final int halfBits;
    private final long halfMask;

    public Permutation(long size, long key) {
        this.size = size;
        this.key = key;
        this.halfBits = Math.max(1, (65 - Long.numberOfLeadingZeros(Math.max(1, size - 1))) / 2);
        this.halfMask = (1L << halfBits) - 1;
    }

    public long apply(long index) {
        long value = index;
        do {
            long left = value >>> halfBits;
            long right = value & halfMask;
            for (int round = 0; round < ROUNDS; round++) {
                long mixed = left ^ scramble(right, round);
                left = right;
                right = mixed;
            }
            value = (left << halfBits) | right;
        } while (value >= size);
        return value;
    }

    public long invert(long image) {
        long value = image;
        do {
            long left = value >>> halfBits;
            long right = value & halfMask;
            for (int round = ROUNDS - 1; round >= 0; round--) {
                long mixed = right ^ scramble(left, round);
                right = left;
                left = mixed;
            }
            value = (left << halfBits) | right;
        } while (value >= size);
        return value;
    }

    private long scramble(long half, int round) {
        return Hashes.of(key, half * ROUNDS + round) & halfMask;
    }
}
