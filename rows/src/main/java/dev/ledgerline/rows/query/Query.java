package dev.ledgerline.rows.query;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One {@code SELECT}, bound to fixed versions of its tables. Not thread-safe. */
public final class Query implements AutoCloseable {

    private final LedgerlineClient client;
    private final Engine engine;
    private final String sql;
    private final Map<String, Described> described = new LinkedHashMap<>();
    private final Map<String, TableUse> uses;
    private final Map<String, TableRows> tables = new LinkedHashMap<>();

    /** By view, what was read to learn the values of joins. */
    private final Map<String, FilesRead> readEarly = new HashMap<>();

    /**
     * How many of a table's files were read; the rest of its live files were skipped.
     *
     * @param bytes from the store, footers included
     */
    public record FilesRead(TablePlan plan, long files, long bytes) {
        /** A table that is read twice counts by its wider reading. */
        private FilesRead and(@Nullable FilesRead other) {
            return other == null ? this : new FilesRead(plan, Math.max(files, other.files), bytes + other.bytes);
        }
    }

    private record Described(String table, TableInfo info) {
        TablePlan plan(TableUse use) {
            return new TablePlan(table, info, use.condition(), use.idleTerms());
        }
    }

    /** The failure has ended the transaction. The query itself might never come to the row that caused it. */
    private static final class EarlyReadFailed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private Query(LedgerlineClient client, Engine engine, String text, At at, boolean readsEarly) {
        this.client = client;
        this.engine = engine;
        // One transaction, so that now() is the same instant when files are chosen and when rows are.
        engine.execute("BEGIN");
        TableReferences references = TableReferences.of(engine, text, at, client);
        Map<String, TableDefinition> definitions = new HashMap<>();
        references.views().forEach((view, reference) -> {
            TableInfo info = client.table(reference.table()).describe(reference.at());
            described.put(view, new Described(reference.table(), info));
            definitions.put(view, info.definition());
        });
        createEmptyViews();
        String exact = ExactLiterals.ofQuery(engine, references.sql());
        Pushdown pushdown = new Pushdown(engine, definitions);
        sql = readsEarly ? JoinKeys.stated(engine, new EarlyReads(pushdown, definitions), exact) : exact;
        uses = pushdown.uses(sql);
    }

    /**
     * Finds the query's tables and their conditions, for which it may read the small side of a join. The caller closes it.
     *
     * @param at the version of every table that has no {@code AT} clause of its own
     */
    public static Query prepare(LedgerlineClient client, String sql, At at) {
        try {
            return prepare(client, sql, at, true);
        } catch (EarlyReadFailed failed) {
            return prepare(client, sql, at, false);
        }
    }

    private static Query prepare(LedgerlineClient client, String sql, At at, boolean readsEarly) {
        Engine engine = Engine.open();
        try {
            return new Query(client, engine, sql, at, readsEarly);
        } catch (RuntimeException e) {
            engine.close();
            throw e;
        }
    }

    public List<TablePlan> plans() {
        return described.keySet().stream().map(view -> planOf(view, uses)).toList();
    }

    /** Fails as running the query would if it names an unknown column, without planning any files. */
    public void check() {
        createEmptyViews();
        engine.columnsOf(sql, ResultText.Column::new);
    }

    /** Runs the query and streams its rows to {@code reader}. */
    public List<FilesRead> read(Engine.Use<ResultSet> reader) {
        planFiles(uses);
        return stream(sql, reader);
    }

    /** Runs the query and prints its rows. */
    public List<FilesRead> print(OutputFormat format, Writer out) {
        planFiles(uses);
        ResultText text = new ResultText(engine.columnsOf(sql, ResultText.Column::new), format, out, engine.scratch());
        return stream(text.spell(sql), text::print);
    }

    /** Runs the query and writes its rows as one Parquet file. */
    public List<FilesRead> writeParquet(OutputStream out) throws IOException {
        planFiles(uses);
        Path file = engine.scratch().newPath();
        try {
            engine.execute(ParquetResult.copying(engine, sql, file));
        } finally {
            requireScansWhole();
        }
        Files.copy(file, out);
        out.flush();
        return List.copyOf(filesRead().values());
    }

    @Override
    public void close() {
        try (engine) {
            closeTables();
        }
    }

    private List<FilesRead> stream(String select, Engine.Use<ResultSet> reader) {
        try {
            if (!engine.tryStream(select, reader)) {
                requireScansWhole();
                // Again, to learn the cause. The failure has taken the views with it.
                engine.execute("ROLLBACK");
                planFiles(uses);
                throw engine.failureOf(select);
            }
        } finally {
            requireScansWhole();
        }
        return List.copyOf(filesRead().values());
    }

    private Map<String, FilesRead> filesRead() {
        Map<String, FilesRead> all = new LinkedHashMap<>();
        tables.forEach((view, rows) -> all.put(view, rows.filesRead().and(readEarly.get(view))));
        return all;
    }

    private void requireScansWhole() {
        tables.values().forEach(table -> table.failure().ifPresent(cause -> {
            throw cause;
        }));
    }

    private void planFiles(Map<String, TableUse> wanted) {
        closeTables();
        for (String view : described.keySet()) {
            TablePlan plan = planOf(view, wanted);
            TableRows rows = new TableRows(engine, client, plan, Objects.requireNonNull(wanted.get(view)));
            tables.put(view, rows);
            createView(view, rows.select());
        }
    }

    private void closeTables() {
        tables.values().forEach(TableRows::close);
        tables.clear();
    }

    private TablePlan planOf(String view, Map<String, TableUse> wanted) {
        return Objects.requireNonNull(described.get(view)).plan(Objects.requireNonNull(wanted.get(view)));
    }

    private void createEmptyViews() {
        described.forEach((view, table) ->
                createView(view, FileScan.of(engine, table.info().definition(), List.of())));
    }

    private void createView(String view, String select) {
        engine.execute("CREATE OR REPLACE VIEW %s AS %s".formatted(Sql.name(view), select));
    }

    private final class EarlyReads implements JoinKeys.Tables {
        private static final int MOST_COUNTED_FILES = 10_000;

        private final Pushdown pushdown;
        private final Map<String, TableDefinition> definitions;

        EarlyReads(Pushdown pushdown, Map<String, TableDefinition> definitions) {
            this.pushdown = pushdown;
            this.definitions = definitions;
        }

        @Override
        public Map<String, TableDefinition> definitions() {
            return definitions;
        }

        @Override
        public Map<String, String> conditions(String select) {
            return pushdown.conditions(select);
        }

        @Override
        public long countFiles(String view, String condition) {
            Described table = Objects.requireNonNull(described.get(view));
            return new TablePlan(table.table(), table.info(), condition, List.of())
                    .firstFiles(client, MOST_COUNTED_FILES)
                    .size();
        }

        @Override
        public String keep(String select) {
            String rows;
            try {
                planFiles(pushdown.uses(select));
                rows = engine.keep(select);
                requireScansWhole();
                readEarly.putAll(filesRead());
            } catch (LedgerlineException failure) {
                throw new EarlyReadFailed();
            } finally {
                closeTables();
            }
            pushdown.restoreViews();
            return rows;
        }
    }
}
