package dev.ledgerline.delta.log;

import static dev.ledgerline.api.LedgerlineException.badRequest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.Field;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** What the metadata of a Delta table's column asks of readers and writers. */
final class ColumnRules {
    private static final List<Map.Entry<String, String>> FOR_WRITERS = List.of(
            Map.entry("delta.generationExpression", "generated value"),
            Map.entry("delta.identity.start", "identity"),
            Map.entry("delta.invariants", "invariant"),
            Map.entry("CURRENT_DEFAULT", "default"),
            Map.entry("__CHAR_VARCHAR_TYPE_STRING", "length limit"));

    private ColumnRules() {}

    /** Refuses a column whose values Delta's readers compare otherwise than by their bytes. */
    static void checkComparisons(Field column) {
        JsonNode metadata = Json.mapper().valueToTree(column.metadata());
        for (JsonNode collation : metadata.path("__COLLATIONS")) {
            if (!collation.asText().toUpperCase(Locale.ROOT).equals("SPARK.UTF8_BINARY")) {
                throw badRequest("The column '" + column.name() + "' has the collation " + collation.asText()
                        + ", but Ledgerline compares text by its bytes, so conditions would find other rows. Change its"
                        + " collation to UTF8_BINARY in Delta Lake, or copy the rows to a table without collations.");
            }
        }
        String declared = metadata.path("__CHAR_VARCHAR_TYPE_STRING").asText();
        if (CharPadding.isDeclared(column)) {
            throw badRequest("The column '" + column.name() + "' is of type " + declared + ", whose padding Spark"
                    + " ignores in comparisons and Ledgerline does not, so conditions would miss rows. Copy the rows to"
                    + " a table in which the column is a STRING without the padding (RTRIM).");
        }
    }

    /** The rules that Delta's writers apply to the column, in words. */
    static List<String> forWriters(Field column) {
        return FOR_WRITERS.stream()
                .filter(rule -> column.metadata().containsKey(rule.getKey()))
                .map(rule -> "the " + rule.getValue() + " of '" + column.name() + "'")
                .toList();
    }
}
