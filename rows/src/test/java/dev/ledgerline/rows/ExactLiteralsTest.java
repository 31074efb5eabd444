package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.ledgerline.api.At;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A literal means what it says in every command, or is refused. */
class ExactLiteralsTest {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void oneRow(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.client.create(
                "target",
                Schemas.table(
                        "id long; seen timestamp; wall timestamp_ntz; day date; half float; tenth float; n long"));
        cluster.append(
                "target",
                "id,seen,wall,day,half,tenth\n2,2026-12-01 08:00:00,2026-12-01 08:00:00,2026-12-01,0.5,0.1\n");
    }

    @Test
    void aLiteralThatWouldLosePartOfItsValueIsRefused() {
        for (String condition : List.of(
                "target.seen = TIMESTAMP '2026-12-01 08:00:00+02:00'",
                "target.seen = '2026-12-01 08:00:00 Europe/Oslo'::DATETIME",
                "target.wall = '2026-12-01T08:00:00-05'",
                "target.seen >= '2026-12-01 08:00:00.0000001'",
                "target.day >= '2026-12-01 08:00:00'",
                "target.id IN ('1.5', 7)")) {
            String cause = "would lose";
            assertThatThrownBy(() -> select(condition), condition).hasMessageContaining(cause);
            assertThatThrownBy(() -> update("n = 1", condition), condition).hasMessageContaining(cause);
            assertThatThrownBy(() -> merge(condition), condition).hasMessageContaining(cause);
            assertThatThrownBy(() -> delete(condition), condition).hasMessageContaining(cause);
        }
        assertThatThrownBy(() -> update("wall = '2026-12-01 09:00:00+02:00'", "true"))
                .hasMessageContaining("would lose its offset");
    }

    @Test
    void aNumberThatIsFinerThanAFloatIsComparedExactly(@TempDir Path folder) throws IOException {
        String condition = "'é' <> '' AND target.half < 0.50000001 AND -target.half > -0.50000001"
                + " AND target.half NOT IN (0.50000001, 3) AND target.half NOT BETWEEN '0.50000001' AND 1";

        assertThat(select(condition)).hasSize(1);
        assertThat(select("EXISTS (FROM target o WHERE o.id = target.id AND o.half < 0.50000001)"))
                .hasSize(1);
        assertThat(select("id IN (FROM read_csv('%1$s')) AND id IN (SELECT r.id FROM '%1$s' r) AND half < 0.50000001"
                        .formatted(Files.writeString(folder.resolve("ids.csv"), "id\n2\n"))))
                .hasSize(1);
        String parquet = cluster.putParquet("target", "ids.parquet", "SELECT 2 AS id");
        assertThat(select("id IN (FROM '%s') AND half < 0.50000001".formatted(parquet)))
                .hasSize(1);
        assertThat(merge(condition).matchedRows()).isOne();
        update("n = if(half < 0.50000001, 5, 6)", condition);
        assertThat(select("n = 5")).hasSize(1);
        assertThat(delete("half >= 0.50000001").matchedRows()).isZero();
    }

    @Test
    void literalsWithOneReadingAndStatedCastsWork() {
        assertThat(select("tenth = 0.1 AND tenth = 0.100000001 AND half = 0.50000001::FLOAT AND id = '2.0'"
                        + " AND id = '1.5'::INTEGER AND seen = TIMESTAMP '2026-12-01T08:00:00Z'"
                        + " AND seen = '2026-12-01 10:00:00.000000000+02:00' AND day = '2026-12-01 00:00:00'"
                        + " AND seen = TIMESTAMP WITH TIME ZONE '2026-12-01 10:00:00+02:00' AND day < 'infinity'"))
                .hasSize(1);
    }

    @Test
    void aFineNumberLeavesItsNeighboursTheirMeaning() {
        assertThat(select("tenth IN (0.1, 123456789) AND tenth BETWEEN -999999999 AND '0.1'"))
                .hasSize(1);
        assertThat(delete("tenth NOT BETWEEN -999999999 AND 0.1").matchedRows()).isZero();
    }

