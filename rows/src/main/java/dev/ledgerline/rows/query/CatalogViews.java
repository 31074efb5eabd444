package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Answers {@code SHOW TABLES} and {@code information_schema}. DuckDB's own catalog has only what one query names. */
final class CatalogViews {
    private static final Pattern OTHER_LISTS = Pattern.compile(
            "pg_catalog\\.pg_(tables|views|class|attribute)|(main\\.)?(duckdb_(tables|views|columns)|sqlite_(master|schema))");

    private final Engine engine;
    private final LedgerlineClient client;
    private final At at;

    CatalogViews(Engine engine, LedgerlineClient client, At at) {
        this.engine = engine;
        this.client = client;
        this.at = at;
    }

    /** The engine's table that stands for a node of a {@code FROM} clause, if that asks what tables there are. */
    Optional<String> tableFor(JsonNode node) {
        String name = nameOf(node);
        if (OTHER_LISTS.matcher(name).matches()) {
            throw LedgerlineException.badRequest(
                    name
                            + " knows nothing of the tables. Use SHOW TABLES, information_schema.tables or information_schema.columns.");
        }
        return switch (name) {
            case "SHOW_SPECIAL \"tables\"", "SHOW_FROM main", "SHOW_FROM memory" ->
                Optional.of(engine.keep("SELECT table_name AS name FROM " + tables() + " ORDER BY 1"));
            case "SHOW_SPECIAL __show_tables_expanded" -> Optional.of(engine.keep("""
                        SELECT 'memory' AS database, 'main' AS schema, table_name AS name,
                          list(column_name ORDER BY ordinal_position) AS column_names,
                          list(data_type ORDER BY ordinal_position) AS column_types, false AS temporary
                        FROM %s GROUP BY table_name ORDER BY table_name
                        """.formatted(columns())));
            case "information_schema.tables" ->
                Optional.of(shapedLike(name, "SELECT *, 'BASE TABLE' AS table_type FROM " + tables()));
            case "information_schema.columns" -> Optional.of(shapedLike(name, "FROM " + columns()));
            default ->
                node.path("show_type").asText().equals("SHOW_FROM") ? Optional.of(inNamespace(node)) : Optional.empty();
        };
    }

    private String inNamespace(JsonNode show) {
        String catalog = show.path("catalog_name").asText();
        String namespace = (catalog.isEmpty() ? "" : catalog + ".")
                + show.path("schema_name").asText();
        return engine.fill("name VARCHAR", rows -> {
            for (String table : client.tables(namespace)) {
                rows.beginRow().append(table).endRow();
            }
        });
    }

    private static String nameOf(JsonNode node) {
        String schema = node.path("schema_name").asText();
        String name = node.has("function")
                ? node.at("/function/function_name").asText()
                : node.path("table_name").asText();
        if (node.has("show_type")) {
            return node.path("show_type").asText() + " " + (schema + name).toLowerCase(Locale.ROOT);
        }
        return (schema.isEmpty() ? name : schema + "." + name).toLowerCase(Locale.ROOT);
    }

    /** With all columns of DuckDB's view. Those that the rows lack are null. */
    private String shapedLike(String view, String rows) {
        String table = engine.keep("FROM " + view + " LIMIT 0");
        engine.execute("INSERT INTO %s BY NAME SELECT 'memory' AS table_catalog, 'main' AS table_schema, * FROM (%s)"
                .formatted(table, rows));
        return table;
    }

    private String tables() {
        return engine.fill("table_name VARCHAR", rows -> {
            for (String table : client.tables()) {
                rows.beginRow().append(table).endRow();
            }
        });
    }

    private String columns() {
        String declarations =
                "table_name VARCHAR, column_name VARCHAR, ordinal_position INTEGER, is_nullable VARCHAR, data_type VARCHAR, COLUMN_COMMENT VARCHAR";
        return engine.fill(declarations, rows -> {
            for (String table : client.tables()) {
                int position = 0;
                for (Field column : schemaOf(table)) {
                    rows.beginRow()
                            .append(table)
                            .append(column.name())
                            .append(++position)
                            .append(column.nullable() ? "YES" : "NO")
                            .append(Sql.type(column.type()))
                            .append(Comments.of(column))
                            .endRow();
                }
            }
        });
    }

    /** A table that was dropped since the listing has no columns. */
    private List<Field> schemaOf(String table) {
        try {
            return client.table(table).describe(at).schema();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.NOT_FOUND
                    && client.tablesNamed(table).stream().noneMatch(table::equals)) {
                return List.of();
            }
            throw e;
        }
    }
}
