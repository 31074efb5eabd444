package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts, minima, maxima and limits read few files, and give the answers of a plain table. */
@Timeout(300)
class NeedlessReadsTest {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Engine model;

    @BeforeAll
    static void fill(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        model = Engine.open();
        model.execute("CREATE TABLE t (" + AwkwardRows.DECLARATIONS + ")");
        AwkwardRows awkward = new AwkwardRows(new Random(3));
        model.execute(
                "INSERT INTO t " + awkward.select(IntStream.range(0, 60).boxed().toList()));
        copyModelTo(cluster);
    }

    private static void copyModelTo(TestCluster target) {
        target.client.create("t", AwkwardRows.TABLE);
        for (int part = 0; part < 3; part++) {
            target.rows.append(
                    "t",
                    List.of(AwkwardRows.saveParquet(model, "FROM t WHERE id % 3 = " + part)),
                    AppendOptions.DEFAULTS);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t",
                "SELECT count(*) FROM t WHERE region IS NULL",
                "SELECT count(*) FROM t WHERE length(region) = 2",
                "SELECT count(*) FROM t WHERE region = 'nowhere'",
                "SELECT region, count(1) FROM t GROUP BY ROLLUP (region)",
                "SELECT count(DISTINCT region), max(region), count(*) FILTER (region > 'f') FROM t",
                "SELECT (SELECT count(*) FROM t) - (SELECT count(region) FROM t)"
            })
    void aCountReadsNoFile(String sql) {
        assertThat(filesReadForRightAnswer(sql)).isZero();
    }

    @Test
    void minimaAndMaximaAreRightForEveryType() {
        assertThat(filesReadForRightAnswer("SELECT min(id), max(id), count(*) FROM t"))
                .isBetween(1L, 2L);
        assertThat(filesReadForRightAnswer("SELECT max(id) FROM t WHERE region IS NOT NULL"))
                .isOne();
        for (Field column : AwkwardRows.TABLE.schema()) {
            filesReadForRightAnswer("SELECT min(%1$s), max(%1$s), count(*) FROM t".formatted(Sql.name(column.name())));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(kg), count(*) FROM t",
                "SELECT count(*) FROM t WHERE id > 7",
                "SELECT min(id) FROM t WHERE id > 7",
                "SELECT min(-id), max(id, 5), arg_min(id, region || id) FROM t",
                "SELECT min(note COLLATE nocase) > '', max(id) FROM t",
                "SELECT region, min(id) FROM t GROUP BY region",
                "SELECT min(id) FILTER (region IS NULL), min(id) FILTER (region IS NOT NULL) FROM t",
                "SELECT min(id), max(id) FROM t WHERE hash(region) % 2 = 0",
                "SELECT min(id), max(id) FROM t WHERE hash(region) % 2 = 1",
                "SELECT min(id) FROM t WHERE region IS NULL UNION ALL SELECT min(id) FROM t WHERE region IS NOT NULL",
                "SELECT id, (SELECT count(*) FROM t) FROM t",
                "SELECT count(*) FROM (FROM t LIMIT 7)"
            })
    void whatTheLogCannotAnswerIsRead(String sql) {
        assertThat(filesReadForRightAnswer(sql)).isPositive();
    }

    @Test
    void looseMissingAndContradictedStatisticsChangeNoAnswer() {
        cluster.client.create("loose", Schemas.table("n long; at timestamp"));
        commit(
                "wide",
                50,
                "0001",
                "{'numRecords':2,'minValues':{'n':0},'maxValues':{'n':999,'at':'2026-12-01T08:00:00.001Z'}}");
        commit(
                "low",
                10,
                "0009",
                "{'numRecords':2,'minValues':{'n':10},'maxValues':{'n':11,'at':'2026-12-01T08:00:00.000Z'}}");
        commit(
                "middle",
                50,
                "0001",
                "{'numRecords':2,'minValues':{'n':50},'maxValues':{'n':51,'at':'2026-12-01T08:00:00.0001Z'}}");
        commit("unbounded", 90, "0", "{'numRecords':2}");
        commit("bare", 60, "0", "{}");
        commit("contradicted", 70, "0", "{'numRecords':0,'minValues':{'n':70},'maxValues':{'n':71}}");

        assertThat(cluster.select("SELECT count(*) FROM loose")).containsExactly("(12,)");
        assertThat(filesRead(cluster, "SELECT count(*) FROM loose")).isEqualTo(2);
        String all = "SELECT count(*), min(n), max(n), microsecond(max(\"at\")) FROM loose";
        assertThat(cluster.select(all)).containsExactly("(12, 10, 91, 900)");
        assertThat(filesRead(cluster, all)).isEqualTo(5);
    }

