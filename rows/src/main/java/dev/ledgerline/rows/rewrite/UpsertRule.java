package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.ExtraFields;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.GivenFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Gives rows the fields that the source row with their key gives, and remembers which source rows have found a match. */
final class UpsertRule implements RowRule {
    /** The column that numbers the rows of a staged source. */
    static final String ROW_NUMBER = "ledgerline$row";

    private final Engine engine;
    private final TableDefinition table;
    private final Work.Upsert work;
    private final String source;
    private final String sameKey;
    private final RoaringBitmap matched = new RoaringBitmap();

    UpsertRule(Engine engine, TableDefinition table, Work.Upsert work, Path sourceFile) {
        this.engine = engine;
        this.table = table;
        this.work = work;
        source = "read_parquet(" + engine.fileList(List.of(sourceFile)) + ", hive_partitioning = false)";
        sameKey = work.keys().stream()
                .map(key -> "held.%1$s = given.%1$s".formatted(Sql.name(key)))
                .collect(Collectors.joining(" AND "));
    }

    @Override
    public String matches(String scan) {
        String pairs = engine.keep("SELECT held.%s, given.%s FROM (%s) held JOIN %s given ON %s"
                .formatted(FileScan.FILE_NUMBER, ROW_NUMBER, scan, source, sameKey));
        engine.forEachRow("SELECT " + ROW_NUMBER + " FROM " + pairs, row -> matched.add(row.getInt(1)));
        return "SELECT " + FileScan.FILE_NUMBER + " FROM " + pairs;
    }

    @Override
    public String replacement(String scan) {
        return "SELECT %s, held.%s FROM (%s) held LEFT JOIN %s given ON %s"
                .formatted(Sql.list(table.schema(), this::updated), ExtraFields.COLUMN, scan, source, sameKey);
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
        String taken = engine.fill(ROW_NUMBER + " INTEGER", rows -> {
            for (int row : matched) {
                rows.beginRow().append(row).endRow();
            }
        });
        return "SELECT %s FROM %s ANTI JOIN %s USING (%s)"
                .formatted(Sql.list(table.schema(), this::inserted), source, taken, ROW_NUMBER);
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
