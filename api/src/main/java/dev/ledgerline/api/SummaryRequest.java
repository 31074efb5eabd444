package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the {@link Summary} of a plan.
 *
 * @param where chooses files, and all of their rows count
 * @param lowest columns for each of which a file with the lowest minimum is to be listed
 * @param highest the same for the highest maximum
 * @param except the paths of files to list, and not to count
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SummaryRequest(
        @Nullable String where,
        @Nullable Long version,
        @Nullable Instant timestamp,
        boolean byPartition,
        List<String> lowest,
        List<String> highest,
        List<String> except,
        @Nullable String tag) {
    public SummaryRequest {
        lowest = Objects.requireNonNullElse(lowest, List.of());
        highest = Objects.requireNonNullElse(highest, List.of());
        except = Objects.requireNonNullElse(except, List.of());
    }

    public static SummaryRequest of(PlanRequest plan) {
        return of(plan, false, List.of(), List.of());
    }

    public static SummaryRequest of(PlanRequest plan, boolean byPartition, List<String> lowest, List<String> highest) {
        return new SummaryRequest(
                plan.where(), plan.version(), plan.timestamp(), byPartition, lowest, highest, List.of(), plan.tag());
    }

    public At at() {
        return new At(version, timestamp, tag);
    }
}
