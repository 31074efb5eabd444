package dev.ledgerline.rows.query;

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

    private ParquetResult() {}

    /** The statement that does it. */
    static String copying(Engine engine, String sql, Path target) {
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
        return "COPY (SELECT %s FROM %s) TO %s (FORMAT parquet, COMPRESSION snappy)"
                .formatted(columns, rows, Sql.text(target.toString()));
    }
}
