package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;

/** Records in any order, which can be read once. For one thread. */
interface RecordSource {
    /** A chunk is about this long, unless one record is longer. */
    int CHUNK_BYTES = 32 << 10;

    int MOST_SAMPLES = 8192;
    int MOST_SAMPLE_BYTES = 512 << 10;

    long expectedRecords();

    /** The intervals of some of the records, from all over. */
    Intervals sample();

    /** Replaces the content of {@code chunk} by the next records. Returns false if there are none. */
    boolean read(Records chunk);
}
