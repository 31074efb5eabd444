package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each spelling of an overwrite leaves the rows that it leaves in Delta Lake, or is refused by both. */
abstract class OverwritesAsInDelta extends OnSpark {
    static final String SETTING = "spark.sql.sources.partitionOverwriteMode";
    static final String MODE = "partitionOverwriteMode";
    static final String PARTED = "parted";
    static final String FLAT = "flat";
    static final List<String> STATIC = List.of("static");
    static final List<String> DYNAMIC = List.of("dynamic");
    static final List<String> EITHER = List.of("static", "dynamic");

    static final String OLD = values(
            "(1, 10, 'a', 1), (2, 20, 'a', 1), (3, NULL, 'a', 1), (4, 10, 'a', 2), (5, 30, 'b/c', 1), (6, 10, 'b/c', 2),"
                    + " (7, 10, NULL, 1), (8, 20, NULL, 2), (9, 10, 'a', NULL)");

    /** Their columns' values also combine into partitions that they are not in. */
    static final String SCATTERED =
            values("(11, 10, 'a', 1), (12, 10, 'b/c', 2), (13, 10, NULL, 1), (14, 10, 'new', NULL)");

    static final String OF_A = values("(11, 10, 'a', 1), (12, 10, 'a', 3)");
    static final String NONE = OF_A + " WHERE id < 0";

    interface Write {
        void to(String table, Dataset<Row> rows) throws Exception;
    }

    record Spelling(String name, Write write) {}

    record Case(Spelling spelling, String session, String table, String rows, boolean isRefused) {
        @Override
        public String toString() {
            String input = rows.equals(NONE) ? "no rows" : rows.equals(OF_A) ? "rows of a" : "scattered rows";
            return spelling.name + ", " + session + ", " + table + ", " + input;
        }
    }

    static String values(String rows) {
        return "SELECT id, CAST(kg AS INT) kg, CAST(place AS STRING) place, make_date(2026, 12, day) day FROM VALUES "
                + rows + " v(id, kg, place, day)";
    }

    /** The tables that are known to hold the old rows. Delta Lake takes seconds to put them back. */
    private static final Set<String> UNCHANGED = new HashSet<>();

    private static void fill(String table) {
        String shape = " (id INT, kg INT, place STRING, day DATE) %s"
                + (table.startsWith(PARTED) ? " PARTITIONED BY (place, day)" : "");
        String rows = " SELECT /*+ COALESCE(1) */ * FROM (" + OLD + ")";
        sql(
                "CREATE TABLE IF NOT EXISTS ledger." + table + shape.formatted(""),
                "CREATE TABLE IF NOT EXISTS " + table + shape.formatted("USING delta"),
                "INSERT OVERWRITE ledger." + table + rows,
                "INSERT OVERWRITE " + table + rows);
    }

    @AfterEach
    void resetSession() {
        spark.conf().unset(SETTING);
    }

    static DataFrameWriter<Row> writer(Dataset<Row> rows, String... options) {
        DataFrameWriter<Row> writer = rows.write().format("delta").mode("overwrite");
        for (int i = 0; i < options.length; i += 2) {
            writer.option(options[i], options[i + 1]);
        }
        return writer;
    }

    static Spelling save(String... options) {
        return new Spelling("saveAsTable " + List.of(options), (table, rows) -> writer(rows, options)
                .saveAsTable(table));
    }

    static Spelling insert(String... options) {
        return new Spelling("insertInto " + List.of(options), (table, rows) -> writer(rows, options)
                .insertInto(table));
    }

    static Spelling statement(String text) {
        return new Spelling(text, (table, rows) -> {
            rows.createOrReplaceTempView("fresh");
            sql(text.replace("$t", table));
        });
    }

    static Spelling overwrite(String condition) {
        return new Spelling("overwrite(" + condition + ")", (table, rows) -> rows.writeTo(table)
                .overwrite(expr(condition)));
    }

    static Stream<Case> each(
            List<String> sessions, String table, String rows, boolean isRefused, Spelling... spellings) {
        return sessions.stream().flatMap(session -> Stream.of(spellings)
                .map(spelling -> new Case(spelling, session, table, rows, isRefused)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void everySpelling(Case write) {
        List<String> tables = List.of(write.table, "ledger." + write.table);
        if (!UNCHANGED.remove(write.table)) {
            fill(write.table);
        }
        spark.conf().set(SETTING, write.session);

        for (String table : tables) {
            Throwable refusal = catchThrowable(() -> write.spelling.write.to(table, spark.sql(write.rows)));
            if (write.isRefused) {
                assertThat(refusal).as(table).isNotNull();
            } else {
                assertThat(refusal).as(table).doesNotThrowAnyException();
            }
        }

        assertThat(rows("SELECT * FROM ledger." + write.table)).isEqualTo(rows("SELECT * FROM " + write.table));
        if (write.isRefused) {
            assertThat(rows("SELECT * FROM ledger." + write.table)).isEqualTo(rows(OLD));
            UNCHANGED.add(write.table);
        }
    }
}
