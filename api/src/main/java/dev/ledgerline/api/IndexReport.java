package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that a table indexes, and how far each has got. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record IndexReport(long liveFiles, List<Column> indexes) {
    /**
     * One indexed column.
     *
     * @param lastUsed to within about an hour, if use has adopted the column
     * @param pendingFiles the live files whose index has yet to be built
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Column(
            String column, boolean declared, @Nullable Instant lastUsed, long pendingFiles, long storedBytes) {}
}
