package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A merge and how far it has come.
 *
 * @param files how many files it planned
 * @param state {@link #OPEN} or {@link #COMMITTED}; an abandoned merge is {@code not_found}
 * @param missingTasks the tasks that have no result yet
 * @param version the version that it became, once committed
 * @param slot the log slot that its result runs must carry
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record MergeInfo(
        String id,
        long readVersion,
        long files,
        int tasks,
        @Nullable String where,
        String state,
        List<Integer> missingTasks,
        @Nullable Long version,
        long slot,
        @Nullable JsonNode work) {

    public static final String OPEN = "open";
    public static final String COMMITTED = "committed";

    public MergeInfo {
        work = JsonValues.absentIfNull(work);
    }

    /** A merge whose plan cleanup has deleted. Its read version and its numbers of files and tasks are -1. */
    public static MergeInfo committedLongAgo(String id, long version, long slot) {
        return new MergeInfo(id, -1, -1, -1, null, COMMITTED, List.of(), version, slot, null);
    }
}