    private static void commit(String path, int first, String fraction, String statistics) {
        cluster.putParquet(
                "loose",
                path,
                "SELECT range + %s AS n, TIMESTAMPTZ '2026-12-01 08:00:00.%s' AS \"at\" FROM range(2)"
                        .formatted(first, fraction));
        cluster.commit("loose", path, statistics.replace('\'', '"'));
    }

    @Test
    void aCountOfMillionsNeedsNoFile() {
        cluster.client.create("vast", Schemas.table("n long"));
        cluster.client
                .table("vast")
                .commit(Actions.of(
                        IntStream.range(0, 30_000)
                                .mapToObj(i -> DataFile.of("f" + i, 1).withStats("{\"numRecords\":" + i + "}"))
                                .toList(),
                        List.of()));
        cluster.client.table("vast").commit(Actions.of(List.of(), List.of("f7", "f29999")));

        assertThat(cluster.select("SELECT count(*) FROM vast")).containsExactly("(449954994,)");
        assertThat(cluster.select("SELECT count(*) FROM vast", At.version(1))).containsExactly("(449985000,)");
    }

    @Test
    void aPlanOfManySplitsWithoutStatisticsIsReadWholeOrUpToItsLimit() throws IOException {
        cluster.client.create("linked", Schemas.table("n long"));
        cluster.putParquet("linked", "one", "SELECT 1::BIGINT AS n");
        Path one = Path.of(cluster.client.table("linked").describe().location(), "one");
        List<DataFile> files = new ArrayList<>();
        for (int i = 0; i < 10_100; i++) {
            files.add(DataFile.of("f" + i, Files.size(Files.createLink(one.resolveSibling("f" + i), one))));
        }
        cluster.client.table("linked").commit(Actions.of(files, List.of()));

        assertThat(filesRead(cluster, "FROM linked LIMIT 3")).isLessThan(100);
        assertThat(cluster.select("SELECT sum(n) FROM (FROM linked LIMIT 20000)"))
                .containsExactly("(10100,)");
        assertThat(cluster.select("SELECT count(*) FROM linked")).containsExactly("(10100,)");
    }

    @Test
    void wavesGiveTheRowsThatAPlainTableDoes() {
        AwkwardRows awkward = new AwkwardRows(new Random(Long.getLong("seed", 4)));
        for (int i = 0; i < Integer.getInteger("queries", 40); i++) {
            String sql = "FROM t WHERE " + awkward.condition(2) + " LIMIT 1000";
            assertThat(cluster.select(sql)).as(sql).isEqualTo(Schemas.rows(model, sql));
        }
    }

    @Test
    void wavesFromS3AreWholeOrNameTheFileThatIsMissing(@TempDir Path folder) {
        try (TestCluster remote = new TestCluster(folder, S3Server.shared().newLocation())) {
            copyModelTo(remote);
            assertThat(remote.select("FROM t LIMIT 1000")).isEqualTo(Schemas.rows(model, "FROM t"));
            assertThat(filesRead(remote, "FROM t LIMIT 1"))
                    .isLessThan(remote.livePaths("t").size());

            String lost = remote.livePaths("t").get(0);
            remote.store("t").delete(List.of(lost));
            assertThatThrownBy(() -> remote.select("FROM t LIMIT 1000"))
                    .hasMessageContaining(lost)
                    .hasMessageNotContaining("\tat ");
        }
    }

    private static long filesReadForRightAnswer(String sql) {
        assertThat(cluster.select(sql)).as(sql).isEqualTo(Schemas.rows(model, sql));
        return filesRead(cluster, sql);
    }

    private static long filesRead(TestCluster from, String sql) {
        try (Query query = from.rows.query(sql, At.newest())) {
            return query.print(OutputFormat.CSV, Writer.nullWriter()).get(0).files();
        }
    }
}
