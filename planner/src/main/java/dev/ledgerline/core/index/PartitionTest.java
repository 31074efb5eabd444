package dev.ledgerline.core.index;

import java.util.BitSet;

/** A term on a partition column, in the form in which one index's leaves can test it. Nobody changes the ids. */
public record PartitionTest(int column, BitSet passingIds) {
    public boolean passesNothing() {
        return passingIds.isEmpty();
    }
}
