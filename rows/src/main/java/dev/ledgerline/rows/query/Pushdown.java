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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each table in a query, a condition that every row which matters to the result satisfies.
 *
 * <p>Whether a filter may move through a join, subquery, window or aggregate is for DuckDB's optimiser to say. The
 * query is planned over empty stand-ins, each behind a {@code LIMIT} that no filter may pass, and whatever comes to
 * rest on that limit is translated. By then constants are folded, and casts and collations are explicit calls.
 */
public final class Pushdown implements AutoCloseable {
    /** The condition of a table whose every file is needed. */
    public static final String ALL = "TRUE";

    static final String NONE = "FALSE";

    /** Passes that move filters and keep columns in place. Others would conclude things from the empty stand-ins. */
    private static final String PASSES = "'expression_rewriter', 'filter_pullup', 'filter_pushdown', 'deliminator',"
            + " 'cte_filter_pusher', 'cte_inlining', 'outer_join_simplification', 'empty_result_pullup'";

    private static final Set<String> NEED_ALL_ROWS =
            Set.of("LOGICAL_AGGREGATE_AND_GROUP_BY", "LOGICAL_ORDER_BY", "LOGICAL_DISTINCT", "LOGICAL_WINDOW");

    private final Engine engine;
    private final Map<String, StandIn> standIns = new HashMap<>();

    private record StandIn(String view, TableDefinition table, List<Scan> scans) {}

    /**
     * One scan of a table in the plan.
     *
     * @param filters those that came to rest on it
     * @param consumer the step that takes the rows which pass them
     */
    record Scan(JsonNode filters, JsonNode consumer, boolean mayStopEarly) {}

    /** The views' names must be free. They are taken until {@link #close}. */
    Pushdown(Engine engine, Map<String, TableDefinition> views) {
        this.engine = engine;
        views.forEach((view, table) -> standIns.put(
                engine.create(Sql.declarations(table.schema())), new StandIn(view, table, new ArrayList<>())));
        restoreViews();
    }

    /** The condition of each view, by name. The views must not exist yet. */
    public static Map<String, String> conditions(Engine engine, String sql, Map<String, TableDefinition> views) {
        try (Pushdown pushdown = new Pushdown(engine, views)) {
            Map<String, String> conditions = pushdown.conditions(sql);
            views.keySet().forEach(view -> conditions.putIfAbsent(view, ALL));
            return conditions;
        }
    }

    /** After others have put views of their own in the stand-ins' place. */
    void restoreViews() {
        standIns.forEach((table, standIn) -> engine.execute("CREATE OR REPLACE VIEW %s AS SELECT * FROM %s LIMIT %s"
                .formatted(Sql.name(standIn.view()), table, 1L << 61)));
    }

    /** Empty if the query has no plan. */
    Map<String, String> conditions(String sql) {
        Map<String, String> conditions = new HashMap<>();
        if (findScans(sql).isPresent()) {
            standIns.values().forEach(standIn -> conditions.put(standIn.view(), conditionOf(standIn)));
        }
        return conditions;
    }

    Map<String, TableUse> uses(String sql) {
        Optional<String> planned = findScans(sql);
        Optional<JsonNode> narrowed = planned.flatMap(same -> plan(same, PASSES + ", 'unused_columns'"));
        Map<String, TableUse> uses = new HashMap<>();
        standIns.forEach((name, standIn) -> uses.put(
                standIn.view(),
                planned.isEmpty()
                        ? TableUse.unknown(standIn.table())
                        : useOf(
                                standIn,
                                narrowed.map(plan -> columnsOf(plan, name, standIn.table()))
                                        .orElseGet(() -> TableUse.allColumnsOf(standIn.table())))));
        return uses;
    }

    @Override
    public void close() {
        standIns.values().forEach(standIn -> engine.execute("DROP VIEW " + Sql.name(standIn.view())));
    }

    /** Returns the query that had a plan, which may have stand-ins for local files too. */
    private Optional<String> findScans(String sql) {
        standIns.values().forEach(standIn -> standIn.scans().clear());
        String planned = sql;
        Optional<JsonNode> plan = plan(planned, PASSES);
        if (plan.isEmpty() && !standIns.isEmpty() && Introspection.bindsWithoutPlan(engine, sql)) {
            JsonNode tree = Introspection.parse(engine, sql);
            planned = Introspection.unparse(
                    engine, LocalFileStandIns.ofFiles(engine, tree).applyTo(tree));
            plan = plan(planned, PASSES);
        }
        plan.ifPresent(root -> visit(root, MissingNode.getInstance(), false));
        return plan.isPresent() ? Optional.of(planned) : Optional.empty();
    }

    private Optional<JsonNode> plan(String sql, String passes) {
        String others =
                engine.text("SELECT string_agg(name, ',') FROM duckdb_optimizers() WHERE name NOT IN (" + passes + ")");
        engine.execute("SET disabled_optimizers = " + Sql.text(others));
        try {
            return Introspection.plan(engine, sql);
        } finally {
            engine.execute("SET disabled_optimizers = ''");
        }
    }

    /** A scan that needs no column names one that the table lacks. */
    private static Set<String> columnsOf(JsonNode plan, String standIn, TableDefinition table) {
        return Syntax.nodesOf(plan)
                .filter(node -> node.at("/function_data/table").asText().equals(standIn))
                .flatMap(scan -> scan.required("column_indexes").valueStream())
                .map(column -> column.required("index"))
                .filter(JsonNode::canConvertToInt)
                .map(index -> table.schema().get(index.asInt()).name())
                .collect(Collectors.toSet());
    }

    private static TableUse useOf(StandIn standIn, Set<String> columns) {
        ConditionText text = new ConditionText(standIn.table(), Constants::literal);
        return new TableUse(
                acceptedOrAll(condition(standIn, text), standIn.table()),
                condition(standIn, new ConditionText(standIn.table(), Constants::typedLiteral)),
                text.droppedTerms(),
                columns,
                standIn.scans().size() == 1,
                standIn.scans().stream().allMatch(Scan::mayStopEarly),
                Aggregates.of(standIn.scans(), standIn.table()));
    }

    private static String conditionOf(StandIn standIn) {
        return acceptedOrAll(
                condition(standIn, new ConditionText(standIn.table(), Constants::literal)), standIn.table());
    }

    private static String condition(StandIn standIn, ConditionText text) {
        return ConditionText.any(
                standIn.scans().stream().map(scan -> text.of(scan.filters())).toList());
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
