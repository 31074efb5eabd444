package dev.ledgerline.bench.model;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a synthetic table. It is kept in the metadata of the table's first column, so that a load
 * generator needs only a coordinator's address to know the right answers.
 *
 * @param files live files
 * @param removed removal records
 * @param deadRows how many of the removed files still lie in runs as dead rows; compaction has dropped the others
 * @param runRows the size of the largest runs, or of the commits if the table is {@code grown}
 * @param grown whether a coordinator built it from commits
 * @param fileMillis the most {@code event_time} that one file covers
 */
public record TableSpec(
        long files,
        long removed,
        long deadRows,
        Layout layout,
        int columns,
        long seed,
        int runRows,
        Schema schema,
        boolean grown,
        long fileMillis,
        Ids ids) {
    public static final int MIN_COLUMNS = 3;
    public static final long MAX_FILES = 2_000_000_000L;

    /** The main job's table has 35 removal records for every 100 live files, and all are still dead rows. */
    private static final int USUAL_REMOVED_PERCENT = 35;

    private static final long MAIN_JOB_FILES = 60_000_000;
    private static final long USUAL_FILE_MILLIS = 60_000;
    private static final int MOST_FILES_PER_COMMIT = 50_000;
    private static final String METADATA_KEY = "ledgerline.synth";

    public TableSpec {
        // Tables from before there was a choice name no schema, no ids, and no time that a file covers.
        schema = Objects.requireNonNullElse(schema, Schema.SHIPMENTS);
        ids = Objects.requireNonNullElse(ids, Ids.NARROW);
        fileMillis = fileMillis == 0 ? USUAL_FILE_MILLIS : fileMillis;
        require(files >= 1 && files <= MAX_FILES, "--files must be from 1 to " + MAX_FILES + ".");
        require(removed >= 0 && removed <= MAX_FILES, "--removed must be from 0 to " + MAX_FILES + ".");
        require(deadRows >= 0 && deadRows <= removed, "--dead-rows must be from 0 to the number of removal records.");
        require(
                columns >= MIN_COLUMNS && columns <= TableDefinition.MAX_LEAVES,
                "--columns must be from " + MIN_COLUMNS + " to " + TableDefinition.MAX_LEAVES + ".");
        require(
                ids == Ids.NARROW || columns > MIN_COLUMNS,
                "Scattered --ids need tracking_no for the ranges, so --columns must be 4 or more.");
    }

    /** Where files arrive faster than in the main job, each covers less time, so that as many hold any one moment. */
    public TableSpec(
            long files,
            long removed,
            long deadRows,
            Layout layout,
            int columns,
            long seed,
            int runRows,
            Schema schema,
            boolean grown) {
        this(
                files,
                removed,
                deadRows,
                layout,
                columns,
                seed,
                runRows,
                schema,
                grown,
                USUAL_FILE_MILLIS * MAIN_JOB_FILES / Math.max(files, MAIN_JOB_FILES),
                Ids.NARROW);
    }

    public TableSpec(long files, long removed, long deadRows, Layout layout, int columns, long seed, int runRows) {
        this(files, removed, deadRows, layout, columns, seed, runRows, Schema.SHIPMENTS, false);
    }

    /** The same files, added by commits of this size. */
    public TableSpec grownBy(int filesPerCommit) {
        require(
                filesPerCommit >= 1 && filesPerCommit <= MOST_FILES_PER_COMMIT,
                "--files-per-commit must be from 1 to " + MOST_FILES_PER_COMMIT + ".");
        require(deadRows == removed, "Commits can remove only files that they added. Set --dead-rows to --removed.");
        return new TableSpec(
                files, removed, deadRows, layout, columns, seed, filesPerCommit, schema, true, fileMillis, ids);
    }

    public TableSpec withIds(Ids spread) {
        return new TableSpec(
                files, removed, deadRows, layout, columns, seed, runRows, schema, grown, fileMillis, spread);
    }

    /** The column whose values each file lists, or null if ids are narrow. */
    public @Nullable Column keyColumn() {
        return allColumns().stream()
                .filter(column -> ids != Ids.NARROW && column.shape().spread() == Shape.NARROW_ID)
                .findFirst()
                .orElse(null);
    }

    /** How many times the main job's files the table has, or 1 if it has fewer. */
    double timesTheMainJob() {
        return Math.max(1, (double) files / MAIN_JOB_FILES);
    }

    public static long usualRemoved(long files) {
        return files * USUAL_REMOVED_PERCENT / 100;
    }

    /** The files that lie in runs, live or dead. They have the positions below this number. */
    public long rows() {
        return files + deadRows;
    }

    public TableDefinition definition() {
        List<Field> fields = new ArrayList<>();
        for (Column column : allColumns()) {
            Map<String, Object> metadata =
                    fields.isEmpty() ? Map.of(METADATA_KEY, Json.mapper().convertValue(this, Map.class)) : Map.of();
            fields.add(new Field(column.name(), column.shape().type(), true, metadata));
        }
        return TableDefinition.of(
                        fields, partitionColumns().stream().map(Column::name).toList())
                .withKeyColumns(Stream.ofNullable(keyColumn()).map(Column::name).toList());
    }

    /** In the schema's order. {@link Layout#NESTED} adds its depot at the end. */
    List<Column> allColumns() {
        List<Column> all = new ArrayList<>(schema.columns(columns));
        if (layout == Layout.NESTED) {
            all.add(depot());
        }
        return List.copyOf(all);
    }

    List<Column> partitionColumns() {
        Column date = schema.counterpart(Columns.EVENT_DATE);
        return layout == Layout.NESTED ? List.of(depot(), date) : List.of(date);
    }

    private Column depot() {
        return new Column(columns, "depot", Shape.DEPOT);
    }

    public static TableSpec of(TableDefinition definition) {
        Object stored = definition.schema().get(0).metadata().get(METADATA_KEY);
        require(stored != null, "This table was not written by `synth`, so its right answers are unknown.");
        return Json.mapper().convertValue(stored, TableSpec.class);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw LedgerlineException.badRequest(message);
        }
    }
}
