package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A task that one worker may have to itself for {@link #DURATION}. A lease only saves work: if two workers carry out
 * the same task, the first result counts.
 *
 * @param kind {@link #MERGE}, or that of a background job, such as {@link #COMPACTION}
 * @param id the merge or job that the task belongs to
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record Lease(
        String table,
        String kind,
        String id,
        int task,
        @Nullable JsonNode work) {
    public static final String MERGE = "merge";
    public static final String COMPACTION = "compaction";
    public static final String KEYS = "keys";
    public static final String PACKING = "packing";
    public static final Duration DURATION = Duration.ofSeconds(10);

    public Lease {
        work = JsonValues.absentIfNull(work);
    }
}
