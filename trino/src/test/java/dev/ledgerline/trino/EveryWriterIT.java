package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.StoredFooter;
import io.trino.testing.MaterializedRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever wrote them, rows of every type are those that Trino makes of literals, under any filter. */
@ExtendWith(Cluster.Shared.class)
record EveryWriterIT(Cluster cluster) {
    private static final String PARTITIONS = "ok,tiny,small,Whole,big,ratio,kg,fee,wide,Day,seen,clock,region,code";
    private static final String EXPECTED = """
            (VALUES
              (1, true, -128, -32768, -2147483648, 9007199254740993, REAL '0.1', nan(), 0.5,
               DECIMAL '9999999999999999999999999999.9999999999', DATE '2026-12-01', TIMESTAMP '2026-12-01 08:00:00.000001 UTC',
               TIMESTAMP '2026-12-01 08:00:00', 'it''s a/b =50%25\\', X'41', X'00FF', ROW(1, ROW('L')), ARRAY['a', NULL],
               MAP(ARRAY['k'], ARRAY[ARRAY[ROW(1), NULL]])),
              (2, false, 127, 7, 2147483647, -1, REAL 'NaN', -0.5e0, -999.99, -0.0000000001, DATE '0001-01-01',
               TIMESTAMP '1969-12-31 23:59:59.5 UTC', TIMESTAMP '9999-12-31 23:59:59.999999', '北京😀', X'C3A9', X'',
               ROW(NULL, NULL), ARRAY[], MAP()),
              (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
            ) t (id, ok, tiny, small, whole, big, ratio, kg, fee, wide, day, seen, clock, region, code, seal, box, tags, extras)""";
    private static final List<String> FILTERS = List.of(
            "true",
            "ok",
            "NOT ok",
            "tiny <> 127",
            "small IN (7, 9) OR small IS NULL",
            "whole >= 2147483647",
            "big = 9007199254740993",
            "big = 9007199254740992",
            "ratio = REAL '0.1'",
            "ratio <> REAL '0.1'",
            "kg > -1",
            "NOT (kg < 0)",
            "kg < infinity()",
            "kg IS NOT NULL",
            "fee = -999.99",
            "wide < 0",
            "day < DATE '1000-01-01'",
            "day > DATE '-0005-01-01'",
            "year(day) = 2026",
            "seen = TIMESTAMP '2026-12-01 09:00:00.000001 +01:00'",
            "seen < TIMESTAMP '1970-01-01 00:00:00 UTC'",
            "clock > TIMESTAMP '9999-12-31 23:59:59.999'",
            "region = 'it''s a/b =50%25\\'",
            "region LIKE '北%'",
            "region > chr(0) || chr(10)",
            "code = X'C3A9'",
            "code < X'FF'",
            "seal = X'00FF'",
            "box[1] = 1",
            "box IS NULL",
            "tags IS NOT NULL",
            "extras IS NULL");

    @Test
    void theRowCommandsWithEveryTypeAsAPartition() throws IOException {
        cluster.product.output("append", "partitioned", source(), "--partition-by", PARTITIONS);
        assertHoldsTheRows("partitioned");
        assertFiltersAgree("partitioned", "count(*)");
    }

    @Test
    void theRowCommandsAfterAMerge() throws IOException {
        cluster.product.output("append", "merged", source(), "--partition-by", "id");
        cluster.product.output("merge", "merged", "--source", source(), "--on", "id");
        assertHoldsTheRows("merged");
    }

    @Test
    void thePythonPackage() throws IOException {
        createEmpty("from_package");
        cluster.python(System.getenv("PACKAGE_PYTHON"), "ledgerline", "-c", """
                import sys, ledgerline, pyarrow.parquet as pq
                ledgerline.connect(sys.argv[1]).table("from_package").append(pq.read_table(sys.argv[2]))
                """, cluster.url, source());
        assertHoldsTheRows("from_package");
    }

    @Test
    void anIcebergWriter() throws IOException {
        createEmpty("from_iceberg");
        cluster.python("python3", "pyiceberg", "-c", """
                import sys, pyiceberg.catalog, pyarrow.parquet as pq
                catalog = pyiceberg.catalog.load_catalog("ledger", uri=sys.argv[1] + "/iceberg")
                catalog.load_table("default.from_iceberg").append(pq.read_table(sys.argv[2]))
                """, cluster.url, source());
        assertHoldsTheRows("from_iceberg");
    }

    @ParameterizedTest
    @ValueSource(strings = {"every-type", "int96"})
    void aForeignWriterWithoutFieldIdsOrStatistics(String fixture) throws IOException {
        Cluster.commit(createEmpty(fixture), cluster.fixture(fixture + ".parquet"), "a.parquet", Map.of());
        assertHoldsTheRows('"' + fixture + '"');
    }

    @Test
    void anImportedDeltaTable() throws IOException {
        cluster.product.output(
                "import",
                "imported",
                "--store",
                cluster.product.store(),
                "--from-delta",
                cluster.fixture("delta").toString());
        assertHoldsTheRows("imported");
    }

    private String source() throws IOException {
        return cluster.fixture("every-type.parquet").toString();
    }

    private TableClient createEmpty(String name) throws IOException {
        List<Field> columns =
                StoredFooter.of(Path.of(source()), name).columns().orElseThrow().fields();
        return cluster.client.create(
                name, TableDefinition.of(columns, List.of()).withProperties(Map.of("iceberg.appends", "true")));
    }

    private void assertHoldsTheRows(String table) {
        assertThat(cluster.rows("SELECT id FROM (TABLE " + table + " INTERSECT SELECT * FROM " + EXPECTED + ")"))
                .as("%s", cluster.rows("TABLE " + table))
                .containsExactlyInAnyOrder("[1]", "[2]", "[3]");
        assertFiltersAgree(table, "sum(power(10, id))");
    }

    private void assertFiltersAgree(String table, String aggregate) {
        String all = FILTERS.stream()
                .map(filter -> aggregate + " FILTER (WHERE " + filter + ")")
                .collect(Collectors.joining(", "));
        MaterializedRow expected = cluster.trino
                .execute("SELECT " + all + " FROM " + EXPECTED)
                .getMaterializedRows()
                .getFirst();
        IntStream.range(0, FILTERS.size()).parallel().forEach(i -> assertThat(
                        cluster.rows("SELECT %s FROM %s WHERE %s".formatted(aggregate, table, FILTERS.get(i))))
                .as("%s", FILTERS.get(i))
                .containsExactly("[" + expected.getField(i) + "]"));
    }
}
