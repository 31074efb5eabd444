package dev.ledgerline.bench.model;

import java.util.function.LongConsumer;

/**
 * A column that is narrow within a file and unrelated to its path and time. Its range is cut into one slot for each
 * row of the table, and the slots are dealt to the positions at random. A file starts in its slot and covers about
 * ten, or up to 256 in one file of 64.
 */
final class NarrowValues {
    static final int SLOT_WIDTH = 2048;

    private static final int USUAL_SLOTS = 16;
    private static final int MOST_SLOTS = 256;

    private final long slots;
    private final long key;
    private final Permutation deal;

    NarrowValues(long slots, long key) {
        this.slots = slots;
        this.key = key;
        this.deal = new Permutation(slots, key);
    }

    long minimum(long position) {
        return deal.apply(position % slots) * SLOT_WIDTH + Hashes.below(Hashes.of(key + 1, position), SLOT_WIDTH);
    }

    long width(long position) {
        long hash = Hashes.of(key + 2, position);
        return Hashes.below(hash, (long) SLOT_WIDTH * (hash % 64 == 0 ? MOST_SLOTS : USUAL_SLOTS));
    }

    /** Visits, once each, at least the positions below {@code limit} with values in {@code [low, high]}. */
    void forEachNear(long low, long high, long limit, LongConsumer visitor) {
        long lastSlot = Math.min(slots - 1, high / SLOT_WIDTH);
        for (long slot = Math.max(0, low / SLOT_WIDTH - MOST_SLOTS - 1); slot <= lastSlot; slot++) {
            for (long position = deal.invert(slot); position < limit; position += slots) {
                visitor.accept(position);
            }
        }
    }
}
