package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import java.util.List;
import java.util.Objects;

/**
 * Rewrites terms on a float's infinities and greatest values. Iceberg's Java client reads a residual's numbers as
 * doubles, and takes one beyond {@link Float#MAX_VALUE} for a value that no float can reach. Even that constant's usual
 * spelling lies beyond it.
 */
final class FloatExtremes {
    private FloatExtremes() {}

    static boolean isOne(Leaf leaf, JsonNode value) {
        return leaf.type() == DataType.Primitive.FLOAT
                && IcebergValues.literal(leaf.type(), value) instanceof Number number
                && Math.abs(number.floatValue()) >= Float.MAX_VALUE;
    }

    /** Of a comparison whose value {@link #isOne}. */
    static void respell(ObjectNode term, Leaf leaf) {
        float value =
                ((Number) Objects.requireNonNull(IcebergValues.literal(leaf.type(), term.get("value")))).floatValue();
        if (Float.isFinite(value)) {
            term.put("value", (double) value);
        } else {
            replace(term, withoutInfinity(term, term.path("type").asText(), value > 0));
        }
    }

    /** Turns the extremes among the {@code values} of an {@code in} or a {@code not-in} into comparisons. */
    static void respellList(ObjectNode term, Leaf leaf) {
        ArrayNode others = term.arrayNode();
        ObjectNode any = onColumn(term, "in").set("values", others);
        for (JsonNode value : term.get("values")) {
            if (isOne(leaf, value)) {
                ObjectNode equal = onColumn(term, "eq").set("value", value);
                respell(equal, leaf);
                any = junction("or", any, equal);
            } else {
                others.add(value);
            }
        }
        if (others.size() < term.get("values").size()) {
            replace(term, term.path("type").asText().equals("in") ? any : not(any));
        }
    }

    /** NaN is above both infinities. */
    private static ObjectNode withoutInfinity(ObjectNode term, String type, boolean isPositive) {
        ObjectNode beyond =
                onColumn(term, isPositive ? "gt" : "lt").put("value", (isPositive ? 1.0 : -1.0) * Float.MAX_VALUE);
        ObjectNode within = beyond.deepCopy().put("type", isPositive ? "lt-eq" : "gt-eq");
        ObjectNode notNull = onColumn(term, "not-null");
        ObjectNode equal = junction("and", beyond, isPositive ? onColumn(term, "not-nan") : notNull);
        return switch (type) {
            case "eq" -> equal;
            case "not-eq" -> not(equal);
            case "gt" -> isPositive ? onColumn(term, "is-nan") : within;
            case "gt-eq" -> isPositive ? beyond : notNull;
            case "lt" -> isPositive ? within : not(notNull);
            case "lt-eq" -> isPositive ? onColumn(term, "not-nan") : beyond;
            default -> term.deepCopy();
        };
    }

    static ObjectNode onColumn(ObjectNode term, String type) {
        ObjectNode other = term.deepCopy().put("type", type);
        return other.remove(List.of("value", "values"));
    }

    static ObjectNode junction(String type, ObjectNode left, ObjectNode right) {
        return left.objectNode().put("type", type).<ObjectNode>set("left", left).set("right", right);
    }

    private static ObjectNode not(ObjectNode child) {
        return child.objectNode().put("type", "not").set("child", child);
    }

    static void replace(ObjectNode term, ObjectNode by) {
        term.removeAll().setAll(by);
    }
}
