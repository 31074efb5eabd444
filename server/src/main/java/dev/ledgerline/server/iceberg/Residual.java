package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The filter that goes back with every task. It means what the client's filter meant, but avoids what
 * Iceberg's Java client sends and then cannot evaluate: infinity as text, {@link FloatExtremes}, and a prefix test on a
 * null partition value.
 */
final class Residual {
    private Residual() {}

    static String of(JsonNode filter, TableDefinition table) {
        IcebergFilter columns = new IcebergFilter(table);
        JsonNode residual = filter.deepCopy();
        for (JsonNode term : residual.findParents("values", new ArrayList<>(residual.findParents("value")))) {
            Leaf leaf = columns.leafOf(term);
            if (leaf != null && IcebergFilter.isFloating(leaf.type())) {
                FloatOrder.respell((ObjectNode) term);
            }
        }
        for (JsonNode term : residual.findParents("value")) {
            Leaf leaf = columns.leafOf(term);
            if (leaf == null) {
                continue;
            }
            Object value = IcebergValues.literal(leaf.type(), term.get("value"));
            if (FloatExtremes.isOne(leaf, term.get("value"))) {
                FloatExtremes.respell((ObjectNode) term, leaf);
            } else if (value instanceof Double special) {
                ((ObjectNode) term).putRawValue("value", new RawValue(IcebergValues.number(special)));
            } else if (value instanceof String prefix
                    && term.path("type").asText().endsWith("starts-with")
                    && table.partitionColumns().stream()
                            .anyMatch(column -> column.name().equals(leaf.name()))) {
                turnIntoRange((ObjectNode) term, prefix);
            }
        }
        residual.findParents("values").forEach(term -> respellList((ObjectNode) term, columns.leafOf(term)));
        return residual.toString();
    }

    private static void respellList(ObjectNode term, @Nullable Leaf leaf) {
        if (leaf == null || !(term.get("values") instanceof ArrayNode list)) {
            return;
        }
        if (leaf.type() == DataType.Primitive.FLOAT) {
            FloatExtremes.respellList(term, leaf);
            return;
        }
        for (int i = 0; i < list.size(); i++) {
            if (IcebergValues.literal(leaf.type(), list.get(i)) instanceof Double special) {
                list.setRawValue(i, new RawValue(IcebergValues.number(special)));
            }
        }
    }

    private static void turnIntoRange(ObjectNode term, String prefix) {
        boolean negated = term.path("type").asText().startsWith("not-");
        String end = firstWithout(prefix);
        ObjectNode range = term.objectNode().put("type", "and");
        range.set("left", term.deepCopy().put("type", "gt-eq"));
        range.set(
                "right",
                end == null
                        ? term.booleanNode(true)
                        : term.deepCopy().put("type", "lt").put("value", end));
        term.removeAll();
        if (negated) {
            term.put("type", "not").set("child", range);
        } else {
            term.setAll(range);
        }
    }

    /** The least string above all that start with {@code prefix}, if there is one. */
    private static @Nullable String firstWithout(String prefix) {
        for (int end = prefix.length(); end > 0; ) {
            int last = prefix.codePointBefore(end);
            end -= Character.charCount(last);
            if (last < Character.MAX_CODE_POINT) {
                int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
                return prefix.substring(0, end) + Character.toString(next);
            }
        }
        return null;
    }
}
