package dev.ledgerline.bench.model;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which files hold which shipments, when ids are scattered. A shipment makes 40 stops in five days, each in another
 * file, and every file holds 100 stops. With the usual share of dead rows, 30 of a shipment's files are live.
 *
 * <p>The shipments that set out in the same three hours are a cohort. It makes its nth stop during the nth three hours
 * after that, in an order that differs from stop to stop. That can be worked out in both directions.
 */
public final class Journeys {
    public static final int IDS_PER_FILE = 100;

    private static final int STOPS = 40;
    private static final int DAYS_UNDER_WAY = 5;
    /** Two neighbouring stops between them bring this many shipments to each file. */
    private static final int IDS_PER_TWO_STOPS = 2 * IDS_PER_FILE / STOPS;

    private static final long FIRST_ID = 10_000_000_000L;
    /** What the 12 digits of {@link Shape#NARROW_URN} can spell. */
    private static final long RANDOM_IDS = 1L << 48;

    private final long rows;
    private final long cohortSize;
    private final boolean random;
    private final Permutation numbering;
    private final Permutation[] orders = new Permutation[STOPS];

    Journeys(long rows, Ids ids, long key) {
        this.rows = rows;
        this.cohortSize = Math.max(STOPS, shipments() * DAYS_UNDER_WAY / Arrivals.DAYS / STOPS);
        this.random = ids == Ids.RANDOM;
        this.numbering = new Permutation(RANDOM_IDS, key);
        Arrays.setAll(orders, stop -> new Permutation(cohortSize, Hashes.of(key, stop)));
    }

    /** How many shipments set out while the table's rows arrive. */
    public long shipments() {
        return rows * IDS_PER_FILE / STOPS;
    }

    /** The id of the shipment that has {@code rank} of those before it. */
    public long id(long rank) {
        return random ? numbering.apply(FIRST_ID + rank) : FIRST_ID + rank;
    }

    /** Writes the ids in a file, and returns how many. A shipment whose neighbouring stops meet here counts once. */
    int idsIn(long position, long[] ids) {
        int count = 0;
        int previousStop = 0;
        for (int stop = 0; stop < STOPS; stop++) {
            int thisStop = count;
            for (long turn = firstTurn(position, stop); turn < firstTurn(position + 1, stop); turn++) {
                long id = id((turn / cohortSize - stop) * cohortSize + orders[stop].invert(turn % cohortSize));
                if (!contains(ids, previousStop, thisStop, id)) {
                    ids[count++] = id;
                }
            }
            previousStop = thisStop;
        }
        return count;
    }

    /** The positions of the files that hold this id, once each. Some may lie beyond the table. */
    public LongStream holding(long id) {
        long rank = (random ? numbering.invert(id) : id) - FIRST_ID;
        long cohort = Math.floorDiv(rank, cohortSize);
        return IntStream.range(0, STOPS)
                .filter(stop -> cohort + stop >= 0)
                .mapToLong(stop -> {
                    long turn = (cohort + stop) * cohortSize + orders[stop].apply(rank - cohort * cohortSize);
                    return (2 * turn + stop % 2) / IDS_PER_TWO_STOPS;
                })
                .distinct();
    }

    private static long firstTurn(long position, int stop) {
        return (position * IDS_PER_TWO_STOPS + 1 - stop % 2) / 2;
    }

    private static boolean contains(long[] values, int from, int to, long value) {
        for (int at = from; at < to; at++) {
            if (values[at] == value) {
                return true;
            }
        }
        return false;
    }
}
