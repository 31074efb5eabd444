package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Duration;

/**
 * A change of rows that a worker is to prepare, as a merge, for a writer that has no engine. Only the writer commits
 * that merge, so a statement may be prepared any number of times.
 *
 * @param table the one that the writer's token was checked for, as is {@code tableId}
 * @param change the writer's JSON, which means nothing to a coordinator
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Statement(String id, String table, String tableId, String change) {
    /** How long a coordinator keeps a worker waiting for one. */
    public static final Duration LONGEST_WAIT = Lease.DURATION.dividedBy(2);
}
