package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a scan plan.
 *
 * @param where a SQL condition; null is all files
 * @param stats whether each file comes with its statistics
 * @param from the least path to list; null has no lower bound
 * @param to the first path not to list; null has no upper bound
 * @param statsColumns the only columns whose statistics come, with {@code numRecords}; null leaves it to {@code stats}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlanRequest(
        @Nullable String where,
        @Nullable Long version,
        @Nullable Instant timestamp,
        boolean stats,
        @Nullable String from,
        @Nullable String to,
        @Nullable List<String> statsColumns,
        @Nullable String tag) {

    /** Every file of the newest version, without statistics. */
    public static final PlanRequest ALL = new PlanRequest(null, null, null, false, null, null);

    public PlanRequest(
            @Nullable String where,
            @Nullable Long version,
            @Nullable Instant timestamp,
            boolean stats,
            @Nullable String from,
            @Nullable String to) {
        this(where, version, timestamp, stats, from, to, null, null);
    }

    public static PlanRequest where(@Nullable String where) {
        return new PlanRequest(where, null, null, false, null, null);
    }

    public At at() {
        return new At(version, timestamp, tag);
    }

    public PlanRequest at(At at) {
        return new PlanRequest(where, at.version(), at.timestamp(), stats, from, to, statsColumns, at.tag());
    }

    public PlanRequest withStats(boolean stats) {
        return new PlanRequest(where, version, timestamp, stats, from, to, null, tag);
    }

    /** Asks for {@code numRecords} and the statistics of these columns alone, which costs far less than all. */
    public PlanRequest withStatsColumns(List<String> columns) {
        return new PlanRequest(where, version, timestamp, true, from, to, List.copyOf(columns), tag);
    }

    public PlanRequest within(Split split) {
        return new PlanRequest(where, version, timestamp, stats, split.from(), split.to(), statsColumns, tag);
    }
}
