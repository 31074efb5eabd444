package dev.ledgerline.rows.query;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Writes a query's result as one Parquet file. */
final class ParquetResult {
    /** DuckDB would round these to doubles, and every sum of whole numbers is one. Fields' names stay as they are. */
    private static final Pattern WIDE_WHOLE =
            Pattern.compile("(\"[^\"]*\"|'[^']*')|\\b(?:U?HUGEINT|BIGNUM)(?=$|[,)\\[])");

    /** Types that Parquet holds only roughly, or only for some values. */
    private static final Pattern ROUGH =
            Pattern.compile("\\b(INTERVAL|TIME WITH TIME ZONE|TIMETZ|TIME_NS)(?=$|[,)\\[])");

    private record Column(String name, String type) {
        /** 36 hours come back as a day and a half, which is equal. A time of day would be cast to what came back. */
        String compared() {
            boolean hasOnlyDurations = ROUGH.matcher(type).results().allMatch(found -> found.group()
                    .equals("INTERVAL"));
            return Sql.name(name) + (hasOnlyDurations ? "" : "::VARCHAR");
        }
    }

    private ParquetResult() {}

    /** Refuses a result that would not be read back as it is. */
    static void write(Engine engine, String sql, Path target) {
        String select = withDecimals(engine, sql);
        List<Column> rough = engine.columnsOf(select, Column::new).stream()
                .filter(column -> ROUGH.matcher(column.type()).find())
                .toList();
        String copy = "COPY (%s) TO %s (FORMAT parquet, COMPRESSION snappy)";
        if (rough.isEmpty()) {
            engine.execute(copy.formatted(select, Sql.text(target.toString())));
            return;
        }
        String rows = engine.keep(select);
        try {
            engine.execute(copy.formatted("FROM " + rows, Sql.text(target.toString())));
        } catch (LedgerlineException e) {
            List<String> names = rough.stream().map(Column::name).toList();
            throw e.detail().contains("negative interval") ? refusal(String.join("' or '", names)) : e;
        }
        String written = "read_parquet(" + engine.fileList(List.of(target)) + ", hive_partitioning = false)";
        for (Column column : rough) {
            String changed = "SELECT count(*) FROM (SELECT %1$s FROM %2$s EXCEPT SELECT %1$s FROM %3$s)";
            if (engine.number(changed.formatted(column.compared(), rows, written)) > 0) {
                throw refusal(column.name());
            }
        }
    }

    private static LedgerlineException refusal(String column) {
        return LedgerlineException.badRequest("Parquet cannot hold the values of '" + column + "' exactly. It has no"
                + " durations that are negative, very long or finer than a millisecond, and no offsets for times of day."
                + " Select it as text, or as a number such as epoch_us(x).");
    }

    private static String withDecimals(Engine engine, String sql) {
        List<String> types = engine.columnsOf(sql, (name, type) -> type);
        String rows = "query(" + Sql.text(sql) + ")";
        List<String> names = engine.columnsOf("FROM " + rows, (name, type) -> name);
        StringJoiner columns = new StringJoiner(", ");
        for (int i = 0; i < names.size(); i++) {
            String exact = WIDE_WHOLE
                    .matcher(types.get(i))
                    .replaceAll(found -> found.group(1) == null ? "DECIMAL(38, 0)" : "$1");
            String name = Sql.name(names.get(i));
            columns.add(exact.equals(types.get(i)) ? name : "CAST(%1$s AS %2$s) AS %1$s".formatted(name, exact));
        }
        return "SELECT %s FROM %s".formatted(columns, rows);
    }
}
