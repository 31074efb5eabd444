package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries read only the row groups and columns that they need, and test all that they read. */
@Timeout(300)
class LargeFilesTest {
    private static final TableDefinition TABLE = TableDefinition.of(
            Stream.concat(
                            Schemas.fields(
                                    "id long; code string; at timestamp; fee decimal(20,2); kg double; noise string")
                                    .stream(),
                            Stream.of(Field.of("box", Schemas.struct("n long"))))
                    .toList(),
            List.of());
    private static final String ROWS = """
            SELECT range AS id, printf('c%06d', range) AS code, to_timestamp(range) AS "at",
                (range / 4 - 9)::DECIMAL(20, 2) AS fee,
                if(range = 5, 'NaN'::DOUBLE, range) AS kg, md5(range::TEXT) AS noise, {n: nullif(-range, -7)} AS box
            FROM range(400000)""";

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private final Engine model = Engine.open();

    private String path;
    private long fileBytes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueryReadsLittleOfAPackedFile(boolean inS3) {
        pack(inS3);
        cluster.rows.delete("t", "id IN (1, 200001, 399999)", RewriteOptions.DEFAULTS);
        model.execute("DELETE FROM t WHERE id IN (1, 200001, 399999)");
        assertThat(cluster.livePaths("t")).containsExactly(path);

        for (String where : List.of(
                "id IN (200000, 200001, 399998, 399999)",
                "code = 'c200002'",
                "code LIKE 'c32767%'",
                "\"at\" BETWEEN '1970-01-02' AND '1970-01-02 00:00:02'",
                "fee < -8.5",
                "box.n = -32768 OR id = 32767")) {
            assertThat(bytesReadForRightAnswer("FROM t WHERE " + where))
                    .as(where)
                    .isLessThan(fileBytes / 4);
        }
        assertThat(bytesReadForRightAnswer("SELECT sum(id), count(*) FROM t")).isLessThan(fileBytes / 4);
        assertThat(bytesReadForRightAnswer("SELECT count(*) FROM t WHERE id = -1 OR id = 3"))
                .isLessThan(fileBytes / 16);
        bytesReadForRightAnswer("SELECT id FROM t WHERE kg > 1e9 OR box.n IS NULL");
        bytesReadForRightAnswer("SELECT sum(id), max(noise) FROM (FROM t WHERE id > 9 LIMIT 500000)");
        bytesReadForRightAnswer("SELECT min(id), max(id), count(*) FROM t");
        assertThat(cluster.readsFor("SELECT length(noise) FROM t LIMIT 1", List.of("(32,)")))
                .extracting(Query.FilesRead::files)
                .containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageIsRefusedWhereItIsRead(boolean inS3) throws IOException {
        pack(inS3);
        Path copy = folder.resolve("copy.parquet");
        cluster.store("t").getFile(path, 0, copy);
        byte[] bytes = Files.readAllBytes(copy);
        bytes[
                (int) model.number("SELECT data_page_offset + total_compressed_size // 2 FROM parquet_metadata('" + copy
                        + "') WHERE row_group_id = 0 AND path_in_schema = 'noise'")] ^= 1;
        cluster.store("t").delete(List.of(path));
        cluster.store("t").putFile(path, Files.write(copy, bytes));

        for (String sql : List.of("FROM t WHERE id = 7", "SELECT sum(length(noise)) FROM t", "FROM t LIMIT 400000")) {
            assertThatThrownBy(() -> cluster.select(sql)).hasMessageContaining(path + " is damaged");
        }
        bytesReadForRightAnswer("FROM t WHERE id = 300000");
        bytesReadForRightAnswer("SELECT sum(id) FROM t");
    }

    @Test
    void anotherWritersFileIsCutToo() {
        cluster = new TestCluster(folder, S3Server.shared().newLocation());
        cluster.client.create("t", TABLE);
        cluster.putParquet("t", "a.parquet", ROWS);
        cluster.commit("t", "a.parquet", null);
        model.execute("CREATE TABLE t AS " + ROWS);

        assertThat(bytesReadForRightAnswer("SELECT code, box FROM t WHERE id = 300000"))
                .isLessThan(cluster.store("t").size("a.parquet") / 8);
    }

    @Test
    void aResultIsWrittenAsParquetExactlyAndIdleTermsAreNamed() throws IOException {
        cluster = new TestCluster(folder);
        cluster.client.create("t", Schemas.table("id long; code string"));
        cluster.append("t", "id,code\n9007199254740993,A\n2,A\n3,b\n");
        String sql =
                "SELECT sum(id) AS total, {\"HUGEINT\": [sum(id)]} AS box FROM t WHERE lower(code) = 'a' AND id > 0;";
        Path result = folder.resolve("result.parquet");

        try (Query query = cluster.rows.query(sql, At.newest());
                OutputStream out = Files.newOutputStream(result)) {
            assertThat(query.writeParquet(out).get(0).plan().idleTerms()).containsExactly("lower(code) = 'a'");
        }

        assertThat(model.text("SELECT concat(total, box) FROM '" + result + "'"))
                .isEqualTo("9007199254740995{'HUGEINT': [9007199254740995]}");
    }

    private void pack(boolean inS3) {
        cluster = inS3 ? new TestCluster(folder, S3Server.shared().newLocation()) : new TestCluster(folder);
        cluster.client.create("t", TABLE.withProperties(Map.of("clusterBy", "id", "deletionVectors", "true")));
        model.execute("CREATE TABLE t AS " + ROWS);
        for (int half = 0; half < 2; half++) {
            cluster.rows.append(
                    "t",
                    List.of(AwkwardRows.saveParquet(model, "FROM t WHERE id % 2 = " + half)),
                    AppendOptions.DEFAULTS);
        }
        cluster.rows.optimize("t", null, 128 << 20, null);
        assertThat(cluster.livePaths("t")).hasSize(1);
        path = cluster.livePaths("t").get(0);
        fileBytes = cluster.store("t").size(path);
    }

    private long bytesReadForRightAnswer(String sql) {
        return cluster.readsFor(sql, Schemas.rows(model, sql)).get(0).bytes();
    }
}
