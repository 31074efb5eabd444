package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.ExtraFields;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Deletes rows or gives them the fields of the source row with their key, and remembers which source rows have found a match. */
final class UpsertRule implements RowRule {
    /** The column that numbers the rows of a staged source. */
    static final String ROW_NUMBER = "ledgerline$row";

    private static final String IS_MATCHED = "ledgerline$matched";
    private static final String IS_DELETED = "ledgerline$deleted";

    private final Engine engine;
    private final TableDefinition table;
    private final Work.Upsert work;
    private final MergeConditions conditions;

    /** The source rows that have their keys to themselves. */
    private final String source;

    /** Applies the others, if there are any. */
    private final @Nullable EventFold fold;

    private final String sameKey;
    private final RoaringBitmap matched = new RoaringBitmap();
    private long keptRows;
    private @Nullable String foldedInserts;

    UpsertRule(Engine engine, TableDefinition table, Work.Upsert work, Path sourceFile) {
        this.engine = engine;
        this.table = table;
        this.work = work;
        String staged = "read_parquet(" + engine.fileList(List.of(sourceFile)) + ", hive_partitioning = false)";
        conditions = MergeConditions.of(engine, work.clauses(), work.now()).exact(engine, table, staged);
        sameKey = work.keys().stream()
                .map(key -> "target.%1$s = source.%1$s".formatted(Sql.name(key)))
                .collect(Collectors.joining(" AND "));
        if (engine.columnsOf("FROM " + staged, (name, type) -> name).contains(Events.STEP)) {
            source = "(SELECT *, %s AS %s FROM %s WHERE %s IS NULL)"
                    .formatted(Events.KEY_NUMBER, ROW_NUMBER, staged, Events.STEP);
            fold = new EventFold(
                    table, work, conditions, "(FROM %s WHERE %s IS NOT NULL)".formatted(staged, Events.STEP), sameKey);
        } else {
            source = staged;
            fold = null;
        }
    }

    /** A condition that no key column is null, or holds a null at any depth. DuckDB takes nested nulls for equal. */
    static String hasNoNull(List<Field> keys) {
        return keys.stream()
                .map(key -> hasNoNull(Sql.name(key.name()), key.type()))
                .collect(Collectors.joining(" AND "));
    }

    private static String hasNoNull(String value, DataType type) {
        StringJoiner terms = new StringJoiner(" AND ").add(value + " IS NOT NULL");
        String each = "len(list_filter(%s, lambda item: NOT (%s))) = 0";
        if (type instanceof DataType.Struct struct) {
            struct.fields().forEach(field -> terms.add(hasNoNull(Reshape.member(value, field.name()), field.type())));
        } else if (type instanceof DataType.Array array) {
            terms.add(each.formatted(value, hasNoNull("item", array.elementType())));
        } else if (type instanceof DataType.Map map) {
            terms.add(each.formatted("map_keys(" + value + ")", hasNoNull("item", map.keyType())));
            terms.add(each.formatted("map_values(" + value + ")", hasNoNull("item", map.valueType())));
        }
        return terms.toString();
    }

    @Override
    public String matches(String scan) {
        List<Field> keys = table.schema().stream()
                .filter(column -> work.keys().contains(column.name()))
                .toList();
        String isDeleted = conditions.ofMatch() + " AS " + IS_DELETED;
        String pairs =
                engine.keep("SELECT %s, source.%s, %s FROM (%s) AS target JOIN (FROM %s WHERE %s) AS source ON %s"
                        .formatted(FileScan.ROW_ID, ROW_NUMBER, isDeleted, scan, source, hasNoNull(keys), sameKey));
        if (fold != null) {
            engine.execute("INSERT INTO " + pairs + " " + fold.verdicts(scan));
        }
        engine.forEachRow("SELECT " + ROW_NUMBER + " FROM " + pairs, row -> matched.add(row.getInt(1)));
        keptRows += engine.number("SELECT count(*) FROM %s WHERE %s IS NULL".formatted(pairs, IS_DELETED));
        engine.execute("DELETE FROM %s WHERE %s IS NULL".formatted(pairs, IS_DELETED));
        return pairs;
    }

