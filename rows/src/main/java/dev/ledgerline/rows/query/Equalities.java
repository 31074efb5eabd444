package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a syntax tree the places where a row counts only if a column equals one of some source's values: equalities
 * in {@code ON} and {@code WHERE}, {@code USING}, and {@code IN (SELECT ...)}. It goes by shapes alone, so a name in a
 * match may turn out not to be the source's.
 */
final class Equalities {
    /** A {@code WITH} query, and through {@code outer} all others that can be named where it can. */
    record Scope(ObjectNode entry, @Nullable Scope outer) {
        ObjectNode definition() {
            return (ObjectNode) entry.path("value");
        }
    }

    /**
     * @param source a table in a {@code FROM} clause, or the subquery of an {@code IN}
     * @param value an expression of the source's columns
     * @param filters terms that hold for each row of the source that counts, if they are of its columns
     * @param wrapped the table that must have a column of the value's name too, for {@code USING}
     * @param restriction given what makes a condition of the column, adds that to the tree and returns how to undo it
     */
    record Match(
            ObjectNode source,
            JsonNode value,
            List<JsonNode> filters,
            @Nullable Scope scope,
            @Nullable ObjectNode wrapped,
            Function<Function<JsonNode, JsonNode>, Runnable> restriction) {}

    private final Syntax syntax;
    private final List<Match> found = new ArrayList<>();

    private Equalities(Syntax syntax) {
        this.syntax = syntax;
    }

    static List<Match> in(JsonNode tree, Syntax syntax) {
        Equalities matches = new Equalities(syntax);
        matches.visit(tree, null);
        return matches.found;
    }

    private void visit(JsonNode node, @Nullable Scope outer) {
        if (node.path("type").asText().matches("RECURSIVE_CTE_NODE|PIVOT|SHOW_REF")) {
            return;
        }
        Scope inner = outer;
        for (JsonNode entry : node.at("/cte_map/map")) {
            visit(entry.path("value"), inner);
            inner = new Scope((ObjectNode) entry, inner);
        }
        Scope scope = inner;
        // An edit in a selected expression would change its column's name.
        node.forEachEntry((part, child) -> {
            if (!part.equals("cte_map") && !part.equals("select_list")) {
                visit(child, scope);
            }
        });
        if (node.isArray()) {
            node.forEach(element -> visit(element, scope));
        } else if (node.path("type").asText().equals("SELECT_NODE")) {
            List<JsonNode> where = termsOf(node.path("where_clause"));
            visitJoin(node.path("from_table"), where, scope);
            addTerms((ObjectNode) node, "where_clause", plainTablesOf(node.path("from_table")), where, scope);
        }
    }

    /** @param later the terms that each row of the join must pass, if it is to count in any way */
    private void visitJoin(JsonNode join, List<JsonNode> later, @Nullable Scope scope) {
        if (!isOrdinaryJoin(join)) {
            return;
        }
        String type = join.path("join_type").asText();
        visitJoin(join.path("left"), keepsLeftRows(join) ? later : List.of(), scope);
        visitJoin(join.path("right"), type.equals("INNER") ? later : List.of(), scope);
        List<JsonNode> filters = new ArrayList<>(termsOf(join.path("condition")));
        if (type.equals("INNER")) {
            filters.addAll(later);
        }
        List<ObjectNode> left = plainTablesOf(join.path("left"));
        List<ObjectNode> right = plainTablesOf(join.path("right"));
        addTerms(
                (ObjectNode) join,
                "condition",
                Stream.concat(right.stream(), left.stream()).toList(),
                filters,
                scope);
        for (JsonNode name : join.path("using_columns")) {
            if (type.matches("INNER|SEMI|RIGHT")) {
                addUsing(name.asText(), right, left, filters, scope);
            }
            if (keepsLeftRows(join)) {
                addUsing(name.asText(), left, right, filters, scope);
            }
        }
    }

