package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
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
    /** The most files of one table that a query reads: their list is held in memory. */
    public static final int MAX_FILES = 1_000_000;

    private final LedgerlineClient client;
    private final Engine engine;
    private final String sql;
    private final Map<String, TablePlan> views = new LinkedHashMap<>();
    private final List<FilesRead> filesRead = new ArrayList<>();

    /** How many of a table's files were planned; the rest of its live files were skipped. */
    public record FilesRead(TablePlan plan, long files) {}

    private Query(LedgerlineClient client, Engine engine, String text, At at) {
        this.client = client;
        this.engine = engine;
        // One transaction, so that now() is the same instant when files are chosen and when rows are.
        engine.execute("BEGIN");
        TableReferences references = TableReferences.of(engine, text, at, client);
        sql = references.sql();
        Map<String, TableInfo> infos = new HashMap<>();
        Map<String, TableDefinition> definitions = new HashMap<>();
        references.views().forEach((view, reference) -> {
            TableInfo info = client.table(reference.table()).describe(reference.at());
            infos.put(view, info);
            definitions.put(view, info.definition());
        });
        Map<String, String> conditions = Pushdown.conditions(engine, sql, definitions);
        references
                .views()
                .forEach((view, reference) -> views.put(
                        view,
                        new TablePlan(
                                reference.table(),
                                Objects.requireNonNull(infos.get(view)),
                                Objects.requireNonNull(conditions.get(view)))));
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
        views.forEach((view, plan) -> createView(view, plan, List.of()));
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
        engine.close();
    }

    private List<FilesRead> stream(String select, Engine.Use<ResultSet> reader) {
        if (!engine.tryStream(select, reader)) {
            // Again, to learn the cause. The failure has taken the views with it.
            engine.execute("ROLLBACK");
            planFiles();
            engine.read("SELECT max(hash(COLUMNS(*))) FROM query(" + Sql.text(select) + ")", rows -> {});
            throw new LedgerlineException(ErrorCode.INTERNAL, "The query failed, but not when repeated. Run it again.");
        }
        return List.copyOf(filesRead);
    }

    private void planFiles() {
        filesRead.clear();
        views.forEach((view, plan) -> {
            List<DataFile> files = filesOf(plan);
            filesRead.add(new FilesRead(plan, files.size()));
            createView(view, plan, new TableFolder(plan.info().location()).fetch(files, engine.scratch()));
        });
    }

    private void createView(String view, TablePlan plan, List<LocalFile> files) {
        engine.execute("CREATE OR REPLACE VIEW %s AS %s"
                .formatted(Sql.name(view), FileScan.of(engine, plan.info().definition(), files)));
    }

    private List<DataFile> filesOf(TablePlan table) {
        List<DataFile> files = new ArrayList<>();
        try (Plan plan = table.in(client).plan(table.request())) {
            for (DataFile file : plan) {
                if (files.size() == MAX_FILES) {
                    throw LedgerlineException.tooLarge(("The query needs more than %,d files of '%s', the limit for one"
                                    + " process. Narrow its condition, optimize the table, or read it with Spark.")
                            .formatted(MAX_FILES, table.table()));
                }
                files.add(file);
            }
        }
        files.sort(FileScan.ARRIVAL);
        return files;
    }
}
