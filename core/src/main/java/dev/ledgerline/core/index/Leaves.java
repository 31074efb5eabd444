package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Sieve;
import java.util.Arrays;

/** The leaves of an index that a search must read, in the order of the file. Their number prices the search. */
public final class Leaves {
    final ColumnIndex index;
    long[] addresses = new long[8];
    /** For each leaf, the steps that matter in it. */
    Sieve[] sieves = new Sieve[8];

    private int count;

    Leaves(ColumnIndex index) {
        this.index = index;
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

    /** The rows that so many leaves hold, at most. */
    public static int mostRows(int leaves) {
        return leaves * Page.MOST_ENTRIES;
    }
}
