package dev.ledgerline.rows.rewrite;

import static dev.ledgerline.rows.rewrite.MergeClauses.ALWAYS;
import static dev.ledgerline.rows.rewrite.MergeClauses.NEVER;
import static java.util.Objects.requireNonNullElse;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a writer's statement says. The fields are the options of the command that {@code operation} names.
 *
 * @param source a Parquet file that the writer has staged in the table's folder, and deletes afterwards
 */
record RowChange(
        @Nullable String operation,
        @Nullable String source,
        @Nullable List<String> on,
        @Nullable String deleteIf,
        @Nullable String updateIf,
        @Nullable String insertIf,
        @Nullable List<String> newestBy,
        @Nullable List<Assignment> set,
        @Nullable String where,
        @Nullable String author) {
    /** Refuses a field that its operation would ignore. */
    static RowChange parse(String json) {
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        RowChange change = Json.readRequest(bytes, RowChange.class);
        Set<String> fields =
                switch (required(change.operation, "operation")) {
                    case Work.UPSERT -> Set.of("source", "on", "deleteIf", "updateIf", "insertIf", "newestBy");
                    case Work.OVERWRITE -> Set.of("source", "where");
                    case Work.UPDATE -> Set.of("set", "where");
                    case Work.DELETE -> Set.of("where");
                    default ->
                        throw LedgerlineException.badRequest(
                                "The operation must be merge, overwrite, update or delete.");
                };
        Json.mapper().valueToTree(change).properties().forEach(field -> {
            String name = field.getKey();
            if (!field.getValue().isNull() && !fields.contains(name) && !name.matches("operation|author")) {
                throw LedgerlineException.badRequest("A " + change.operation + " takes no \"" + name + "\".");
            }
        });
        if (Stream.of(change.on, change.newestBy, change.set)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("A list of the statement holds a null.");
        }
        return change;
    }

    static <T> T required(@Nullable T value, String field) {
        if (value == null) {
            throw LedgerlineException.badRequest("The statement lacks \"" + field + "\".");
        }
        return value;
    }

    MergeClauses clauses() {
        return new MergeClauses(
                requireNonNullElse(deleteIf, NEVER),
                requireNonNullElse(updateIf, ALWAYS),
                requireNonNullElse(insertIf, ALWAYS),
                requireNonNullElse(newestBy, List.of()));
    }
}
