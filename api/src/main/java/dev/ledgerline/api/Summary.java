package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A plan, added up.
 *
 * @param complete whether each of its rows is in exactly one of the three lists. If they would be too long, all are empty
 * @param counted sums of {@code numRecords} less deleted rows, none of them 0
 * @param uncounted the files that the request excepts, and those whose {@code numRecords} is missing or contradicted
 * @param extremes the files with the outermost bounds that the request asks for
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Summary(
        long version,
        long files,
        long bytes,
        long largestBytes,
        boolean complete,
        List<Count> counted,
        List<ListedFile> uncounted,
        List<ListedFile> extremes) {
    public static final int MOST_UNCOUNTED = 1000;

    /** The rows of one partition as it was spelled in commits, or of all. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Count(Map<String, @Nullable String> partitionValues, long rows) {}

    /** A file as a plan lists it. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record ListedFile(
            String path,
            long size,
            long modificationTime,
            Map<String, @Nullable String> partitionValues,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String root,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            DeletionVector deletionVector,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long crc32c) {}
}
