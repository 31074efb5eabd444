package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's history.
 *
 * @param author what the writer called itself
 * @param token the name of the token that it showed
 * @param dataChange false if the commit only rearranged rows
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
        boolean dataChange) {}
