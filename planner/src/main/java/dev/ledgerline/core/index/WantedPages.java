package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Sieve;
import java.util.Arrays;

/** Pages of an index that a search must read, in their stored order, each with the steps that it can pass. */
public final class WantedPages {
    private static final int LENGTH_BITS = 21;
    private static final int OFFSET_BITS = 26;

    long[] addresses = new long[4];
    Sieve[] sieves = new Sieve[4];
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

    void add(long address, Sieve sieve) {
        if (count == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * count);
            sieves = Arrays.copyOf(sieves, 2 * count);
        }
        addresses[count] = address;
        sieves[count++] = sieve;
    }

    public int count() {
        return count;
    }
}