    @Test
    void aRepeatedExpressionMeansTheSameEachTime() {
        assertThat(cluster.select("""
                        SELECT half < 0.50000001 AS low, count(*) FILTER (half < 0.50000002) AS n
                        FROM target GROUP BY target.HALF < 0.50000001 HAVING count(*) FILTER (half < 0.50000002) = 1
                        """)).containsExactly("(true, 1)");
    }

    @Test
    void theEndOfADayIsAnUpperBoundThatRoundingDoesNotChange() {
        assertThat(select("day BETWEEN '2026-12-01' AND '2026-12-01 23:59:59' AND day > '2026-11-30 08:00'"
                        + " AND seen <= '2026-12-01 08:00:00.000000999' AND '2026-12-01 08:00' >= day"
                        + " AND seen > TIMESTAMP '2026-12-01 07:59:59.9999999'"))
                .hasSize(1);
        assertThat(select("seen <= '2026-12-01 07:59:59.999999999' OR day <= '2026-11-30 23:59:59.9999999'"))
                .isEmpty();
        assertThatThrownBy(() -> select("day < '2026-12-01 08:00'")).hasMessageContaining("would lose");
        assertThatThrownBy(() -> select("day <= '2026-11-30 24:00:00'")).hasMessageContaining("would lose");
        assertThatThrownBy(() -> select("'2026-12-01 08:00' <= day")).hasMessageContaining("would lose");
    }

    @Test
    void aLocalFileMayGoByTheNameThatDuckDbGivesIt(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");

        for (String ids :
                List.of("SELECT ids.id FROM'" + file + "'", "SELECT read_csv.id FROM read_csv('" + file + "')")) {
            assertThat(select("id IN (" + ids + ") AND half < 0.50000001"))
                    .as(ids)
                    .hasSize(1);
        }
    }

    @Test
    void aFineNumberIsExactWhereverItStands() {
        assertAllHold(
                "half NOT IN [0.50000001]",
                "half NOT IN (SELECT 0.50000001)",
                "half <> ALL (SELECT unnest([0.50000001, 3]) WHERE id > 1)",
                "half < (SELECT max(x) FROM (VALUES (0.50000001), (0.2)) v(x))",
                "half NOT IN (WITH p AS (SELECT 0.50000001 UNION SELECT 7) FROM p)",
                "half NOT IN (FROM unnest([0.50000001]))",
                "NOT EXISTS (FROM target JOIN (VALUES (0.50000001)) v(half) USING (half))",
                "half < 0.5 + 0.00000001",
                "half < 0.25 + 0.25 + abs(-0.00000001)",
                "half - 0.50000001 < 0",
                "half < id - 1.49999999",
                "half < coalesce(n, 0.50000001)",
                "half < CASE WHEN id = 2 THEN 0.50000001 ELSE 0 END",
                "half < greatest(half, n, 0.50000001)",
                "nullif(half, 0.50000001) IS NOT NULL",
                "(half, id) NOT IN ((0.50000001, 2), (3, 4))",
                "{a: half} <> {a: 0.50000001}",
                "list_filter([0.50000001], lambda x: x = half) = []",
                "half NOT IN (id, 0.50000001)",
                "half NOT IN [id, 0.50000001]",
                "EXISTS (FROM (SELECT 0.50000001 AS x) WHERE half < x AND id > x)",
                "half < (SELECT 0.500_000_000_000_000_000_001)",
                "half < 0.500_000_000_000_000_000_001");
    }

