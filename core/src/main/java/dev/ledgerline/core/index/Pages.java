package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Sieve;
import java.util.Arrays;

/** Pages of an index that a search must read, in their stored order, each with the steps that it can pass. */
public final class Pages {
    private static final int LENGTH_BITS = 21;
    private static final int OFFSET_BITS = 26;

    long[] addresses = new long[4];
    Sieve[] sieves = new Sieve[4];

    /** For a leaf, the length and the checksum of its intervals, with which it starts. Zero if no branch gives them. */
    long[] fronts = new long[4];

    private int count;

    /** Where a page lies, in one number. The length includes its checksum. */
    static long address(int piece, long offset, long length) {
        return ((long) piece << OFFSET_BITS | offset) << LENGTH_BITS | length;
    }

    static int pieceOf(long address) {
        return (int) (address >>> (OFFSET_BITS + LENGTH_BITS));
    }

    static int offsetOf(long address) {
        return (int) (address >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
    }

    static int lengthOf(long address) {
        return (int) address & ((1 << LENGTH_BITS) - 1);
    }

    static int endOf(long address) {
        return offsetOf(address) + lengthOf(address);
    }

    static long front(byte[] leaf, int start, int length) {
        return (long) length << Integer.SIZE | Integer.toUnsignedLong(Pieces.checksum(leaf, start, length));
    }

    static int lengthOfFront(long front) {
        return (int) (front >>> Integer.SIZE);
    }

    void add(long address, Sieve sieve, long front) {
        if (count == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * count);
            sieves = Arrays.copyOf(sieves, 2 * count);
            fronts = Arrays.copyOf(fronts, 2 * count);
        }
        addresses[count] = address;
        fronts[count] = front;
        sieves[count++] = sieve;
    }

    public int count() {
        return count;
    }
}
