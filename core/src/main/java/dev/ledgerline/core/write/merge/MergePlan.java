package dev.ledgerline.core.write.merge;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Splits;
import dev.ledgerline.core.write.commit.Handles;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a merge read. Its tasks are ranges of paths at the read version, so they mean the same on every coordinator
 * however the runs have been compacted.
 *
 * @param rows the number under which its {@link PlannedRows} may be stored. Two attempts at one opening can share an id
 */
public record MergePlan(
        @Tag("q") MergeRequest request,
        @Tag("v") long readVersion,
        @Tag("n") long files,
        @Tag("t") List<KeyRange> tasks,
        @Tag("r") @Nullable Long rows) {
    /** Each task brings up to two runs. */
    public static final int MAX_TASKS = Handles.MAX_RUNS / 2;

    private static final int JSON_NODE_BYTES = 128;

    long retainedBytes() {
        return 2 * new Splits(files, tasks).retainedBytes()
                + 2L * Objects.requireNonNullElse(request.where(), "").length()
                + bytesOf(request.work());
    }

    /** About the heap that a merge's work takes. */
    public static long bytesOf(@Nullable JsonNode work) {
        if (work == null) {
            return 0;
        }
        long bytes = JSON_NODE_BYTES + (work.isTextual() ? 2L * work.textValue().length() : 0);
        for (JsonNode child : work) {
            bytes += bytesOf(child);
        }
        return bytes
                + work.properties().stream()
                        .mapToLong(field -> field.getKey().length())
                        .sum();
    }

    public boolean isSerializable() {
        return MergeRequest.SERIALIZABLE.equals(request.isolation());
    }
}