    @Test
    void aFineNumberChangesNothingBesideIt() {
        assertAllHold(
                "tenth IN [0.1, 0.50000001]",
                "tenth IN (SELECT 0.1 UNION ALL SELECT 0.50000001)",
                "tenth IN (id, 0.1, 0.50000001)",
                "tenth IN (0.3 - 0.2, 0.50000001)",
                "tenth = CASE id WHEN 2 THEN 0.1 WHEN 3 THEN n ELSE 0.50000001 END",
                "tenth = 0.10000001 - 0.00000001 AND tenth = (SELECT 0.10000001) - 0.00000001",
                "coalesce(tenth, 999999999) = 0.1",
                "half * 2 = id + 9007199254740993 - 9007199254740994",
                "half > id // 123456789 AND half * 0 = id // 123456789",
                "half < 0.50000001 AND 1e-1 * (id - 1) = 0.1 AND id + 9007199254740991 <> 9007199254740992",
                "EXISTS (FROM (SELECT id + 123456789 AS x) WHERE half < x AND x = 123456791 AND x > id)",
                "half IN (SELECT 0.50000001::FLOAT) AND [half] = [0.50000001]::FLOAT[]",
                "half = (SELECT approx_quantile(half, 0.333333333) FROM target)");
    }

    @Test
    void aFloatHalfwayBetweenTwoSpellingsHasBoth() {
        update("half = 232176.125", "true");

        assertAllHold("half = 232176.12", "half = 232176.13", "half > 232176.124");
    }

    @Test
    void aNumberWithAnExponentSpellsAFloatToo() {
        assertAllHold(
                "tenth = 1e-01 AND -tenth = -1E-1 AND tenth BETWEEN 1e-1 AND 1.0e-1",
                "tenth IN (1e3, 0.1) AND tenth IN [5.0000001e-1, 0.1] AND tenth IN (SELECT 1e-1)",
                "half < 5.0000001e-1 AND half < 1e300 AND tenth = 1e-1 AND id / 20 = 1e-1",
                "tenth BETWEEN -1e300 AND 0.1",
                "half < 1e300",
                "half < 0.50000001 AND id / 1 < 1" + "0".repeat(50),
                "tenth * 1e0 > 1e-1 AND tenth::DOUBLE > 1e-1 AND tenth > 1e-1::DOUBLE");
        assertThat(delete("tenth NOT IN (1e-05, 0.1)").matchedRows()).isZero();
    }

    @Test
    void aNumberThatAlsoMeetsAWiderColumnDoesNotBecomeAFloat() {
        assertAllHold(
                "id / 20 = coalesce(nullif(half, half), 1e-1)",
                "id / 20 = coalesce(nullif(half, half), nullif(tenth, tenth), 1e-1)",
                "id / 20 >= CASE WHEN id = 9 THEN half ELSE 1e-1 END",
                "id + 99999999 > CASE WHEN id = 9 THEN half ELSE 1e8 END",
                "id + 99999999 NOT BETWEEN half AND 1e8",
                "EXISTS (WITH p AS (SELECT 0.1 AS x) FROM p WHERE id / 20 = x AND tenth = x AND half < 0.50000001)");
    }

    @Test
    void anExponentSpellsAFloatInNullif() {
        assertAllHold("nullif(tenth, 1e-1) IS NULL");
    }

    @Test
    void anExponentSpellsAFloatInAQuerysColumn() {
        assertAllHold(
                "EXISTS (FROM target JOIN (SELECT 1e-1 AS tenth) USING (tenth))",
                "EXISTS (FROM target NATURAL JOIN (VALUES (1e-05, 'a'), (0.1, 'b'), (1e3, 'c')) v(tenth, label))",
                "EXISTS (FROM target JOIN (VALUES (1e-1)) v(x) ON tenth = x WHERE id / 20 = x AND x * x > 0)",
                "EXISTS (WITH p AS (SELECT 1e-1 AS x) FROM p WHERE tenth BETWEEN x AND x)",
                "(SELECT count(*) FROM target, unnest([1e-1, 2]) v(x) WHERE tenth = x) + 1 = 2",
                "EXISTS (SELECT tenth FROM target INTERSECT SELECT 1e-1)",
                "NOT EXISTS (FROM target JOIN (SELECT 5.0000001e-1 AS half) USING (half))",
                "EXISTS (FROM target JOIN (VALUES (1e-30), (0.1)) v(tenth) USING (tenth))",
                "EXISTS (FROM (SELECT 1e-30 AS tiny) WHERE abs(tenth) > tiny)",
                "tenth = greatest(1e-1, 0) AND least(tenth, 1e-1) = tenth",
                "EXISTS (FROM (SELECT 1e0 AS x) WHERE tenth * x > 1e-1 AND typeof(x) = 'DOUBLE')",
                "EXISTS (FROM (SELECT 1e-1::DOUBLE AS x) WHERE tenth > x)");
    }

