package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's history.
 *
 * @param author what the writer called itself
 * @param token the name of the token that it showed
 * @param dataChange false if the commit only rearranged rows
 * @param deletionVectors how many of its adds bring a new deletion vector
 * @param replaced how many of its adds were of live paths
 * @param mergeKey the columns by which it matched rows, if it stated them
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record CommitInfo(
        long version,
        Instant time,
        String operation,
        @Nullable String author,
        @Nullable String token,
        long added,
        long removed,
        boolean dataChange,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long deletionVectors,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long replaced,
        @Nullable List<String> mergeKey) {
    /** Whether it took rows out of any file: by removing that, or by a deletion vector. */
    public boolean endsRows() {
        return removed + deletionVectors > 0;
    }
}
