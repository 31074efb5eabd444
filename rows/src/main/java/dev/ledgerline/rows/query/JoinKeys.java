package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Equalities.Match;
import dev.ledgerline.rows.query.Equalities.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the small side of a join first, and states its values beside the join as {@code column IN (...)}. That term
 * changes no result, and {@link Pushdown} takes it as far as it takes a user's. A subquery that is read early is
 * replaced by its rows, since it might give others the next time.
 */
final class JoinKeys {
    private static final int MOST_VALUES = 10_000;
    private static final int MOST_ROWS = 100_000;
    private static final int MOST_MATCHES = 200;

    /** The types whose text stands for just one value. */
    private static final Pattern EXACT = Pattern.compile(
            "U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|VARCHAR|BLOB|DATE|TIMESTAMP( WITH TIME ZONE)?|DECIMAL\\(.*\\)");

    /** A list of literals would not compare as a column with a collation does. */
    private static final Pattern COLLATION = Pattern.compile("(?i)\\bcollate\\b");

    /** By itself, a subquery would take these for functions where it means an outer query's columns. */
    private static final Pattern BARE_FUNCTION =
            Pattern.compile("(?i)(session_|current_)?user|current_(role|catalog|schema)");

    private final Engine engine;
    private final Syntax syntax;
    private final Tables tables;
    private final JsonNode tree;
    private final Set<JsonNode> pinned = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<String, Set<String>> columnsByQuery = new HashMap<>();
    private boolean isChanged;

    /** A query's tables, by the names of their views. */
    interface Tables {
        Map<String, TableDefinition> definitions();

        /** Empty if the query has no plan. */
        Map<String, String> conditions(String sql);

        /** Counts only up to some thousands. */
        long countFiles(String view, String condition);

        /** Runs a query, and returns the name of a table with its rows. */
        String keep(String select);
    }

    private JoinKeys(Engine engine, Tables tables, String sql) {
        this.engine = engine;
        this.syntax = new Syntax(engine);
        this.tables = tables;
        this.tree = Introspection.parse(engine, sql);
    }

    /** A query with the same result. */
    static String stated(Engine engine, Tables tables, String sql) {
        if (tables.definitions().values().stream()
                        .flatMap(JoinKeys::selectiveColumns)
                        .findAny()
                        .isEmpty()
                || COLLATION.matcher(sql).find()) {
            return sql;
        }
        JoinKeys keys = new JoinKeys(engine, tables, sql);
        Equalities.in(keys.tree, keys.syntax).stream().limit(MOST_MATCHES).forEach(keys::state);
        return keys.isChanged ? keys.sql() : sql;
    }

    private void state(Match match) {
        boolean isIn = match.source().has("subquery_type");
        Predicate<JsonNode> isOfSource = isIn ? value -> true : isOf(match.source(), match.scope());
        if (!isOfSource.test(match.value())
                || (match.wrapped() != null
                        && !isOf(match.wrapped(), match.scope()).test(match.value()))
                || !binds(valuesOf(match, List.of()))) {
            return;
        }
        String type =
                engine.columnsOf(valuesOf(match, List.of()), (name, its) -> its).get(0);
        List<JsonNode> filters = match.filters().stream()
                .filter(term -> term.findValue("cte_map") == null && !Syntax.mayBeRandom(term))
                .filter(isOfSource)
                .toList();
        if (!EXACT.matcher(type).matches() || !pays(match, valuesOf(match, filters)) || !makeSteady(match)) {
            return;
        }
        few(valuesOf(match, filters))
                .map(rows -> engine.list(
                        "SELECT DISTINCT #1::VARCHAR FROM %s WHERE #1 IS NOT NULL ORDER BY 1".formatted(rows),
                        row -> row.getString(1)))
                .filter(values ->
                        values.size() <= MOST_VALUES && values.stream().noneMatch(text -> text.contains("\0")))
                .ifPresent(values -> {
                    String list = Sql.list(values, text -> Sql.text(text) + "::" + type);
                    Runnable undo = match.restriction()
                            .apply(syntax.inside(values.isEmpty() ? "false" : "operand IN (" + list + ")"));
                    if (binds(sql())) {
                        isChanged = true;
                    } else {
                        undo.run();
                    }
                });
    }

    /** Tests whether an expression names no column but the table's. */
    private Predicate<JsonNode> isOf(JsonNode table, @Nullable Scope scope) {
        Set<String> columns =
                columnsByQuery.computeIfAbsent(inScope(syntax.select(null, table, List.of()), scope), all -> {
                    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
                    names.addAll(binds(all) ? engine.columnsOf(all, (name, type) -> name) : List.of());
                    return names;
                });
        return expression -> Syntax.nodesOf(expression).allMatch(node -> {
            JsonNode names = node.path("column_names");
            boolean isQualified = names.size() > 1 && names.get(0).asText().equalsIgnoreCase(Equalities.aliasOf(table));
            return node.has("column_names")
                    ? (names.size() == 1 || isQualified)
                            && columns.contains(names.get(isQualified ? 1 : 0).asText())
                    : !node.path("class").asText().matches("STAR|POSITIONAL_REFERENCE");
        });
    }

