package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.ExtraFields;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Reshape;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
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
    private final String source;
    private final String sameKey;
    private final RoaringBitmap matched = new RoaringBitmap();
    private long keptRows;

    UpsertRule(Engine engine, TableDefinition table, Work.Upsert work, Path sourceFile) {
        this.engine = engine;
        this.table = table;
        this.work = work;
        source = "read_parquet(" + engine.fileList(List.of(sourceFile)) + ", hive_partitioning = false)";
        conditions = MergeConditions.of(engine, work.clauses(), work.now()).exact(engine, table, source);
        sameKey = work.keys().stream()
                .map(key -> "target.%1$s = source.%1$s".formatted(Sql.name(key)))
                .collect(Collectors.joining(" AND "));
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
        String isDeleted = "CASE WHEN %s THEN true WHEN %s THEN false END AS %s"
                .formatted(conditions.delete().sql(), conditions.update().sql(), IS_DELETED);
        String pairs =
                engine.keep("SELECT %s, source.%s, %s FROM (%s) AS target JOIN (FROM %s WHERE %s) AS source ON %s"
                        .formatted(FileScan.ROW_ID, ROW_NUMBER, isDeleted, scan, source, hasNoNull(keys), sameKey));
        engine.forEachRow("SELECT " + ROW_NUMBER + " FROM " + pairs, row -> matched.add(row.getInt(1)));
        keptRows += engine.number("SELECT count(*) FROM %s WHERE %s IS NULL".formatted(pairs, IS_DELETED));
        engine.execute("DELETE FROM %s WHERE %s IS NULL".formatted(pairs, IS_DELETED));
        return pairs;
    }

    @Override
    public String replacement(String scan, String matches) {
        String given = "SELECT * FROM %s found JOIN %s USING (%s)".formatted(matches, source, ROW_NUMBER);
        return "SELECT %s, held.%s FROM (%s) held LEFT JOIN (%s) given USING (%s) WHERE %s IS NOT TRUE"
                .formatted(
                        Sql.list(table.schema(), this::updated),
                        ExtraFields.COLUMN,
                        scan,
                        given,
                        FileScan.ROW_ID,
                        IS_DELETED);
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
        return engine.number("SELECT count(*) FROM " + source) - matched.getLongCardinality();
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

    /** A query for the source rows that have matched nothing. */
    String unmatched() {
        return "SELECT %s FROM (%s) WHERE NOT %s"
                .formatted(Sql.list(table.schema(), this::inserted), markedSource(), IS_MATCHED);
    }

    private String markedSource() {
        String taken = engine.fill(ROW_NUMBER + " INTEGER", rows -> {
            for (int row : matched) {
                rows.beginRow().append(row).endRow();
            }
        });
        return "SELECT *, %s IN (FROM %s) AS %s FROM %s".formatted(ROW_NUMBER, taken, IS_MATCHED, source);
    }

    private String updated(Field column) {
        String name = Sql.name(column.name());
        return work.columns().contains(column.name())
                ? updated(column, "", "held." + name, "given." + name) + " AS " + name
                : "held." + name;
    }

    private String updated(Field field, String parent, String held, String given) {
        String path = GivenFields.path(parent, field);
        String value = given;
        if (field.type() instanceof DataType.Struct struct) {
            String members = Sql.list(struct.fields(), member -> {
                String name = Sql.text(member.name());
                String extract = "struct_extract(%s, %s)";
                return name + ": "
                        + updated(member, path, extract.formatted(held, name), extract.formatted(given, name));
            });
            value = "CASE WHEN %s IS NOT NULL THEN {%s} END".formatted(given, members);
        }
        return "CASE WHEN %s THEN %s ELSE %s END".formatted(isGiven(path), value, held);
    }

    private String inserted(Field column) {
        String name = Sql.name(column.name());
        String absent = table.partitionBy().contains(column.name())
                ? Sql.refusal("A row with a new key lacks the partition column '" + column.name() + "'. Add it.")
                : "NULL";
        String value = Sql.cast(absent, column.type());
        return work.columns().contains(column.name())
                ? "CASE WHEN %1$s THEN %2$s ELSE %3$s END AS %2$s"
                        .formatted(isGiven(GivenFields.path("", column)), name, value)
                : value + " AS " + name;
    }

    /** A condition that is true if there is a source row and it gives this field. */
    private String isGiven(String path) {
        List<String> fields = work.fields();
        return fields == null ? ROW_NUMBER + " IS NOT NULL" : GivenFields.isGiven(fields.indexOf(path));
    }
}
