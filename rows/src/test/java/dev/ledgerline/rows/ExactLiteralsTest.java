package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    @KnownBug(value = "literals-rounded-out-of-sight", failsWith = "Expecting empty but was")
    void aFineNumberIsExactWhereverItStands() {
        assertThat(select("half IN [0.50000001] OR half IN (SELECT 0.50000001) OR half = 0.5 + 0.00000001"
                        + " OR pow(id, 53) = 9007199254740993"))
                .isEmpty();
    }

    @Test
    @KnownBug(value = "literals-rounded-out-of-sight", failsWith = "size: 1 but was: 0")
    void aHiddenColumnOfALocalFileHidesNoLiteral(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");

        assertThat(select("EXISTS (SELECT filename FROM '" + file + "') AND half < 0.50000001"))
                .hasSize(1);
    }

    @Test
    void whatOnlyLooksLikeATimeOrAFileIsLeftAlone(@TempDir Path folder) throws IOException {
        assertThat(select("try_cast('gate 7 12:30 or so' AS TIMESTAMP) IS NULL"))
                .hasSize(1);
        Path ids = Files.writeString(folder.resolve("ids.csv"), "id\n2\n");
        assertThat(select("id IN (WITH \"a.csv\" AS (FROM '%s') FROM \"a.csv\") AND half < 0.50000001".formatted(ids)))
                .hasSize(1);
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
