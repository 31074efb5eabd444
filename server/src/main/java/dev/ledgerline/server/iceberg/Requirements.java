package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an append requires of its table. Where {@code main} stands is left out, since appends commute.
 *
 * @param numbers by the names of their fields in the request
 */
record Requirements(@Nullable String tableUuid, Map<String, Integer> numbers) {
    private static final String SCHEMA = "current-schema-id";
    private static final String LAST_FIELD = "last-assigned-field-id";
    private static final String SPEC = "default-spec-id";
    private static final String LAST_PARTITION = "last-assigned-partition-id";
    private static final String SORT_ORDER = "default-sort-order-id";

    static Requirements of(JsonNode requirements) {
        String uuid = null;
        Map<String, Integer> numbers = new HashMap<>();
        for (JsonNode requirement : requirements) {
            String type = requirement.path("type").asText();
            String subject = type.replaceFirst("^assert-", "");
            switch (subject) {
                case "table-uuid" -> uuid = requirement.path("uuid").asText();
                case "ref-snapshot-id" -> {
                    if (!requirement.path("ref").asText().equals("main")) {
                        throw AppendRequest.refusal("a branch or a tag");
                    }
                }
                case SCHEMA, LAST_FIELD, SPEC, LAST_PARTITION, SORT_ORDER ->
                    numbers.put(subject, requirement.path(subject).asInt(-1));
                default -> throw AppendRequest.refusal("the requirement '" + type + "'");
            }
        }
        return new Requirements(uuid, numbers);
    }

    void requireSameTable(String name, TableInfo table) {
        if (tableUuid != null && !tableUuid.equalsIgnoreCase(IcebergSchema.uuidOf(table))) {
            throw LedgerlineException.conflict(
                    "The name '" + name + "' has passed to another table since it was loaded. Load it again.",
                    table.version());
        }
    }

    void requireSameNumbers(TableInfo table, boolean isPyIceberg) {
        if (numbers.isEmpty()) {
            return;
        }
        IcebergSchema schema = new IcebergSchema(table.definition());
        Map<String, Integer> actual = Map.of(
                SCHEMA, schema.id(),
                LAST_FIELD, schema.lastColumnId(),
                SPEC, TableMetadata.specId(table, isPyIceberg),
                LAST_PARTITION, schema.lastPartitionId(),
                SORT_ORDER, 0);
        numbers.forEach((name, required) -> {
            if (!Objects.equals(required, actual.get(name))) {
                throw LedgerlineException.conflict(
                        "The append requires the %s %d, and the table's is %d. Nothing was written."
                                .formatted(name, required, actual.get(name)),
                        table.version());
            }
        });
    }
}
