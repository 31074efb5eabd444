package dev.ledgerline.bench.upkeep;

import java.util.stream.LongStream;

/** Stands for a bag of events with their revisions. Those of two bags add up to that of both. */
record Digest(long rows, long sum) {
    static final Digest NONE = new Digest(0, 0);
    private static final long PRIME = Integer.MAX_VALUE;

    /** The {@link #sum} of one row. */
    static final String SQL = "(%1$s * %1$s %% %2$s * %1$s %% %2$s)"
            .formatted("((event_id * 48271 + revision * 16807) % " + PRIME + ")", PRIME);

    static Digest of(long event, long revision) {
        long mixed = (event * 48271 + revision * 16807) % PRIME;
        return new Digest(1, mixed * mixed % PRIME * mixed % PRIME);
    }

    static Digest ofNew(long first, long count) {
        return LongStream.range(first, first + count)
                .mapToObj(event -> of(event, 0))
                .reduce(NONE, Digest::plus);
    }

    Digest plus(Digest other) {
        return new Digest(rows + other.rows, sum + other.sum);
    }

    Digest minus(Digest other) {
        return new Digest(rows - other.rows, sum - other.sum);
    }
}
