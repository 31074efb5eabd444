package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a query names. Each becomes a view of the same name, so DuckDB's own scoping decides what a name
 * means. Only a table with an {@code AT} clause, or with unquoted dots in its name, gets another name, and only for that, {@link CatalogViews} or {@link LocalParquet} is the SQL rewritten.
 *
 * @param views by name
 */
record TableReferences(String sql, Map<String, Reference> views) {
    record Reference(String table, At at) {}

    /** @param at applies to the tables that have no {@code AT} clause */
    static TableReferences of(Engine engine, String sql, At at, LedgerlineClient client) {
        JsonNode tree = Introspection.parse(engine, sql);
        Set<String> localNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<ObjectNode> references = new ArrayList<>();
        collect(tree, references, localNames);
        Map<String, Reference> views = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Map<String, List<String>> similar = new HashMap<>();
        Function<String, List<String>> tables = name -> similar.computeIfAbsent(name, client::tablesNamed);
        boolean rewritten = false;
        Syntax syntax = new Syntax(engine);
        CatalogViews catalog = new CatalogViews(engine, client, at);
        for (ObjectNode node : references) {
            if (!node.path("type").asText().equals("BASE_TABLE")) {
                rewritten |= readFromCatalog(catalog, syntax, node) || LocalParquet.amendCall(syntax, node);
                continue;
            }
            String name = node.path("table_name").asText();
            List<String> path = new ArrayList<>();
            node.at("/qualified_name/path").forEach(part -> path.add(part.asText()));
            String joined = String.join(".", path);
            String dotted = path.size() > 1 ? findDotted(path, tables) : null;
            String table = dotted != null || !isOwn(path) ? dotted : find(name, tables);
            if (table == null) {
                String whole = path.size() > 1 ? joined : name;
                requireOtherMeaning(whole, node, localNames, client);
                rewritten |= !localNames.contains(whole)
                        && (readFromCatalog(catalog, syntax, node) || LocalParquet.amendName(syntax, node, whole));
            } else if (dotted != null || node.hasNonNull("at_clause")) {
                String view = engine.newName();
                views.put(
                        view,
                        new Reference(
                                table, node.hasNonNull("at_clause") ? evaluate(engine, node.path("at_clause")) : at));
                redirect(node, view);
                rewritten = true;
            } else if (!views.computeIfAbsent(name, view -> new Reference(table, at))
                    .table()
                    .equals(table)) {
                throw LedgerlineException.badRequest("One query cannot read two tables whose names differ only in "
                        + "letter case, as '" + name + "' does.");
            }
        }
        return new TableReferences(rewritten ? Introspection.unparse(engine, tree) : sql, views);
    }

    /** Changes a node that asks what tables there are. Returns whether it did. */
    private static boolean readFromCatalog(CatalogViews catalog, Syntax syntax, ObjectNode node) {
        Optional<String> table = catalog.tableFor(node);
        if (table.isPresent() && node.has("show_type")) {
            node.removeAll().setAll(syntax.table(table.get()).<ObjectNode>deepCopy());
        } else {
            table.ifPresent(name -> redirect(node, name));
        }
        return table.isPresent();
    }

    /** Whether a name has no schema, or the one in which the views are made. */
    private static boolean isOwn(List<String> path) {
        return path.size() < 2
                || String.join(".", path.subList(0, path.size() - 1)).matches("(?i)main|memory|memory\\.main");
    }

    private static void collect(JsonNode node, List<ObjectNode> references, Set<String> localNames) {
        if (node instanceof ObjectNode object
                && node.path("type").asText().matches("BASE_TABLE|TABLE_FUNCTION|SHOW_REF")) {
            references.add(object);
        }
        node.path("cte_map")
                .path("map")
                .forEach(cte -> localNames.add(cte.path("key").asText()));
        node.forEach(child -> collect(child, references, localNames));
    }

    private static @Nullable String findDotted(List<String> path, Function<String, List<String>> tablesNamed) {
        List<String> levels = new ArrayList<>(path.subList(0, path.size() - 1));
        if (levels.get(0).equalsIgnoreCase(Namespaces.DEFAULT)) {
            levels.set(0, Namespaces.DEFAULT);
        }
        String meant = find(
                Namespaces.resolve(levels, path.get(path.size() - 1), name -> find(name, tablesNamed) != null),
                tablesNamed);
        return meant != null ? meant : find(String.join(".", path), tablesNamed);
    }

    private static @Nullable String find(String name, Function<String, List<String>> tablesNamed) {
        List<String> similar = tablesNamed.apply(name);
        return similar.size() == 1 ? similar.get(0) : similar.contains(name) ? name : null;
    }

    /** A name that is no table's can still be a {@code WITH} query, a local file or one of DuckDB's own tables. */
    private static void requireOtherMeaning(
            String name, JsonNode node, Set<String> localNames, LedgerlineClient client) {
        if (!localNames.contains(name) && (!name.contains(".") || node.hasNonNull("at_clause"))) {
            throw LedgerlineException.notFound("There is no table '" + name + "'." + someTables(client));
        }
    }

    /** Only a hint, so another table's fault does not take the error's place. */
    private static String someTables(LedgerlineClient client) {
        try {
            List<String> some = client.tables().stream().limit(20).toList();
            return some.isEmpty() ? "" : " Tables include " + String.join(", ", some) + ".";
        } catch (LedgerlineException unlisted) {
            return "";
        }
    }

    private static void redirect(ObjectNode node, String view) {
        if (node.path("alias").asText().isEmpty()) {
            node.put("alias", node.path("table_name").asText());
        }
        node.putNull("at_clause").put("catalog_name", "").put("schema_name", "").put("table_name", view);
        node.putObject("qualified_name").putArray("path").add(view);
    }

    private static At evaluate(Engine engine, JsonNode clause) {
        JsonNode select = Introspection.parse(engine, "SELECT 1");
        ((ObjectNode) select.at("/statements/0/node")).putArray("select_list").add(clause.path("expr"));
        String value = "coalesce((%s), error('An AT clause needs a value, not null.'))"
                .formatted(ExactLiterals.ofQuery(engine, Introspection.unparse(engine, select)));
        if (clause.path("unit").asText().equalsIgnoreCase("VERSION")) {
            return At.version(engine.number("SELECT " + value + "::BIGINT"));
        }
        long micros = engine.number("SELECT epoch_us(" + value + "::TIMESTAMPTZ)");
        return At.timestamp(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }
}
