package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Jobs;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.duck.Types;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads text files into a DuckDB table. One thread splits the text into cells; converting and appending them, which
 * cost several times as much, run on all cores in batches.
 */
final class TextLoader implements Cells {
    private static final Logger LOG = LoggerFactory.getLogger(TextLoader.class);
    private static final String ROW_NUMBER = "ledgerline$number";

    /** Roughly bytes of heap. */
    private static final int BATCH_WEIGHT = 4 << 20;

    private static final int CELL_WEIGHT = 24;
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());
    private static final Reshape FROM_TEXT = Reshape.byName(
            (value, from, to, column) -> to == Primitive.BINARY ? "from_base64(" + value + ")" : Sql.cast(value, to));

    private final Engine engine;
    private final TableDefinition table;
    private final List<Field> schema;
    private final String loaded;
    private final Jobs jobs;
    private final TextFile file;
    private final TextRows converter;
    private final Map<String, Integer> positions = new HashMap<>();
    private final BitSet named = new BitSet();
    private final FolderValues folders;
    private final int[] inFolders;
    private final Map<Integer, Object> folderCells = new HashMap<>();
    private List<TextRows.Row> batch = new ArrayList<>();
    private @Nullable Object[] row;
    private long rows;
    private long weight;

    private TextLoader(
            Engine engine,
            TableDefinition table,
            String loaded,
            Jobs jobs,
            TextFile file,
            TextRows converter,
            FolderValues folders,
            long rowsBefore) {
        this.engine = engine;
        this.table = table;
        this.loaded = loaded;
        this.jobs = jobs;
        this.file = file;
        schema = table.schema();
        this.converter = converter;
        this.folders = folders;
        inFolders =
                folders.columnsOf(file.path).stream().mapToInt(schema::indexOf).toArray();
        row = new Object[schema.size()];
        rows = rowsBefore;
    }

    /**
     * Returns a query for the rows, with all of the table's columns, and reports those that each file has.
     *
     * @param keys those of a merge, whose rows end with their {@link GivenFields}, or null for an append
     */
    static String load(
            Engine engine,
            TableDefinition table,
            List<TextFile> files,
            @Nullable List<Field> keys,
            FolderValues folders,
            BiConsumer<Path, Collection<Field>> columnsSeen) {
        List<Field> columns = new ArrayList<>(table.schema());
        if (keys != null) {
            columns.add(Field.of(GivenFields.MASK, Primitive.STRING));
        }
        List<Field> staged = columns.stream()
                .map(column -> column.type().isScalar() ? column : Field.of(column.name(), Primitive.STRING))
                .toList();
        String loaded = engine.create(ROW_NUMBER + " BIGINT, " + Sql.declarations(staged));
        long rows = 0;
        try (Jobs jobs = new Jobs(THREADS)) {
            for (TextFile file : files) {
                TextLoader loader = new TextLoader(
                        engine, table, loaded, jobs, file, new TextRows(file, table, keys), folders, rows);
                file.read(loader);
                loader.submit();
                if (file.titleRows > 0) {
                    LOG.warn("{}: title rows skipped above the header: {}", file.path, file.titleRows);
                }
                if (file.skippedRows > 0) {
                    LOG.warn("{}: empty rows, totals and repeated headers skipped: {}", file.path, file.skippedRows);
                }
                rows = loader.rows;
                columnsSeen.accept(
                        file.path,
                        loader.named.stream().mapToObj(table.schema()::get).toList());
            }
        }
        return "(SELECT %s FROM %s ORDER BY %s)".formatted(Sql.list(columns, TextLoader::typed), loaded, ROW_NUMBER);
    }

    private static String typed(Field column) {
        String name = Sql.name(column.name());
        if (column.type().isScalar()) {
            return name;
        }
        DataType textual = Types.textual(column.type());
        return FROM_TEXT.value(Sql.cast(name + "::JSON", textual), textual, Types.plain(column.type()), column.name())
                + " AS " + name;
    }

    @Override
    public int column(String name) {
        return positions.computeIfAbsent(name, unseen -> {
            int position = schema.indexOf(
                    Source.find(table, name).orElseThrow(() -> new BadValue(Source.unknownColumn(name, table))));
            named.set(position);
            return position;
        });
    }

    @Override
    public void value(int column, Object value) {
        if (row[column] != null) {
            throw BadValue.of(value, "is the row's second value.")
                    .in(schema.get(column).name());
        }
        row[column] = value;
        weight += value.toString().length();
    }

    @Override
    public void endRow() {
        for (int column : inFolders) {
            if (row[column] == null) {
                row[column] = folderCells.computeIfAbsent(column, this::folderCell);
            }
        }
        batch.add(new TextRows.Row(rows++, file.line, row));
        row = new Object[row.length];
        weight += (long) CELL_WEIGHT * row.length;
        if (weight >= BATCH_WEIGHT) {
            submit();
        }
    }

    private Object folderCell(int column) {
        named.set(column);
        Object value = folders.of(file.path, schema.get(column));
        return value == null ? Cells.Blank.NULL : new Cells.Typed(value);
    }

    private void submit() {
        List<TextRows.Row> full = batch;
        batch = new ArrayList<>();
        weight = 0;
        jobs.submit(() -> engine.appendConcurrently(loaded, appender -> converter.appendTo(appender, full)));
    }
}
