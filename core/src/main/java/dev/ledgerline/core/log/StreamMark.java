package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import java.util.Map;

/**
 * The last commit of a stream that appends through Iceberg's catalog. After a restart, its writer looks for the summary
 * among the table's snapshots.
 */
public record StreamMark(
        @Tag("v") long version,
        @Tag("t") long timeMillis,
        @Tag("s") Map<String, String> summary) {
    /** Characters in the summary. */
    public int length() {
        return summary.entrySet().stream()
                .mapToInt(entry -> entry.getKey().length() + entry.getValue().length())
                .sum();
    }
}