    @Test
    void aRecursionThatStartsFromAnExponentIsNotRounded() {
        String steps = "(WITH RECURSIVE r(i, x) AS (SELECT 0, %s UNION ALL SELECT i + 1, %s FROM r WHERE i < 3)"
                + " SELECT x FROM r, target WHERE i = 3 AND tenth <> x) = %s";

        assertAllHold(
                steps.formatted("1e0", "x / 2", "0.125"),
                steps.formatted("1e-1", "x / 2", "0.0125"),
                steps.formatted("1e-1", "x * 10", "100"),
                steps.formatted("1e-1", "pow(0.5, i)", "0.25"));
    }

    @Test
    void anExponentThatMissesNoFloatStaysADouble() {
        assertAllHold(
                "tenth < coalesce(n, 1e308)",
                "EXISTS (FROM target JOIN (VALUES (-1e99, 1), (1, 1e99)) v(low, high) ON tenth BETWEEN low AND high)",
                "EXISTS (FROM (SELECT 1e9 AS x) WHERE tenth < x AND x * x > x)",
                "tenth IN (SELECT 1e3 UNION SELECT 0.1)");
    }

    @Test
    void aComparedSubqueryDoesNotComputeWithAnExponentAsAFloat() {
        assertAllHold(
                "(SELECT max(x + 1 - x) FROM target JOIN (VALUES (1e9)) v(x) ON tenth <= x) = 1",
                "1 IN (SELECT x + 1 - x FROM target JOIN (VALUES (1e9), (1e-1)) v(x) ON tenth < x)");
    }

    @Test
    void anExponentThatBecomesADecimalCanBeSquared() {
        String joined = "FROM target JOIN (VALUES (1e9), (-1e12), (1e-1)) v(x) ON tenth";

        assertAllHold(
                "(SELECT max(x * x) " + joined + " <= x) = 1000000000000000000",
                "(SELECT min(x * x * sign(x)) " + joined + " >= x) = -1000000000000000000000000",
                "(SELECT x * x " + joined + " = x) = 0.01",
                "(SELECT v.tenth * 2 FROM target JOIN (VALUES (1e9), (1e-1)) v(tenth) USING (tenth)) = 0.2");
    }

    @Test
    @KnownBug(value = "exponents-became-decimals", failsWith = "would lose digits as a FLOAT")
    void aHugeExponentCanStandBesideANumberThatNeedsItsFloat() {
        assertAllHold("EXISTS (FROM target JOIN (VALUES (1e308), (0.1)) v(x) ON tenth = x)");
    }

    @Test
    @KnownBug(value = "exponents-became-decimals", failsWith = "Overflow in multiplication")
    void soCanOneWhoseProductOutgrowsEveryDecimal() {
        assertAllHold("(SELECT max(x * x * x) FROM target JOIN (VALUES (1e18), (0.1)) v(x) ON tenth <= x) > 1e53");
    }

