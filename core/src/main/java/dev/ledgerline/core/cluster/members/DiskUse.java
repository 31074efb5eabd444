package dev.ledgerline.core.cluster.members;

/**
 * What a member has on its local disk, and where that has come from since it began.
 *
 * @param shareBytes what it must hold: its share of the large runs, and what every member holds
 * @param heldBytes that, and its extra copies of other shares
 * @param fetchedBytes read from the store in ranges
 */
public record DiskUse(
        long shareBytes, long heldBytes, long usedBytes, long capBytes, long fetchedBytes, long borrowedBytes) {
    static final DiskUse NONE = new DiskUse(0, 0, 0, 0, 0, 0);
}
