package dev.ledgerline.bench.model;

import java.util.function.LongConsumer;

/** Marks one random position in each group of {@code oneIn}, so that the marked ones can be listed directly. */
record Sprinkle(int oneIn, long key) {
    boolean marks(long position) {
        return markedIn(position / oneIn) == position;
    }

    /** Visits the marked positions of {@code [from, to)}. */
    void forEach(long from, long to, LongConsumer visitor) {
        for (long group = Math.max(0, from) / oneIn; group * oneIn < to; group++) {
            long position = markedIn(group);
            if (position >= from && position < to) {
                visitor.accept(position);
            }
        }
    }

    private long markedIn(long group) {
        return group * oneIn + Hashes.below(Hashes.of(key, group), oneIn);
    }
}
