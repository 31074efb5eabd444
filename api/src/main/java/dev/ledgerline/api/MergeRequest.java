package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a merge to be planned.
 *
 * @param where the rows that the merge may touch; null is all of them
 * @param isolation {@code "serializable"}, or null for the default, under which appends never stop a merge
 * @param readVersion the version to plan at; null is the newest
 * @param work tells workers what to do, and means nothing to a coordinator; only merges that have it are leased
 * @param mergeKey as in {@link CommitOptions}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record MergeRequest(
        @Nullable String where,
        int tasks,
        @Nullable String isolation,
        @Nullable Long readVersion,
        @Nullable JsonNode work,
        @Nullable String operation,
        @Nullable String author,
        @Nullable List<String> mergeKey) {

    public static final String SERIALIZABLE = "serializable";

    public MergeRequest {
        work = JsonValues.absentIfNull(work);
    }

    public static MergeRequest of(@Nullable String where, int tasks) {
        return new MergeRequest(where, tasks, null, null, null, null, null, null);
    }

    public MergeRequest withIsolation(@Nullable String isolation) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }

    public MergeRequest withReadVersion(long readVersion) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }

    public MergeRequest withWork(@Nullable JsonNode work) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }

    public MergeRequest withOperation(@Nullable String operation) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }

    public MergeRequest withMergeKey(@Nullable List<String> mergeKey) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }

    public MergeRequest withAuthor(@Nullable String author) {
        return new MergeRequest(where, tasks, isolation, readVersion, work, operation, author, mergeKey);
    }
}
