package dev.ledgerline.rows;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;

/** Random rows and conditions, made of the values that break table formats. */
final class AwkwardRows {
    static final TableDefinition TABLE = Schemas.table(
                    "id long; region string; day date; note string; kg double; ratio float; fee decimal(38,10);"
                            + " seen timestamp; local timestamp_ntz; ok boolean; seal binary",
                    "region",
                    "day")
            .withColumns(List.of(
                    Field.of("box", Schemas.struct("width integer; price decimal(38,2)")),
                    Field.of("tags", new DataType.Array(DataType.Primitive.STRING, true))));
    static final String DECLARATIONS = Sql.declarations(TABLE.schema());

    private static final Map<String, List<String>> VALUES = Map.ofEntries(
            values("region", "'a/b'", "'50%25'", "'k=v w'", "'NULL'", "'北京'", "'..'"),
            values("day", "DATE '2026-12-01'", "DATE '1969-12-31'"),
            values(
                    "note",
                    "''",
                    "'A'",
                    "'a'",
                    "'it''s \"so\", 5%_\\x'",
                    "e'two\\nlines'",
                    "'😀'",
                    "'\uFFFD'",
                    "' pad '",
                    "repeat('p', 32)",
                    "repeat('p', 32) || 'q'",
                    "repeat('я', 127) || 'z'",
                    "repeat('я', 700)"),
            values(
                    "kg",
                    "0.1e0",
                    "-0.0e0",
                    "0e0",
                    "'NaN'::DOUBLE",
                    "'inf'::DOUBLE",
                    "'-inf'::DOUBLE",
                    "1e300",
                    "5e-324",
                    "2.5"),
            values("ratio", "0.1::FLOAT", "'NaN'::FLOAT", "16777217::FLOAT", "-1.5::FLOAT"),
            values(
                    "fee",
                    "9999999999999999999999999999.9999999999",
                    "-1234567890123456789012345678.0000000001",
                    "0.0000000001",
                    "2.5",
                    "0"),
            values(
                    "seen",
                    "TIMESTAMPTZ '2026-12-01 08:00:00'",
                    "TIMESTAMPTZ '2026-12-01 08:00:00.000001'",
                    "TIMESTAMPTZ '2026-11-30 23:59:59.999999'",
                    "TIMESTAMPTZ '2026-12-01'",
                    "TIMESTAMPTZ '1969-12-31 23:59:59.5'"),
            values(
                    "local",
                    "TIMESTAMP '2026-12-01 08:00:00.001'",
                    "TIMESTAMP '0001-01-01'",
                    "TIMESTAMP '9999-12-31 23:59:59.999999'"),
            values("ok", "true", "false"),
            values("seal", "'\\x00\\xFF'::BLOB", "''::BLOB"),
            values(
                    "box",
                    "{width: 1, price: 123456789012345678901234567890.12}",
                    "{width: NULL, price: NULL}",
                    "{width: 3, price: 1}"),
            values("tags", "['a,b', NULL]", "[]"));
    private static final List<String> COMPARABLE =
            List.of("region", "day", "note", "kg", "ratio", "fee", "seen", "local", "ok", "seal");
    private static final List<String> SIGNS = List.of("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM");
    private static final List<String> ODD_TERMS = List.of(
            "note COLLATE nocase %s 'a'",
            "note %s 'A' COLLATE nocase",
            "lower(note) %s 'a'",
            "id %s 17.5",
            "id::VARCHAR %s '3'",
            "id + 1 %s 20",
            "20 %s id",
            "ratio %s 0.1",
            "ratio %s 0.1::DOUBLE",
            "fee::DECIMAL(38,0) %s 3",
            "fee %s 2.5e0",
            "TRY_CAST(kg AS INTEGER) %s 2",
            "seen::DATE %s '2026-12-01'",
            "local::DATE %s DATE '9999-12-31'",
            "day %s TIMESTAMPTZ '2026-12-01 08:00:00'",
            "day::TIMESTAMP %s TIMESTAMP '1969-12-31'",
            "seen %s DATE '2026-12-01'",
            "local %s TIMESTAMPTZ '2026-12-01 09:00:00.001+01'",
            "box.width %s 1",
            "(box IS NULL) %s true",
            "seen %s now()",
            "note LIKE 'p%%' AND 1 %s 1",
            "starts_with(note, 'it''s \"so\", 5%%_\\') AND 1 %s 1",
            "(tags IS NULL) %s ok");

    private final Random random;

    AwkwardRows(Random random) {
        this.random = random;
    }

    static Path saveParquet(Engine engine, String select) {
        Path file = engine.scratch().newPath();
        engine.execute("COPY (" + select + ") TO " + Sql.text(file.toString()) + " (FORMAT parquet)");
        return file;
    }

    /** A query for one random row with each id. */
    String select(List<Integer> ids) {
        StringJoiner rows = new StringJoiner(", ");
        for (int id : ids) {
            rows.add("("
                    + Sql.list(
                            TABLE.schema(),
                            column -> Sql.cast(
                                    column.name().equals("id") ? "" + id : value(column.name()), column.type()))
                    + ")");
        }
        return "SELECT * FROM (VALUES " + rows + ") v(" + Sql.names(TABLE.schema()) + ")";
    }

    String condition(int depth) {
        String column = pick(COMPARABLE);
        return switch (random.nextInt(depth > 0 ? 10 : 7)) {
            case 0, 1 -> column + " " + pick(SIGNS) + " " + value(column);
            case 2 -> column + pick(List.of(" IN (", " NOT IN (")) + value(column) + ", " + value(column) + ")";
            case 3 -> column + pick(List.of(" IS NULL", " BETWEEN " + value(column) + " AND " + value(column)));
            case 4 -> "id " + pick(SIGNS) + " " + random.nextInt(60);
            case 5, 6 -> "(" + pick(ODD_TERMS).formatted(pick(SIGNS)) + ")";
            case 7 -> "NOT (" + condition(depth - 1) + ")";
            default -> "(" + condition(depth - 1) + pick(List.of(" AND ", " OR ")) + condition(depth - 1) + ")";
        };
    }

    private String value(String column) {
        return random.nextInt(7) == 0 ? "NULL" : pick(VALUES.get(column));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Map.Entry<String, List<String>> values(String column, String... sql) {
        return Map.entry(column, List.of(sql));
    }
}
