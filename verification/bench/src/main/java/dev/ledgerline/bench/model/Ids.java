package dev.ledgerline.bench.model;

import java.util.Locale;

/** How {@code shipment_id} is spread over the files. Where it is scattered, it is a key column. */
public enum Ids {
    /** Each file has a narrow range; see {@link NarrowValues}. */
    NARROW,
    /** Scattered as in {@link Journeys}, and numbered in the order in which the shipments set out. */
    ASCENDING,
    /** Scattered likewise, and numbered at random. */
    RANDOM;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
