package dev.ledgerline.bench.model;

import java.util.Locale;

/** How files are named. The table is partitioned by {@code event_date} in all of them. */
public enum Layout {
    /** {@code event_date=2026-12-01/part-<uuid>.parquet} */
    DATED,
    /** {@code part-<uuid>.parquet} */
    FLAT,
    /** {@code <2 hex>/<uuid>.parquet} */
    HASHED,
    /** Like {@link #DATED}, below nine more folders and with a 64-digit digest after the UUID: 241 bytes. */
    LONG,
    /** {@code depot=D042/event_date=2026-12-01/part-<uuid>.parquet}, partitioned by both. */
    NESTED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
