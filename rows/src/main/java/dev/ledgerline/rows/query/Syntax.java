package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** A node and all below it. */
    static Stream<JsonNode> nodesOf(JsonNode tree) {
        List<JsonNode> nodes = new ArrayList<>(List.of(tree));
        for (int i = 0; i < nodes.size(); i++) {
            nodes.get(i).valueStream().filter(JsonNode::isContainerNode).forEach(nodes::add);
        }
        return nodes.stream();
    }

    /** Whether it has a column or a query. */
    static boolean varies(JsonNode node) {
        return node.findValue("column_names") != null || node.findValue("cte_map") != null;
    }

    static boolean mayBeRandom(JsonNode expression) {
        return nodesOf(expression)
                .anyMatch(node -> node.hasNonNull("sample")
                        || node.path("function_name").asText().matches("(?i).*(random|uuid).*"));
    }

    /** A template that computes its operand once, as the {@code n} of a formula. */
    static String applying(String formula) {
        return "list_transform([operand], lambda n: " + formula + ")[1]";
    }

    /** A changed copy of a statement, whose columns keep the names that they have from their expressions. */
    JsonNode edited(JsonNode statement, Edits edits) {
        Edits all = new Edits().putAll(edits);
        nodesOf(statement)
                .flatMap(node -> node.path("select_list").valueStream())
                .filter(column -> column.path("alias").asText().isEmpty() && !isExpanded(column))
                .filter(column -> nodesOf(column).anyMatch(edits::has))
                .forEach(column -> {
                    UnaryOperator<JsonNode> own = edits.byNode.getOrDefault(column, UnaryOperator.identity());
                    all.put(column, copy -> named(own.apply(copy), spellExpression(column)));
                });
        return all.applyTo(statement);
    }

    /** Whether it stands for several columns, by a star or {@code COLUMNS}. */
    private static boolean isExpanded(JsonNode node) {
        return node.path("class").asText().equals("STAR")
                || (!node.has("cte_map") && node.valueStream().anyMatch(Syntax::isExpanded));
    }

    ObjectNode expression(String sql) {
        return firstSelected(parse(SELECT + sql)).deepCopy();
    }

    /** Replaces a query of one column by one that has that as the template's {@code operand}. */
    UnaryOperator<JsonNode> selecting(String template) {
        JsonNode select =
                parse(SELECT + template + " FROM (SELECT 1) t(operand)").at("/statements/0");
        return query -> new Edits()
                .put(select.at("/node/from_table/subquery"), one -> query)
                .applyTo(select);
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

    /** A query's node, which shares these parts. Without a value it selects all columns. */
    ObjectNode select(@Nullable JsonNode value, JsonNode from, List<JsonNode> terms) {
        ObjectNode select = parse("FROM t").at("/statements/0/node").deepCopy();
        if (value != null) {
            select.putArray("select_list").add(value);
        }
        if (!terms.isEmpty()) {
            select.set("where_clause", conjunction(terms));
        }
        return select.set("from_table", from);
    }

    /** A query's node as a table of a {@code FROM} clause. */
    ObjectNode subquery(JsonNode query) {
        ObjectNode table = table("(SELECT 1)").deepCopy();
        table.withObject("/subquery").set("node", query);
        return table;
    }

    JsonNode conjunction(List<JsonNode> terms) {
        ObjectNode all = expression("a AND b");
        all.putArray("children").addAll(terms);
        return terms.size() == 1 ? terms.get(0) : all;
    }

    JsonNode column(String name) {
        return expression(Sql.name(name));
    }

    String spellQuery(JsonNode query) {
        JsonNode statement = parse("FROM t").deepCopy();
        statement.withObject("/statements/0").set("node", query);
        return Introspection.unparse(engine, statement);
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