    @Test
    void aSumWithAColumnIsNotRounded() {
        assertAllHold(Stream.of(
                        "half * 4 <> $ AND half * 4 < $ AND $ > half * 4",
                        "half * 4 IS DISTINCT FROM $ AND 2::FLOAT <> $",
                        "half * 4 NOT BETWEEN $ AND 3 AND $ NOT BETWEEN 0 AND half * 4",
                        "half * 4 NOT IN ($, 0.1, id + 1) AND half * 4 NOT IN [$, 0.1]",
                        "half * 4 NOT IN (SELECT $) AND half * 4 < ALL (SELECT $ FROM target)",
                        "$ NOT IN (SELECT half * 4) AND $ NOT IN [half * 4]",
                        "CASE half * 4 WHEN $ THEN false ELSE true END",
                        "EXISTS (FROM (SELECT $ AS x) WHERE half * 4 < x AND x - id = 0.00000001)",
                        "EXISTS (SELECT 1 FROM target HAVING max(half) * 4 < sum($))",
                        "(SELECT half * 4 < $ FROM target GROUP BY half * 4 < $)",
                        "list_filter([$], lambda x: x = half * 4) = []",
                        "half * 4 < id + 0.000000000000000001 AND half * 4 > id - 0.000000000000000001",
                        "half * 33554432 < id * 8388608 + 1",
                        "pow(2, 63)::FLOAT > id + 9223372036854775805")
                .map(condition -> condition.replace("$", "id + 0.00000001"))
                .toArray(String[]::new));
        assertThat(delete("half * 4 = id + 0.00000001").matchedRows()).isZero();
        assertThat(merge("target.half * 18 < source.n + 0.00000001").matchedRows())
                .isOne();
        assertThat(select("n = 9")).hasSize(1);
    }

    @Test
    void aComputedNumberMeansTheFloatThatItSpells() {
        assertAllHold(
                "tenth = id * 0.05 AND tenth = id * 0.0500000005 AND half = id * 0.25 AND half * 4 = id",
                "tenth IN [id + 0.5, 0.1] AND tenth IN (SELECT id + 0.5 UNION SELECT 0.1)",
                "tenth BETWEEN id / 40 AND 0.1 AND tenth IN (id / 3, 0.1) AND id * 0.05 BETWEEN tenth AND 0.1",
                "(half = n + 1) IS NULL AND (half IN (n + 1, id)) IS NULL",
                "half + random()::FLOAT BETWEEN id - 2 AND id + 0.5",
                "(tenth, id) = (id * 0.05, 2) AND nullif(tenth, id * 0.05) IS NULL",
                "EXISTS (FROM target JOIN (SELECT id * 0.05 AS tenth FROM target) USING (tenth))",
                "typeof(half * (id + 0.00000001)) = 'FLOAT' AND half * (id + 0.00000001) = id - 1");
    }

    @Test
    void aChangedComparisonKeepsItsName() {
        List<String> names = new ArrayList<>();
        try (Query query = Query.prepare(
                cluster.client, "FROM (SELECT half < id FROM target) UNION ALL SELECT true", At.newest())) {
            query.read(rows -> names.add(rows.getMetaData().getColumnName(1)));
        }

        assertThat(names).containsExactly("(half < id)");
    }

    @Test
    void aTimeKeepsItsOffsetInsideANestedValue() {
        assertThat(List.of(
                        "{seen: %s}::STRUCT(n INTEGER, SEEN TIMESTAMP)",
                        "[{seen: %s}, NULL]::STRUCT(seen TIMESTAMP)[]",
                        "[[], [%s, NULL]]::TIMESTAMP[][]",
                        "if(id = 2, %s, NULL)::TIMESTAMP",
                        "[{n: 1, seen: %s}, {n: 0.5, seen: NULL}]::STRUCT(n DOUBLE, seen TIMESTAMP)[]",
                        "MAP {'a': %s}::MAP(VARCHAR, TIMESTAMP)"))
                .allSatisfy(value -> assertThatThrownBy(
                                () -> select(value.formatted("'2026-12-01 08:00:00+02'") + " IS NULL"), "%s", value)
                        .hasMessageContaining("would lose its offset"));
    }

    @Test
    void aBoundThatIsFinerThanADoubleIsExact() {
        assertAllHold(
                "pow(id, 53) < 9007199254740993",
                "pow(id, 53) NOT BETWEEN 9007199254740993 AND 9223372036854775807",
                "pow(id, 63) > (SELECT 9223372036854775807)",
                "pow(id, 53) = 9007199254740993::DOUBLE",
                "pow(id, 0) * 3.14159265358979323846 = pi()");
    }

