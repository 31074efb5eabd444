package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Spells one of DuckDB's bound filters so that its author knows it again. It need not be SQL. */
final class TermText {
    private static final int MOST_OPERANDS = 4;
    private static final int MOST_DEPTH = 6;
    private static final String MORE = "...";

    private TermText() {}

    static String of(JsonNode filter, TableDefinition table) {
        return of(filter, table, 0);
    }

    private static String of(JsonNode node, TableDefinition table, int depth) {
        if (depth > MOST_DEPTH) {
            return MORE;
        }
        String kind = node.path("type").asText();
        List<String> operands = node.path("children")
                .valueStream()
                .limit(MOST_OPERANDS)
                .map(child -> of(child, table, depth + 1))
                .toList();
        JsonNode path = node.at("/qname/path");
        String function = path.path(path.size() - 1).asText();
        if (kind.equals("BOUND_REF")) {
            return table.schema().get(node.path("index").asInt()).name();
        } else if (kind.equals("VALUE_CONSTANT")) {
            return node.at("/value/is_null").asBoolean()
                    ? "NULL"
                    : Objects.requireNonNullElse(Constants.literal(node), MORE);
        } else if (kind.equals("OPERATOR_CAST") && !operands.isEmpty()) {
            return operands.get(0) + "::" + node.at("/return_type/id").asText();
        } else if (node.path("is_operator").asBoolean() && operands.size() == 2) {
            String term = String.join(" " + function + " ", operands);
            return depth == 0 ? term : "(" + term + ")";
        }
        String name = kind.equals("BOUND_FUNCTION")
                ? function
                : kind.replaceFirst("^[A-Z]+_", "").toLowerCase(Locale.ROOT);
        return name + "(" + String.join(", ", operands)
                + (node.path("children").size() > MOST_OPERANDS ? ", " + MORE : "") + ")";
    }
}
