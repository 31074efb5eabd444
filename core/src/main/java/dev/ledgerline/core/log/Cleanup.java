package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;

/**
 * What a table has given up, for good.
 *
 * @param horizonSlot objects of jobs that began before this slot can no longer enter the log
 * @param floorSlot the slot of the oldest root that is kept; earlier slots and roots may be gone
 * @param floorVersion the version of that root
 * @param thinnedVersion nine in ten roots before this version may be gone; only release 0.1 raised it
 */
public record Cleanup(
        @Tag("h") long horizonSlot,
        @Tag("s") long floorSlot,
        @Tag("v") long floorVersion,
        @Tag("t") long thinnedVersion) {
    public static final Cleanup NONE = new Cleanup(0, 0, 0, 0);
}
