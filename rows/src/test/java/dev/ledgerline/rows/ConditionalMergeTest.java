package dev.ledgerline.rows;

import static dev.ledgerline.rows.rewrite.MergeClauses.ALWAYS;
import static dev.ledgerline.rows.rewrite.MergeClauses.NEVER;
import static dev.ledgerline.rows.rewrite.MergeClauses.UPSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.MergeClauses;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionalMergeTest {
    private static final MergeClauses IF_NEWER = UPSERT.withUpdateIf("source.seen > target.seen");

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void threeFiles(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.append("t", "id,seen,source\n1,10,a\n");
        cluster.append("t", "id,seen,source\n2,20,b\n");
        cluster.append("t", "id,seen,source\n3,30,c\n4,,d\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aMatchThatFailsTheConditionIsNeitherChangedNorInserted(int tasks) {
        Path file = cluster.file("id,seen,source\n1,11,x\n2,19,x\n4,40,x\n5,50,x\n");
        RewriteOptions options = new RewriteOptions(false, tasks, false, null);

        RewriteReport report = cluster.rows.merge("t", file, List.of("id"), IF_NEWER, TextOptions.DEFAULTS, options);

        assertThat(rows()).containsExactly("(1, 11, x)", "(2, 20, b)", "(3, 30, c)", "(4, NULL, d)", "(5, 50, x)");
        assertThat(report).isEqualTo(new RewriteReport(4, 3, 1, 1, 0, 1, tasks));
    }

    @Test
    void aMergeThatChangesNothingTakesNoVersion() {
        assertThat(merge("id,seen\n1,9\n", IF_NEWER).version()).isEqualTo(3);
        assertThat(merge("id,seen\n", IF_NEWER.withInsertIf("source.op = 'c'")).version())
                .isEqualTo(3);
    }

    @Test
    void rowsWithOneKeyAreEachJudgedByThemselves() {
        cluster.append("t", "id,seen,source\n1,99,z\n");

        merge("id,seen\n1,50\n", IF_NEWER);

        assertThat(rows()).contains("(1, 50, a)", "(1, 99, z)").hasSize(5);
    }

    @Test
    void itCanOnlyUpdateOnlyInsertOrOnlyDelete() {
        merge("id,source\n1,x\n7,x\n", UPSERT.withInsertIf(NEVER));
        RewriteReport inserted = merge("id,source\n2,y\n8,y\n", UPSERT.withUpdateIf(NEVER));
        RewriteReport deleted = merge("id\n3\n9\n", UPSERT.withDeleteIf(ALWAYS).withInsertIf(NEVER));

        assertThat(rows()).containsExactly("(1, 10, x)", "(2, 20, b)", "(4, NULL, d)", "(8, NULL, y)");
        assertThat(inserted.rewrittenFiles()).isZero();
        assertThat(deleted.deletedRows()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "json", "parquet"})
    void aFeedOfChangesMayHaveColumnsThatTheTableLacks(String format, @TempDir Path folder) {
        Path file = folder.resolve("changes");
        String changes = "(1, 'old', 'u', 9), (1, 'new', 'u', 10), (1, 'new', 'u', 10), (2, 'b', 'd', 1),"
                + " (6, 'f', 'c', 1), (6, 'f', 'd', 2), (7, 'g', 'd', NULL), (7, 'g', 'c', 1)";
        try (Engine engine = Engine.open()) {
            engine.execute("COPY (FROM (VALUES %s) v(id, source, op, lsn)) TO '%s' (FORMAT %s)"
                    .formatted(changes, file, format));
        }
        MergeClauses clauses = UPSERT.withDeleteIf("source.op = 'd'")
                .withUpdateIf("source.source <> target.source -- changed")
                .withInsertIf("source.OP <> 'd'")
                .withNewestBy(List.of("lsn"));

        cluster.rows.merge("t", file, List.of("id"), clauses, TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);

        assertThat(rows()).containsExactly("(1, 10, new)", "(3, 30, c)", "(4, NULL, d)", "(7, NULL, g)");
    }

    @Test
    void aConditionIsNotTriedOnRowsThatItDoesNotConcern() {
        merge("id,source\n1,word\n5,7\n", UPSERT.withInsertIf("source.source::INTEGER > 0"));

        assertThat(rows()).contains("(1, 10, word)", "(5, NULL, 7)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,seen,lsn\n1,1,9\n1,2,010\n",
                "id,seen,lsn\n1,1,+9\n1,2,+10\n",
                "id,seen,lsn\n1,1,9:30\n1,2,10:15\n",
                "id,seen,lsn\n1,1,0/FF\n1,2,0/100\n",
                "{\"id\":1,\"seen\":1,\"lsn\":\"9\"}\n{\"id\":1,\"seen\":2,\"lsn\":\"10\"}\n"
            })
    void numbersInsideTextDoNotMakeAnOlderRowTheNewest(String feed) {
        assertThatThrownBy(() -> merge(feed, UPSERT.withNewestBy(List.of("lsn"))))
                .hasMessageContainingAll("'lsn' is text", "one length");
    }

    @Test
    void paddedTextAndPlainWordsTellTheNewest() {
        merge(
                "id,seen,lsn,op\n1,1,0/0FF,update\n1,2,0/100,put\n1,3,0/100,insert\n",
                UPSERT.withNewestBy(List.of("lsn", "op")));

        assertThat(rows()).contains("(1, 2, a)");
    }

    @Test
    void aDoubtfulValueInAColumnOfTheSourceNamesNoOptionOfAppend() {
        assertThatThrownBy(() -> merge("id,lsn\n1,9\n1,n/a\n", UPSERT.withNewestBy(List.of("lsn"))))
                .hasMessageContaining("--null")
                .hasMessageNotContaining("--type");
    }

    @Test
    void differentRowsThatAreEquallyNewAreRefused() {
        assertThatThrownBy(() -> merge("id,seen,source\n1,5,x\n1,6,y\n1,6,z\n", UPSERT.withNewestBy(List.of("seen"))))
                .hasMessageContainingAll("rows 2 and 3", "equally new");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            seen > 1 | Ambiguous
            target.colour = 1 | colour
            source.source = target.source | source
            random() < 0.5 | random()
            target.id IN (SELECT 1) | subquery
            source IS DISTINCT FROM target | whole row
            max(source.seen) > 1 | aggregate
            true) OR (false | malformed
            """)
    void aBadConditionIsRefusedBeforeAnythingIsStored(String condition, String cause) {
        List<String> before = cluster.storedPaths("t");

        assertThatThrownBy(() -> merge("id,seen\n77,1\n", UPSERT.withUpdateIf(condition)))
                .hasMessageContaining(cause);

        assertThat(cluster.storedPaths("t")).isEqualTo(before);
    }

    @Test
    void textThatOnlyTheSourceHasTellsTheNewestRowOnlyInAFormThatSorts() {
        MergeClauses byStamp = UPSERT.withNewestBy(List.of("stamp"));
        String feed =
                "{\"id\":1,\"source\":\"old\",\"stamp\":\"%1$s\"}{\"id\":1,\"source\":\"%2$s\",\"stamp\":\"%2$s\"}";
        Map.of(
                        "31-JAN-26", "01-FEB-26",
                        "28FEB2026", "01DEC2026",
                        "Wed, 07 Jan 2026 10:00:00 GMT", "Thu, 08 Jan 2026 10:00:00 GMT",
                        "2026-01-07 10:00:00 UTC", "2026-01-07 09:00:00 PST",
                        "9.50", "10.5",
                        "-2", "-1",
                        "12/2025", "01/2026",
                        "Q4 2025", "Q1 2026",
                        "January", "February")
                .forEach((older, newer) -> assertThatThrownBy(() -> merge(feed.formatted(older, newer), byStamp), older)
                        .hasMessageContaining("is newer"));
        Map.of(
                        "0009",
                        "0010",
                        "v1",
                        "v2",
                        "v1.8",
                        "v1.9",
                        "09.50",
                        "10.50",
                        "2025-Q4",
                        "2026-Q1",
                        "0/16B3748",
                        "0/16C0000",
                        "01ARZ3NDEKTSV4RRFFQ69G5FAV",
                        "01BX5ZZKBKACTAV9WEVGEMMVRZ")
                .forEach((older, newer) -> {
                    merge(feed.formatted(older, newer), byStamp);
                    assertThat(cluster.select("SELECT id FROM t WHERE source = '" + newer + "'"))
                            .hasSize(1);
                });
    }

    @Test
    void aFeedsOwnFieldIsNotTakenForTheColumnThatLacksItsUnderscores() {
        MergeClauses byOwn = UPSERT.withNewestBy(List.of("__source"));

        assertThatThrownBy(() -> merge("id,seen,__source\n1,3,3\n1,10,10\n", byOwn))
                .hasMessageContaining("may be the table's column 'source'");
        merge("id,source,__source\n1,old,3\n1,new,10\n", byOwn.withUpdateIf("source.__source > 5"));

        assertThat(rows()).contains("(1, 10, new)");
    }

    @Test
    void blankLinesInAListOfKeysMatterOnlyToAMergeThatInserts() {
        assertThatThrownBy(() -> merge("id\n3\n\n", UPSERT)).hasMessageContaining("--empty-rows");
        assertThat(merge("id\n3\n\n4\n\n", UPSERT.withDeleteIf(ALWAYS).withInsertIf(NEVER))
                        .deletedRows())
                .isEqualTo(2);
    }

    private RewriteReport merge(String text, MergeClauses clauses) {
        return cluster.rows.merge(
                "t", cluster.file(text), List.of("id"), clauses, TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private List<String> rows() {
        return cluster.select("SELECT id, seen, source FROM t");
    }
}
