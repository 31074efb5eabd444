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

    private RewriteReport merge(String text, MergeClauses clauses) {
        return cluster.rows.merge(
                "t", cluster.file(text), List.of("id"), clauses, TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private List<String> rows() {
        return cluster.select("SELECT id, seen, source FROM t");
    }
}
