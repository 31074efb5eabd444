package dev.ledgerline.rows.rewrite;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.api.Json;
import dev.ledgerline.rows.source.GivenFields;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a merge's tasks do to their files. It travels to workers as the merge's {@code work}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = Work.KIND)
@JsonSubTypes({
    @JsonSubTypes.Type(value = Work.Upsert.class, name = "merge"),
    @JsonSubTypes.Type(value = Work.Overwrite.class, name = "overwrite"),
    @JsonSubTypes.Type(value = Work.Update.class, name = "update"),
    @JsonSubTypes.Type(value = Work.Delete.class, name = "delete"),
    @JsonSubTypes.Type(value = Work.Erase.class, name = ErasureStep.OPERATION)
})
sealed interface Work {
    String KIND = "rows";
    String UPSERT = "merge";
    String OVERWRITE = "overwrite";
    String UPDATE = "update";
    String DELETE = "delete";

    /** What history calls the commits of such work. */
    default String operation() {
        return toJson().path(KIND).asText();
    }

    /** Work that brings rows. */
    sealed interface WithSource extends Work {
        /** The object that holds them, under the table's folder. */
        String source();
    }

    /**
     * Changes matched rows and inserts the others, as far as its clauses say.
     *
     * @param columns those that the source has; a matched row keeps its other values
     * @param fields the paths that each row's mask of {@link GivenFields} covers, or null if the rows have no mask
     */
    record Upsert(
            String source,
            List<String> keys,
            List<String> columns,
            @Nullable List<String> fields,
            MergeClauses clauses,
            Instant now)
            implements WithSource {}

    /** Drops the rows that match, and inserts the source's, which have all of the table's columns. */
    record Overwrite(String source, String where, Instant now) implements WithSource {}

    /** Sets fields of the rows that match. */
    record Update(List<Assignment> set, String where, Instant now) implements Work {}

    /**
     * Drops the rows that match.
     *
     * @param now what {@code now()} means in the condition, whenever a task runs
     */
    record Delete(String where, Instant now) implements Work {}

    /** Like {@link Delete}, and leaves no file that holds such a row, even behind a deletion vector. */
    record Erase(String where, Instant now) implements Work {}

    static boolean isDescribedBy(@Nullable JsonNode json) {
        return json != null && json.has(KIND);
    }

    static Work of(JsonNode json) {
        Work work = Json.mapper().convertValue(json, Work.class);
        if (work instanceof WithSource bringing) {
            MergeNotes.requireSourceName(String.valueOf(bringing.source()));
        }
        return work;
    }

    default JsonNode toJson() {
        return Json.mapper().valueToTree(this);
    }
}