    /** Whether a term of the column reaches a selective one, of a table with more files than the values take. */
    private boolean pays(Match match, String values) {
        Runnable undo = match.restriction().apply(syntax.inside("operand IS NOT NULL"));
        Map<String, String> probed = tables.conditions(sql());
        undo.run();
        List<String> reached = tables.definitions().entrySet().stream()
                .filter(view -> selectiveColumns(view.getValue())
                        .anyMatch(column ->
                                probed.getOrDefault(view.getKey(), "").contains(Sql.name(column) + " IS NOT NULL")))
                .map(Map.Entry::getKey)
                .toList();
        Map<String, String> ofValues = reached.isEmpty() ? Map.of() : tables.conditions(values);
        if (ofValues.isEmpty()) {
            return false;
        }
        long cost = ofValues.entrySet().stream()
                .mapToLong(view -> tables.countFiles(view.getKey(), view.getValue()))
                .sum();
        return reached.stream().anyMatch(view -> tables.countFiles(view, probed.getOrDefault(view, "")) > cost);
    }

    private static Stream<String> selectiveColumns(TableDefinition table) {
        return Stream.of(
                        table.keyColumns(),
                        table.partitionBy(),
                        table.upkeep().clusterBy().stream().map(Field::name).toList())
                .flatMap(List::stream);
    }

    /** Sees to it that the source gives the same rows when the query runs. False if it cannot. */
    private boolean makeSteady(Match match) {
        ObjectNode source = match.source();
        if (source.has("subquery")) {
            return pin((ObjectNode) source.path("subquery"), "node", match.scope());
        }
        Scope named = find(source, match.scope());
        return named != null ? pin(named) : source.findValue("cte_map") == null && !Syntax.mayBeRandom(source);
    }

    private boolean pin(Scope named) {
        return pin(named.definition(), "query_node", named.outer());
    }

    /** Replaces a query by its rows, if they are few. */
    private boolean pin(ObjectNode owner, String part, @Nullable Scope scope) {
        if (pinned.contains(owner)) {
            return true;
        }
        String select = inScope(owner.path(part), scope);
        boolean mayBeCorrelated = Syntax.nodesOf(owner.path(part))
                .anyMatch(node -> node.path("column_names").size() == 1
                        && BARE_FUNCTION.matcher(Syntax.columnOf(node)).matches());
        Optional<String> rows = !mayBeCorrelated && binds(select) && pinSharedIn(owner.path(part), scope)
                ? few(inScope(owner.path(part), scope))
                : Optional.empty();
        rows.ifPresent(table -> {
            owner.set(part, syntax.select(null, syntax.table(table), List.of()));
            pinned.add(owner);
            isChanged = true;
        });
        return rows.isPresent();
    }

    /** All who name a {@code WITH} query must see the same rows of it. */
    private boolean pinSharedIn(JsonNode query, @Nullable Scope scope) {
        return Syntax.nodesOf(query).allMatch(node -> {
            Scope named = find(node, scope);
            if (named == null) {
                return true;
            }
            boolean isShared =
                    Syntax.nodesOf(tree).filter(other -> names(other, named)).count() > 1;
            return isShared ? pin(named) : pinSharedIn(named.definition(), named.outer());
        });
    }

    private static @Nullable Scope find(JsonNode table, @Nullable Scope scope) {
        return scope == null || names(table, scope) ? scope : find(table, scope.outer());
    }

    private static boolean names(JsonNode table, Scope query) {
        return table.path("type").asText().equals("BASE_TABLE")
                && table.at("/qualified_name/path").size() == 1
                && table.path("table_name")
                        .asText()
                        .equalsIgnoreCase(query.entry().path("key").asText());
    }

    private Optional<String> few(String select) {
        String rows = tables.keep("FROM (%s) LIMIT %s".formatted(select, MOST_ROWS + 1));
        return engine.number("SELECT count(*) FROM " + rows) <= MOST_ROWS ? Optional.of(rows) : Optional.empty();
    }

    private String valuesOf(Match match, List<JsonNode> filters) {
        ObjectNode source = match.source();
        JsonNode from = source.has("subquery_type") ? syntax.subquery(source.at("/subquery/node")) : source;
        return inScope(syntax.select(match.value(), from, filters), match.scope());
    }

    private String inScope(JsonNode query, @Nullable Scope scope) {
        List<JsonNode> entries = new ArrayList<>();
        for (Scope each = scope; each != null; each = each.outer()) {
            entries.add(each.entry());
        }
        JsonNode whole = query;
        for (JsonNode entry : entries) {
            ObjectNode around = syntax.select(null, syntax.subquery(whole), List.of());
            around.withArray("/cte_map/map").add(entry);
            whole = around;
        }
        return syntax.spellQuery(whole);
    }

    private boolean binds(String select) {
        return Introspection.binds(engine, select);
    }

    private String sql() {
        return Introspection.unparse(engine, tree);
    }
}