    @Override
    public String replacement(String scan, String matches) {
        String given = "SELECT * FROM %s found LEFT JOIN %s USING (%s)".formatted(matches, source, ROW_NUMBER);
        String rows = "(%s) held LEFT JOIN (%s) given USING (%s)".formatted(scan, given, FileScan.ROW_ID);
        String extra = "held." + ExtraFields.COLUMN;
        if (fold != null) {
            String kept = "FROM (%s) SEMI JOIN (FROM %s WHERE NOT %s) USING (%s)"
                    .formatted(scan, matches, IS_DELETED, FileScan.ROW_ID);
            rows += " LEFT JOIN (%s) USING (%s)".formatted(fold.changed(kept), FileScan.ROW_ID);
            extra = "CASE WHEN %s.%s IS NOT TRUE THEN %s END".formatted(EventFold.ROW, EventFold.IS_NEW, extra);
        }
        return "SELECT %s, %s AS %s FROM %s WHERE %s IS NOT TRUE"
                .formatted(Sql.list(table.schema(), this::updated), extra, ExtraFields.COLUMN, rows, IS_DELETED);
    }

    @Override
    public String dropsMatch() {
        return IS_DELETED;
    }

    /** How many rows so far stay as they are, and have kept a source row from being inserted. */
    long rowsReliedOn() {
        return work.clauses().insertIf().equals(MergeClauses.NEVER) ? 0 : keptRows;
    }

    /** Counts the source rows that are not to be inserted as matched. Returns how many rows are left to insert. */
    long skipUnwanted() {
        engine.forEachRow(
                "SELECT %s FROM (%s) AS source WHERE CASE WHEN %s THEN false ELSE %s IS NOT TRUE END"
                        .formatted(
                                ROW_NUMBER,
                                markedSource(),
                                IS_MATCHED,
                                conditions.insert().sql()),
                row -> matched.add(row.getInt(1)));
        long left = engine.number("SELECT count(*) FROM (%s) WHERE NOT %s".formatted(markedSource(), IS_MATCHED));
        if (fold == null) {
            return left;
        }
        foldedInserts = engine.keep(fold.inserted(matchedNumbers()));
        return left + engine.number("SELECT count(*) FROM " + foldedInserts);
    }

    /** The source rows that have matched so far, as a note for the task that inserts the others. */
    byte[] matchedRows() {
        matched.runOptimize();
        ByteBuffer bytes = ByteBuffer.allocate(matched.serializedSizeInBytes());
        matched.serialize(bytes);
        return bytes.array();
    }

    void addMatchedRows(byte[] note) {
        RoaringBitmap rows = new RoaringBitmap();
        try {
            rows.deserialize(ByteBuffer.wrap(note));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        matched.or(rows);
    }

    /** After {@link #skipUnwanted}, a query for the rows to insert. */
    String unmatched() {
        return "SELECT %s FROM (%s) AS source WHERE NOT %s"
                        .formatted(Sql.list(table.schema(), this::inserted), markedSource(), IS_MATCHED)
                + (foldedInserts == null ? "" : " UNION ALL FROM " + foldedInserts);
    }

    private String markedSource() {
        return "SELECT *, %s IN (FROM %s) AS %s FROM %s".formatted(ROW_NUMBER, matchedNumbers(), IS_MATCHED, source);
    }

    private String matchedNumbers() {
        return engine.fill(ROW_NUMBER + " INTEGER", rows -> {
            for (int row : matched) {
                rows.beginRow().append(row).endRow();
            }
        });
    }

    private String updated(Field column) {
        String name = Sql.name(column.name());
        String value = new Patch(work, "given").of(column, "held." + name);
        if (fold != null) {
            value = "CASE WHEN %s IS NULL THEN %s ELSE %s END".formatted(EventFold.ROW, value, fold.valueOf(column));
        }
        return value + " AS " + name;
    }

    private String inserted(Field column) {
        String absent =
                table.partitionBy().contains(column.name()) ? Patch.lacking(column) : Sql.cast("NULL", column.type());
        String name = Sql.name(column.name());
        return work.columns().contains(column.name())
                ? "CASE WHEN %1$s THEN %2$s ELSE %3$s END AS %2$s"
                        .formatted(new Patch(work, "source").gives(column), name, absent)
                : absent + " AS " + name;
    }
}
