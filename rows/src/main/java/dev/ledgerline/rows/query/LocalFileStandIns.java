package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Syntax.Edits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Binds a query that reads local files, whose plan DuckDB cannot write down, over empty tables with their columns. */
final class LocalFileStandIns {
    /** The columns that a file has beside those of {@code *}, with their types. No table can hide a column. */
    private static final Map<String, String> HIDDEN =
            Map.of("filename", "VARCHAR", "file_index", "UBIGINT", "file_row_number", "BIGINT");

    private final Engine engine;
    private final Syntax syntax;
    private final Edits edits = new Edits();
    private final List<String> tables = new ArrayList<>();
    private final Set<String> queryNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    private LocalFileStandIns(Engine engine, JsonNode tree) {
        this.engine = engine;
        syntax = new Syntax(engine);
        noteQueryNames(tree);
        replaceFiles(tree);
    }

    /** Changes nothing but the files, so every filter keeps its meaning. The query may still have no plan. */
    static Edits ofFiles(Engine engine, JsonNode tree) {
        return new LocalFileStandIns(engine, tree).edits;
    }

    /** What gives the query a plan with the same casts. The tables last as long as the engine. */
    static Edits of(Engine engine, JsonNode tree) {
        LocalFileStandIns standIns = new LocalFileStandIns(engine, tree);
        standIns.replaceLongNumbers(tree);
        if (Introspection.boundPlan(engine, Introspection.unparse(engine, standIns.edits.applyTo(tree)))
                .isEmpty()) {
            standIns.replaceHiddenColumns(tree, false);
        }
        return standIns.edits;
    }

    private void noteQueryNames(JsonNode node) {
        node.at("/cte_map/map")
                .forEach(query -> queryNames.add(query.path("key").asText()));
        node.forEach(this::noteQueryNames);
    }

    private void replaceFiles(JsonNode node) {
        String type = node.path("type").asText();
        String name = node.path("table_name").asText();
        if (type.equals("TABLE_FUNCTION")) {
            replaceIfFile(node, node.at("/function/function_name").asText());
        } else if (type.equals("BASE_TABLE") && !queryNames.contains(name)) {
            replaceIfFile(node, usualAlias(name));
        } else {
            node.forEach(this::replaceFiles);
        }
    }

    /** Nor can DuckDB write down so long a number. */
    private void replaceLongNumbers(JsonNode node) {
        if (node.at("/literal/kind").asText().equals("INTEGER")
                && node.at("/literal/text").asText().length() > Numeral.MOST_DIGITS) {
            edits.put(node, syntax.inside("0"));
        } else if (!node.path("type").asText().equals("TABLE_FUNCTION")) {
            node.forEach(this::replaceLongNumbers);
        }
    }

    /** DuckDB takes the first word of the file's name. */
    static String usualAlias(String file) {
        return file.replaceFirst("(?s)(.*/)?\\.*([^.]*).*", "$2");
    }

    private void replaceIfFile(JsonNode node, String usualAlias) {
        String select = syntax.selectFrom(node);
        if (Introspection.bindsWithoutPlan(engine, select)) {
            String table = engine.keep(select + " LIMIT 0");
            String alias = node.path("alias").asText();
            tables.add(table);
            edits.put(node, file -> syntax.table(table + " " + Sql.name(alias.isEmpty() ? usualAlias : alias)));
        }
    }

    private void replaceHiddenColumns(JsonNode node, boolean isSelected) {
        String name = Syntax.columnOf(node).toLowerCase(Locale.ROOT);
        if (HIDDEN.containsKey(name)) {
            // Not a constant, which DuckDB would fold together with the literals beside it.
            edits.put(node, column -> {
                if (isSelected && column.path("alias").asText().isEmpty()) {
                    ((ObjectNode) column).put("alias", name);
                }
                return syntax.inside("txid_current()::" + HIDDEN.get(name)).apply(column);
            });
        }
        for (JsonNode column : node.path("using_columns")) {
            String joined = column.asText().toLowerCase(Locale.ROOT);
            if (HIDDEN.containsKey(joined)) {
                tables.forEach(table -> engine.execute(
                        "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s %s".formatted(table, joined, HIDDEN.get(joined))));
            }
        }
        node.forEachEntry((part, child) -> replaceHiddenColumns(child, part.equals("select_list")));
        if (node.isArray()) {
            node.forEach(element -> replaceHiddenColumns(element, isSelected));
        }
    }
}
