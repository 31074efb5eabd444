package dev.ledgerline.bench.history;

import dev.ledgerline.bench.model.Queries;
import dev.ledgerline.bench.model.Query;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The kinds of request that are reported apart. */
public enum RequestClass {
    NEEDLE,
    RANGE_OR_PREFIX,
    MINUTES,
    DAY_AND_COLUMN,
    LAST_HOUR,
    WHOLE_DAY,
    OLDER_VERSION,
    COMMIT,
    /** A long list of identifiers, or thousands of scattered files with their statistics. */
    COSTLY,
    MERGE_PLAN,
    /** Fetching a task's files, rewriting them and handing in the result. */
    MERGE_TASK,
    MERGE_COMMIT,
    /** After the load, what the writers appended and the merges rewrote. */
    FINAL_CHECK,
    /** A small request straight to the store, which times its round trip. It has no version. */
    STORE_GET,
    STORE_PUT,
    /** In place of a wait, this has the most by which its shard's times differed from the common clock's. */
    CLOCK;

    public boolean isSmallPlan() {
        return compareTo(DAY_AND_COLUMN) <= 0;
    }

    /** A query of this class of small plan. */
    public Query smallQuery(Queries queries, RandomGenerator random, long newestPosition) {
        return switch (this) {
            case NEEDLE -> queries.needle(random);
            case RANGE_OR_PREFIX -> queries.rangeOrPrefix(random);
            case MINUTES -> queries.minutes(random, newestPosition);
            default -> queries.dayAndColumn(random);
        };
    }

    /** Whether its client gives up in a run with an overload. The others take seconds at the best of times. */
    public boolean isImpatient() {
        return compareTo(COMMIT) <= 0 && this != WHOLE_DAY;
    }

    /** Whether this measures the setting, and asks nothing of Ledgerline. */
    public boolean isProbe() {
        return compareTo(STORE_GET) >= 0;
    }

    boolean isWrite() {
        return this == COMMIT || this == MERGE_COMMIT;
    }

    boolean namesItsVersion() {
        return this == OLDER_VERSION || this == MERGE_TASK || isProbe();
    }

    /** Whether a request for the newest version may get {@code version} once {@code known} has been seen. */
    boolean mayFollow(long known, long version) {
        return isWrite() ? version > known : version >= known;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
