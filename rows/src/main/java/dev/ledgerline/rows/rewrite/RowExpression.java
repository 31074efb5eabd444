package dev.ledgerline.rows.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.ExactLiterals;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * A user's SQL that is known to be one expression, with the same value in every attempt at a task.
 *
 * @param sql in parentheses, unless it is one word
 */
record RowExpression(String sql, JsonNode tree) {
    /** @param role begins a refusal, as in "The condition" */
    static RowExpression of(Engine engine, String text, String role) {
        if (isTruthValue(text)) {
            return new RowExpression(text, MissingNode.getInstance());
        }
        // The line breaks end a comment. Text that parses both bare and in parentheses is one expression.
        String sql = "(\n" + text + "\n)";
        Introspection.parse(engine, "SELECT 1 WHERE " + text);
        JsonNode tree = Introspection.parse(engine, "SELECT 1 WHERE " + sql);
        List<String> parts = tree.findValuesAsText("class");
        if (parts.contains("SUBQUERY") || parts.contains("WINDOW")) {
            throw LedgerlineException.badRequest(
                    role + " cannot hold a subquery or a window, because each task sees only its own files. "
                            + "Query the values first, and list them with IN or merge them.");
        }
        UsableFunctions.require(engine, tree.findValuesAsText("function_name"), role);
        return new RowExpression(sql, tree);
    }

    /** As a merge's unused clauses are. It needs no check. */
    private static boolean isTruthValue(String sql) {
        return sql.equals(MergeClauses.ALWAYS) || sql.equals(MergeClauses.NEVER);
    }

    boolean isTruthValue() {
        return isTruthValue(sql);
    }

    /** The same with {@link ExactLiterals}, given a {@code FROM} clause that has its columns. */
    RowExpression exact(Engine engine, String from) {
        return isTruthValue() ? this : new RowExpression(ExactLiterals.ofExpression(engine, from, sql), tree);
    }

    /** Makes {@code now()} and its like mean this instant, whenever a task runs. */
    static void stopClock(Engine engine, Instant now) {
        StringJoiner macros = new StringJoiner("; ");
        Map.of(
                        "now", "",
                        "get_current_timestamp", "",
                        "transaction_timestamp", "",
                        "current_localtimestamp", "::TIMESTAMP",
                        "current_date", "::DATE",
                        "today", "::DATE",
                        "get_current_time", "::TIMETZ",
                        "current_localtime", "::TIMESTAMP::TIME")
                .forEach((function, cast) -> macros.add("CREATE OR REPLACE TEMP MACRO %s() AS %s::TIMESTAMPTZ%s"
                        .formatted(Sql.name(function), Sql.text(now.toString()), cast)));
        engine.execute(macros.toString());
    }

    /** Whether it takes columns by a pattern, as {@code COLUMNS(*)} does. */
    boolean hasPattern() {
        return tree.findValuesAsText("class").contains("STAR");
    }

    /** The dotted names that it uses, each in its parts. */
    List<List<String>> names() {
        List<List<String>> names = new ArrayList<>();
        for (JsonNode name : tree.findValues("column_names")) {
            names.add(name.valueStream().map(JsonNode::asText).toList());
        }
        return names;
    }

    /** Refuses patterns, and these tables' rows as a whole, which would show the columns that number the rows. */
    void requireSingleColumns(String role, List<String> tables, List<Field> columns) {
        boolean takesRow = tables.stream()
                .filter(table ->
                        columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(table)))
                .anyMatch(this::usesBare);
        if (takesRow || hasPattern()) {
            throw LedgerlineException.badRequest(
                    role + " must name each column that it uses, not a whole row or a pattern.");
        }
    }

    /** Whether it may use a column or field of this name. */
    boolean mentions(String name) {
        return mentions(tree, name);
    }

    private static boolean mentions(JsonNode node, String name) {
        return name.equalsIgnoreCase(node.textValue()) || node.valueStream().anyMatch(part -> mentions(part, name));
    }

    /** Whether it uses this name without a prefix, as in {@code name}, {@code name.field} or {@code name.field.f()}. */
    boolean startsNameWith(String name) {
        return usesBare(name)
                || names().stream().anyMatch(parts -> name.equalsIgnoreCase(parts.get(0)))
                || tree.findValuesAsText("catalog").stream().anyMatch(name::equalsIgnoreCase);
    }

    /** DuckDB parses {@code name.f()} as a function of the schema {@code name}. */
    boolean usesBare(String name) {
        return names().stream().anyMatch(parts -> parts.size() == 1 && name.equalsIgnoreCase(parts.get(0)))
                || tree.findValuesAsText("schema").stream().anyMatch(name::equalsIgnoreCase);
    }
}
