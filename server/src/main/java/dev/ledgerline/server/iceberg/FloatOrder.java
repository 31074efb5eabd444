package dev.ledgerline.server.iceberg;

import static dev.ledgerline.server.iceberg.FloatExtremes.junction;
import static dev.ledgerline.server.iceberg.FloatExtremes.onColumn;
import static dev.ledgerline.server.iceberg.FloatExtremes.replace;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * Spells out in a term on floats or doubles that NaN is the greatest number, and that both zeros are equal. Iceberg's Java
 * client skips row groups by bounds that leave NaN out, and tells the zeros apart.
 */
final class FloatOrder {
    private FloatOrder() {}

    static void respell(ObjectNode term) {
        String type = term.path("type").asText();
        if (term.get("values") instanceof ArrayNode list && list.valueStream().anyMatch(FloatOrder::isZero)) {
            list.add(0.0).add(-0.0);
        } else if (isZero(term.path("value"))) {
            switch (type) {
                case "lt", "gt-eq" -> term.put("value", -0.0);
                case "gt", "lt-eq" -> term.put("value", 0.0);
                case "eq", "not-eq" ->
                    replace(
                            term,
                            onColumn(term, type.replace("eq", "in"))
                                    .set("values", term.arrayNode().add(0.0).add(-0.0)));
                default -> {}
            }
        }
        if (type.startsWith("gt")) {
            replace(term, junction("or", term.deepCopy(), onColumn(term, "is-nan")));
        } else if (type.startsWith("lt")) {
            // Under a negation it becomes the other kind.
            replace(term, junction("and", term.deepCopy(), onColumn(term, "not-nan")));
        }
    }

    private static boolean isZero(JsonNode value) {
        return value.isNumber() && value.doubleValue() == 0;
    }
}
