package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.io.Writer;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One {@code SELECT}, bound to fixed versions of its tables. Not thread-safe. */
public final class Query implements AutoCloseable {

    private final LedgerlineClient client;
    private final Engine engine;
    private final String sql;
    private final Map<String, TablePlan> views = new LinkedHashMap<>();
    private final Map<String, TableUse> uses;
    private final List<TableRows> tables = new ArrayList<>();

    /** How many of a table's files were read; the rest of its live files were skipped. */
    public record FilesRead(TablePlan plan, long files) {}

    private Query(LedgerlineClient client, Engine engine, String text, At at) {
        this.client = client;
        this.engine = engine;
        // One transaction, so that now() is the same instant when files are chosen and when rows are.
        engine.execute("BEGIN");
        TableReferences references = TableReferences.of(engine, text, at, client);
        Map<String, TableInfo> infos = new HashMap<>();
        Map<String, TableDefinition> definitions = new HashMap<>();
        references.views().forEach((view, reference) -> {
            TableInfo info = client.table(reference.table()).describe(reference.at());
            infos.put(view, info);
            definitions.put(view, info.definition());
        });
        definitions.forEach((view, table) -> createView(view, FileScan.of(engine, table, List.of())));
        sql = ExactLiterals.ofQuery(engine, references.sql());
        definitions.keySet().forEach(view -> engine.execute("DROP VIEW " + Sql.name(view)));
        uses = Pushdown.uses(engine, sql, definitions);
        references
                .views()
                .forEach((view, reference) -> views.put(
                        view,
                        new TablePlan(
                                reference.table(),
                                Objects.requireNonNull(infos.get(view)),
                                Objects.requireNonNull(uses.get(view)).condition())));
    }

    /**
     * Finds the query's tables and their conditions. The caller closes it.
     *
     * @param at the version of every table that has no {@code AT} clause of its own
     */
    public static Query prepare(LedgerlineClient client, String sql, At at) {
        Engine engine = Engine.open();
        try {
            return new Query(client, engine, sql, at);
        } catch (RuntimeException e) {
            engine.close();
            throw e;
        }
    }

    public List<TablePlan> plans() {
        return List.copyOf(views.values());
    }

    /** Fails as running the query would if it names an unknown column, without planning any files. */
    public void check() {
        views.forEach(
                (view, plan) -> createView(view, FileScan.of(engine, plan.info().definition(), List.of())));
        engine.columnsOf(sql, ResultText.Column::new);
    }

    /** Runs the query and streams its rows to {@code reader}. */
    public List<FilesRead> read(Engine.Use<ResultSet> reader) {
        planFiles();
        return stream(sql, reader);
    }

    /** Runs the query and prints its rows. */
    public List<FilesRead> print(OutputFormat format, Writer out) {
        planFiles();
        ResultText text = new ResultText(engine.columnsOf(sql, ResultText.Column::new), format, out, engine.scratch());
        return stream(text.spell(sql), text::print);
    }

    @Override
    public void close() {
        try (engine) {
            tables.forEach(TableRows::close);
        }
    }

    private List<FilesRead> stream(String select, Engine.Use<ResultSet> reader) {
        try {
            if (!engine.tryStream(select, reader)) {
                requireScansWhole();
                // Again, to learn the cause. The failure has taken the views with it.
                engine.execute("ROLLBACK");
                planFiles();
                throw engine.failureOf(select);
            }
        } finally {
            requireScansWhole();
        }
        return tables.stream().map(TableRows::filesRead).toList();
    }

    private void requireScansWhole() {
        tables.forEach(table -> table.failure().ifPresent(cause -> {
            throw cause;
        }));
    }

    private void planFiles() {
        tables.forEach(TableRows::close);
        tables.clear();
        views.forEach((view, plan) -> {
            TableRows rows = new TableRows(engine, plan.in(client), plan, Objects.requireNonNull(uses.get(view)));
            tables.add(rows);
            createView(view, rows.select());
        });
    }

    private void createView(String view, String select) {
        engine.execute("CREATE OR REPLACE VIEW %s AS %s".formatted(Sql.name(view), select));
    }
}
