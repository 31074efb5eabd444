package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Spells changed copies of DuckDB's syntax trees. */
final class Syntax {
    /** By a node's identity, what becomes of it once the nodes under it are changed. */
    static final class Edits {
        private final IdentityHashMap<JsonNode, UnaryOperator<JsonNode>> byNode = new IdentityHashMap<>();

        Edits put(JsonNode node, UnaryOperator<JsonNode> edit) {
            byNode.put(node, edit);
            return this;
        }

        Edits putAll(Edits others) {
            byNode.putAll(others.byNode);
            return this;
        }

        boolean has(JsonNode node) {
            return byNode.containsKey(node);
        }

        boolean isEmpty() {
            return byNode.isEmpty();
        }

        JsonNode applyTo(JsonNode node) {
            JsonNode copy = node;
            if (node instanceof ObjectNode object) {
                ObjectNode parts = object.objectNode();
                object.forEachEntry((name, part) -> parts.set(name, applyTo(part)));
                copy = parts;
            } else if (node instanceof ArrayNode array) {
                copy = array.arrayNode()
                        .addAll(array.valueStream().map(this::applyTo).toList());
            }
            return byNode.getOrDefault(node, UnaryOperator.identity()).apply(copy);
        }
    }

    private static final String SELECT = "SELECT ";

    private final Engine engine;
    private final Map<String, JsonNode> templates = new HashMap<>();

    Syntax(Engine engine) {
        this.engine = engine;
    }

    static JsonNode firstSelected(JsonNode statement) {
        return statement.at("/statements/0/node/select_list/0");
    }

    /** The column that a node names, without its table, or else nothing. */
    static String columnOf(JsonNode node) {
        JsonNode names = node.path("column_names");
        return names.path(names.size() - 1).asText();
    }

    /** Puts an expression in the place of the template's {@code operand}. The whole takes its alias. */
    UnaryOperator<JsonNode> inside(String template) {
        JsonNode form = firstSelected(parse(SELECT + template));
        return expression -> {
            Edits edits = new Edits();
            form.findParents("column_names").stream()
                    .filter(column -> columnOf(column).equals("operand"))
                    .forEach(column -> edits.put(column, hole -> named(expression.deepCopy(), "")));
            return named(edits.applyTo(form), expression.path("alias").asText());
        };
    }

    /** Replaces an expression by the value of a type that has this text. */
    UnaryOperator<JsonNode> constant(String text, String type) {
        JsonNode quoted = firstSelected(parse(SELECT + "'text'")).deepCopy();
        ((ObjectNode) quoted.path("literal")).put("text", text);
        return expression -> inside("operand::" + type)
                .apply(named(quoted, expression.path("alias").asText()));
    }

    String spellExpression(JsonNode expression) {
        JsonNode select = parse(SELECT + "1");
        Edits edits = new Edits().put(firstSelected(select), one -> named(expression.deepCopy(), ""));
        return Introspection.unparse(engine, edits.applyTo(select)).substring(SELECT.length());
    }

    /** A query for all of a table, given its node in a {@code FROM} clause. */
    String selectFrom(JsonNode table) {
        JsonNode select = parse("FROM t");
        return Introspection.unparse(
                engine, new Edits().put(tableIn(select), t -> table).applyTo(select));
    }

    /** The node for a table's name and alias. */
    JsonNode table(String reference) {
        return tableIn(parse("FROM " + reference));
    }

    private static JsonNode tableIn(JsonNode statement) {
        return statement.at("/statements/0/node/from_table");
    }

    private JsonNode parse(String sql) {
        return templates.computeIfAbsent(sql, text -> Introspection.parse(engine, text));
    }

    private static JsonNode named(JsonNode expression, String alias) {
        return ((ObjectNode) expression).put("alias", alias);
    }
}
