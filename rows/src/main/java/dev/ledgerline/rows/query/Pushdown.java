package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each table in a query, a condition that every row which matters to the result satisfies.
 *
 * <p>Whether a filter may move through a join, subquery, window or aggregate is for DuckDB's optimiser to say. The
 * query is planned over empty stand-ins, each behind a {@code LIMIT} that no filter may pass, and whatever comes to
 * rest on that limit is translated. By then constants are folded, and casts and collations are explicit calls.
 */
public final class Pushdown {
    /** The condition of a table whose every file is needed. */
    public static final String ALL = "TRUE";

    static final String NONE = "FALSE";

    /** Passes that move filters and keep columns in place. Others would conclude things from the empty stand-ins. */
    private static final String PASSES = "'expression_rewriter', 'filter_pullup', 'filter_pushdown', 'deliminator',"
            + " 'cte_filter_pusher', 'cte_inlining', 'outer_join_simplification', 'empty_result_pullup'";

    private static final Set<String> NEED_ALL_ROWS =
            Set.of("LOGICAL_AGGREGATE_AND_GROUP_BY", "LOGICAL_ORDER_BY", "LOGICAL_DISTINCT", "LOGICAL_WINDOW");

    private final Map<String, StandIn> standIns = new HashMap<>();

    private record StandIn(String view, TableDefinition table, List<Scan> scans) {}

    /**
     * One scan of a table in the plan.
     *
     * @param filters those that came to rest on it
     * @param consumer the step that takes the rows which pass them
     */
    record Scan(JsonNode filters, JsonNode consumer, boolean mayStopEarly) {}

    private Pushdown() {}

    /** The condition of each view, by name. The views must not exist yet. */
    public static Map<String, String> conditions(Engine engine, String sql, Map<String, TableDefinition> views) {
        Map<String, String> conditions = new HashMap<>();
        uses(engine, sql, views).forEach((view, use) -> conditions.put(view, use.condition()));
        return conditions;
    }

    static Map<String, TableUse> uses(Engine engine, String sql, Map<String, TableDefinition> views) {
        Pushdown pushdown = new Pushdown();
        views.forEach((view, table) -> pushdown.createStandIn(engine, view, table));
        String others =
                engine.text("SELECT string_agg(name, ',') FROM duckdb_optimizers() WHERE name NOT IN (" + PASSES + ")");
        engine.execute("SET disabled_optimizers = " + Sql.text(others));
        Optional<JsonNode> plan = Introspection.plan(engine, sql);
        engine.execute("SET disabled_optimizers = ''");
        plan.ifPresent(root -> pushdown.visit(root, MissingNode.getInstance(), false));
        Map<String, TableUse> uses = new HashMap<>();
        for (StandIn standIn : pushdown.standIns.values()) {
            uses.put(standIn.view(), plan.isPresent() ? useOf(standIn) : TableUse.UNKNOWN);
            engine.execute("DROP VIEW " + Sql.name(standIn.view()));
        }
        return uses;
    }

    private static TableUse useOf(StandIn standIn) {
        return new TableUse(
                acceptedOrAll(condition(standIn, Constants::literal), standIn.table()),
                condition(standIn, Constants::typedLiteral),
                standIn.scans().size() == 1,
                standIn.scans().stream().allMatch(Scan::mayStopEarly),
                Aggregates.of(standIn.scans(), standIn.table()));
    }

    private static String condition(StandIn standIn, Function<JsonNode, @Nullable String> literals) {
        ConditionText text = new ConditionText(standIn.table(), literals);
        return ConditionText.any(
                standIn.scans().stream().map(scan -> text.of(scan.filters())).toList());
    }

    private void createStandIn(Engine engine, String view, TableDefinition table) {
        String name = engine.newName();
        engine.execute("CREATE TABLE %1$s (%2$s); CREATE VIEW %3$s AS SELECT * FROM %1$s LIMIT %4$s"
                .formatted(name, Sql.declarations(table.schema()), Sql.name(view), 1L << 61));
        standIns.put(name, new StandIn(view, table, new ArrayList<>()));
    }

    /** Gives every scan of a stand-in a condition. A table with no scan left cannot affect the result. */
    private void visit(JsonNode node, JsonNode parent, boolean mayStopEarly) {
        String type = node.path("type").asText();
        StandIn whole = viewAt(node);
        StandIn filtered = type.equals("LOGICAL_FILTER") ? viewAt(node.at("/children/0")) : null;
        StandIn bare = standIns.get(node.at("/function_data/table").asText());
        JsonNode none = MissingNode.getInstance();
        if (filtered != null) {
            filtered.scans().add(new Scan(node.path("expressions"), parent, mayStopEarly));
        } else if (whole != null) {
            whole.scans().add(new Scan(none, parent, mayStopEarly));
        } else if (bare != null) {
            bare.scans().add(new Scan(none, none, false));
        } else {
            boolean isLimited = type.equals("LOGICAL_LIMIT") || (mayStopEarly && !NEED_ALL_ROWS.contains(type));
            node.forEach(child -> visit(child, node.isArray() ? parent : node, isLimited));
        }
    }

    private @Nullable StandIn viewAt(JsonNode node) {
        return node.path("type").asText().equals("LOGICAL_LIMIT")
                        && node.at("/children/0/type").asText().equals("LOGICAL_PROJECTION")
                ? standIns.get(
                        node.at("/children/0/children/0/function_data/table").asText())
                : null;
    }

    /** A coordinator refuses a condition that is too long, or that names a column which its syntax cannot spell. */
    public static String acceptedOrAll(String condition, TableDefinition table) {
        try {
            Condition.parse(condition, table);
            return condition;
        } catch (LedgerlineException refused) {
            return ALL;
        }
    }
}