    private void addTerms(
            ObjectNode owner, String clause, List<ObjectNode> tables, List<JsonNode> filters, @Nullable Scope scope) {
        BiFunction<JsonNode, Function<JsonNode, JsonNode>, Runnable> restrict = (column, condition) -> {
            JsonNode before = owner.path(clause);
            owner.set(clause, syntax.conjunction(List.of(before, condition.apply(column))));
            return () -> owner.set(clause, before);
        };
        for (JsonNode term : termsOf(owner.path(clause))) {
            JsonNode subject = term.path("child");
            if (term.path("subquery_type").asText().equals("ANY")
                    && term.path("comparison_type").asText().equals("COMPARE_EQUAL")
                    && isColumn(subject)) {
                found.add(new Match(
                        (ObjectNode) term,
                        syntax.expression("#1"),
                        List.of(),
                        scope,
                        null,
                        condition -> restrict.apply(subject, condition)));
            } else if (term.path("type").asText().equals("COMPARE_EQUAL")
                    && isColumn(term.path("left"))
                    && isColumn(term.path("right"))) {
                for (List<String> sides : List.of(List.of("left", "right"), List.of("right", "left"))) {
                    JsonNode column = term.path(sides.get(0));
                    tables.forEach(table -> found.add(new Match(
                            table,
                            term.path(sides.get(1)),
                            filters,
                            scope,
                            null,
                            condition -> restrict.apply(column, condition))));
                }
            }
        }
    }

    /** {@code USING} has no clause to add to, so the other table becomes a subquery of the same name. */
    private void addUsing(
            String name,
            List<ObjectNode> sources,
            List<ObjectNode> others,
            List<JsonNode> filters,
            @Nullable Scope scope) {
        for (ObjectNode source : sources) {
            for (ObjectNode other : others) {
                found.add(new Match(source, syntax.column(name), filters, scope, other, condition -> {
                    ObjectNode before = other.objectNode().setAll(other);
                    String alias = aliasOf(other);
                    ObjectNode rows = syntax.select(null, before, List.of(condition.apply(syntax.column(name))));
                    other.removeAll().setAll(syntax.subquery(rows).put("alias", alias));
                    return () -> other.removeAll().setAll(before);
                }));
            }
        }
    }

    static String aliasOf(JsonNode table) {
        String alias = table.path("alias").asText();
        String name = table.path("table_name").asText();
        return !alias.isEmpty() ? alias : name.contains(".") ? LocalFileStandIns.usualAlias(name) : name;
    }

    /** The tables whose rows a join hands on as they are, never made up of nulls. */
    private static List<ObjectNode> plainTablesOf(JsonNode from) {
        List<ObjectNode> tables = new ArrayList<>();
        if (from.path("type").asText().matches("BASE_TABLE|SUBQUERY|TABLE_FUNCTION") && !from.hasNonNull("sample")) {
            tables.add((ObjectNode) from);
        } else if (isOrdinaryJoin(from) && keepsLeftRows(from)) {
            tables.addAll(plainTablesOf(from.path("left")));
            if (from.path("join_type").asText().equals("INNER")) {
                tables.addAll(plainTablesOf(from.path("right")));
            }
        }
        return tables;
    }

    private static boolean isOrdinaryJoin(JsonNode node) {
        return node.path("type").asText().equals("JOIN")
                && node.path("ref_type").asText().matches("REGULAR|CROSS")
                && node.path("alias").asText().isEmpty()
                && !node.hasNonNull("sample");
    }

    private static boolean keepsLeftRows(JsonNode join) {
        return join.path("join_type").asText().matches("INNER|LEFT|SEMI|ANTI");
    }

    private static boolean isColumn(JsonNode node) {
        return node.path("class").asText().equals("COLUMN_REF")
                || (node.path("class").asText().equals("CAST") && isColumn(node.path("child")));
    }

    private static List<JsonNode> termsOf(JsonNode condition) {
        if (condition.path("type").asText().equals("CONJUNCTION_AND")) {
            return condition
                    .path("children")
                    .valueStream()
                    .flatMap(child -> termsOf(child).stream())
                    .toList();
        }
        return condition.isObject() ? List.of(condition) : List.of();
    }
}