    @Test
    void aNumberThatNoCastMakesExactIsRefused() {
        assertThat(List.of(
                        "pow(id, 53) = 9007199254740993",
                        "pow(id, 53) IN [9007199254740993]",
                        "pow(id, 53) IN (SELECT 9007199254740993)",
                        "(half * 4, 1) = (id + 0.00000001, 1)",
                        "nullif(half * 4, id + 0.00000001) IS NULL",
                        "EXISTS (FROM target JOIN (SELECT id * 0.25 + 0.00000001 AS half FROM target) USING (half))",
                        "EXISTS (SELECT half * 4 FROM target INTERSECT SELECT id + 0.00000001 FROM target)",
                        "EXISTS (FROM target JOIN (VALUES (1e-30), (0.1)) v(x) ON tenth = x WHERE x * x > 0)",
                        "EXISTS (FROM query('FROM target WHERE half < 0.50000001'))",
                        "wall IN (['2026-12-01 08:00:00+02']::TIMESTAMP[])"))
                .allSatisfy(condition ->
                        assertThatThrownBy(() -> select(condition), condition).hasMessageContaining("would lose"));
    }

    @Test
    void aHiddenColumnOfALocalFileHidesNoLiteral(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");
        Path json = Files.writeString(folder.resolve("ids.json"), "{\"id\":2}");
        String parquet = cluster.putParquet("target", "ids.parquet", "SELECT 2 AS id");

        for (String term : List.of(
                "EXISTS (SELECT filename FROM '%s')".formatted(file),
                "id IN (FROM '%s' WHERE ids.FILENAME LIKE '%%json')".formatted(json),
                "id IN (FROM '%s' WHERE file_row_number + file_index = 0)".formatted(parquet),
                "EXISTS (SELECT filename, count(*) FROM read_csv('%s') f(k) GROUP BY filename, k ORDER BY filename)"
                        .formatted(file),
                "EXISTS (FROM '%1$s' a JOIN '%1$s' b USING (id) WHERE a.filename = b.filename)".formatted(file))) {
            assertAllHold(term + " AND half < 0.50000001");
            assertThatThrownBy(() -> select(term + " AND wall = '2026-12-01 08:00:00+02'"), "%s", term)
                    .hasMessageContaining("would lose its offset");
        }
    }

    @Test
    void anUnusedQueryMayNameAMissingFile(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");

        assertAllHold("id IN (WITH unused AS (FROM '%s') FROM '%s') AND half < 0.50000001"
                .formatted(folder.resolve("missing.csv"), file));
    }

    @Test
    void whatOnlyLooksLikeATimeOrAFileIsLeftAlone(@TempDir Path folder) throws IOException {
        assertThat(select("try_cast('gate 7 12:30 or so' AS TIMESTAMP) IS NULL"))
                .hasSize(1);
        Path ids = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");
        assertThat(select("id IN (WITH \"a.csv\" AS (FROM '%s') FROM \"a.csv\") AND half < 0.50000001".formatted(ids)))
                .hasSize(1);
    }

    private void assertAllHold(String... conditions) {
        assertAll(Stream.of(conditions)
                .map(condition ->
                        () -> assertThat(select(condition)).as("%s", condition).hasSize(1)));
    }

    private List<String> select(String condition) {
        return cluster.select("SELECT id FROM target WHERE " + condition);
    }

    private void update(String set, String condition) {
        cluster.rows.update("target", List.of(Assignment.parse(set)), condition, RewriteOptions.DEFAULTS);
    }

    private RewriteReport delete(String condition) {
        return cluster.rows.delete("target", condition, RewriteOptions.DEFAULTS);
    }

    private RewriteReport merge(String condition) {
        return cluster.rows.merge(
                "target",
                cluster.file("id,n\n2,9\n"),
                List.of("id"),
                MergeClauses.UPSERT.withUpdateIf(condition),
                TextOptions.DEFAULTS,
                RewriteOptions.DEFAULTS);
    }
}
