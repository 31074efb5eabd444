package dev.ledgerline.rows;

import static dev.ledgerline.rows.Schemas.table;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.rows.verify.ParquetCheck;
import dev.ledgerline.s3.S3Server;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bit of a stored number flips, which leaves the file valid Parquet with true statistics. */
class DamagedFilesTest {
    private static final long AMOUNT = 0x1234_5678_9ABC_DEF1L;
    private static final String ROWS = "id,amount\n1,0\n2," + AMOUNT + "\n3," + Long.MAX_VALUE + "\n";

    @TempDir
    private Path folder;

    @AutoClose
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noCommandReadsOrRewritesADamagedFile(boolean inS3) throws IOException {
        start(inS3 ? new TestCluster(folder, S3Server.shared().newLocation()) : new TestCluster(folder));
        String path = cluster.livePaths("t").get(0);
        cluster.append("t", "id,amount\n4,4\n");
        Path copy = damage(path);
        String location = cluster.store("t").location() + "/" + path;
        List<String> stored = cluster.storedPaths("t");

        for (ThrowingCallable command : List.<ThrowingCallable>of(
                () -> cluster.select("SELECT amount FROM t"),
                () -> cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS),
                () -> merge("id,amount\n1,5\n"),
                () -> cluster.rows.optimize("t", null, 1 << 20, null),
                () -> cluster.rows.append("t", List.of(Path.of(location)), AppendOptions.DEFAULTS),
                () -> cluster.rows.register("t", List.of(location), AppendOptions.DEFAULTS))) {
            assertThatThrownBy(command).hasMessageContaining(location + " is damaged");
        }
        assertThatThrownBy(() -> cluster.rows.append("t", List.of(copy), AppendOptions.DEFAULTS))
                .hasMessageContaining(copy + " is damaged");

        assertThat(problems()).singleElement().asString().startsWith(location + " is damaged");
        assertThat(cluster.storedPaths("t")).isEqualTo(stored);
        assertThat(cluster.select("SELECT amount FROM t WHERE id = 4")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge", "delete", "optimize"})
    void rewrittenFilesHaveChecksumsToo(String command) throws IOException {
        start(new TestCluster(folder));
        switch (command) {
            case "merge" -> merge("id,amount\n1,5\n");
            case "delete" -> cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
            default -> {
                cluster.append("t", "id,amount\n4,4\n");
                cluster.rows.optimize("t", null, 1 << 20, null);
            }
        }
        assertThat(problems()).isEmpty();
        String path = cluster.livePaths("t").get(0);

        damage(path);

        assertThatThrownBy(() -> cluster.select("SELECT amount FROM t")).hasMessageContaining(path + " is damaged");
    }

    @Test
    void aPathThatIsAddedAgainWithAnotherWritersFileReadsAsThatFile() {
        start(new TestCluster(folder));
        String path = cluster.livePaths("t").get(0);
        cluster.store("t").delete(List.of(path));
        cluster.putParquet("t", path, "SELECT 7::BIGINT AS id, 8::BIGINT AS amount");
        cluster.commit("t", path, null);

        assertThat(cluster.select("SELECT * FROM t WHERE id = 7")).hasSize(1);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anotherOfTheTablesFilesInAFilesPlaceIsRefused() throws IOException {
        start(new TestCluster(folder));
        Path first = onlyFile();
        cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
        Files.write(onlyFile(), Files.readAllBytes(first));

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining("but was committed with");
    }

    @Test
    void soIsOneWithTheSameSizeAndStatisticsUntilItIsCommitted() throws IOException {
        start(new TestCluster(folder));
        Path first = onlyFile();
        cluster.rows.delete("t", "id > 0", RewriteOptions.DEFAULTS);
        cluster.append("t", ROWS.replace(Long.toString(AMOUNT), Long.toString(AMOUNT + 1)));
        assertThat(onlyFile()).hasSize(Files.size(first));
        Files.write(onlyFile(), Files.readAllBytes(first));

        String refusal = "is not the file that was committed";
        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining(refusal);
        assertThatThrownBy(() -> merge("id,amount\n1,5\n")).hasMessageContaining(refusal);
        assertThat(problems()).singleElement().asString().contains(refusal);

        cluster.commit("t", cluster.livePaths("t").get(0), null);
        assertThat(cluster.select("FROM t WHERE amount = " + AMOUNT)).hasSize(1);
    }

    @Test
    void soIsAnotherWritersFile() {
        start(new TestCluster(folder));
        String path = cluster.livePaths("t").get(0);
        cluster.store("t").delete(List.of(path));
        cluster.putParquet("t", path, "SELECT 7::BIGINT AS id, 8::BIGINT AS amount");

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining("is not the file that was committed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aFileThatIsCutShortIsDamaged(int keptBytes) throws IOException {
        start(new TestCluster(folder));
        Files.write(onlyFile(), Arrays.copyOf(Files.readAllBytes(onlyFile()), keptBytes));

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining("is damaged: it has " + keptBytes);
    }

    @Test
    void anotherWritersPageChecksumsAreTested() throws IOException {
        startWithForeignFile(true);
        assertThat(cluster.select("FROM t")).hasSize(1);

        Path copy = damage("a.parquet");

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining("a.parquet is damaged");
        assertThatThrownBy(() -> cluster.rows.append("t", List.of(copy), AppendOptions.DEFAULTS))
                .hasMessageContaining(copy + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegisteredFileIsTestedByItsEntrysChecksum(boolean withVector) throws IOException {
        cluster = new TestCluster(folder);
        cluster.client.create(
                "t", table("id long; amount long").withProperties(Map.of("deletionVectors", "" + withVector)));
        cluster.putParquet("t", "a.parquet", "SELECT range AS id, 2 * range AS amount FROM range(100)");
        String location = cluster.store("t").location() + "/a.parquet";
        cluster.rows.register("t", List.of(location), AppendOptions.DEFAULTS);
        cluster.append("t", "id,amount\n400,4\n");
        if (withVector) {
            cluster.rows.delete("t", "id = 7", RewriteOptions.DEFAULTS);
        }
        cluster.client.table("t").checkpoint(true);
        assertThat(cluster.select("FROM t")).hasSize(withVector ? 100 : 101);

        cluster.store("t").delete(List.of("a.parquet"));
        cluster.putParquet("t", "a.parquet", "SELECT range AS id, range AS amount FROM range(100)");

        for (ThrowingCallable command : List.<ThrowingCallable>of(
                () -> cluster.select("FROM t"),
                () -> cluster.select("SELECT min(id) FROM t"),
                () -> merge("id,amount\n1,5\n"),
                () -> cluster.rows.optimize("t", null, 1 << 20, null))) {
            assertThatThrownBy(command).hasMessageContaining(location + " is damaged: its crc32c is");
        }
    }

    @Test
    void aFlippedBitIsFoundUntilTheFileIsRegisteredAgain() throws IOException {
        startWithForeignFile(false);
        List<String> location = List.of(cluster.store("t").location() + "/a.parquet");
        CRC32C sum = new CRC32C();
        sum.update(Files.readAllBytes(onlyFile()));
        TableClient table = cluster.client.table("t");
        DataFile entry = DataFile.of("a.parquet", Files.size(onlyFile())).withCrc32c(sum.getValue());
        table.commit(Actions.of(List.of(entry), List.of()));
        assertThat(cluster.select("FROM t")).hasSize(1);

        damage("a.parquet");

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContaining("committed with " + sum.getValue());
        assertThat(problems()).singleElement().asString().contains("its crc32c is");
        cluster.rows.register("t", location, AppendOptions.DEFAULTS);
        assertThat(cluster.select("FROM t")).hasSize(1);
    }

    @Test
    @KnownBug(value = "damaged-files-without-checksums", failsWith = "the refusal of a damaged file")
    void aDamagedFileWithoutAnyChecksumIsRefused() throws IOException {
        startWithForeignFile(false);
        damage("a.parquet");

        assertThat(catchThrowable(() -> cluster.select("FROM t")))
                .as("the refusal of a damaged file")
                .isNotNull();
    }

    @Test
    @KnownBug(value = "false-statistics-hide-rows", failsWith = "the row beyond the false maximum")
    void aFalseMaximumHidesNoRow() throws IOException {
        startWithForeignFile(false);
        cluster.commit("t", "a.parquet", "{\"numRecords\":1,\"maxValues\":{\"amount\":5}}");

        assertThat(cluster.select("FROM t WHERE amount > 5"))
                .as("the row beyond the false maximum")
                .hasSize(1);
    }

    private Path onlyFile() {
        return Path.of(cluster.store("t").location(), cluster.livePaths("t").get(0));
    }

    private void startWithForeignFile(boolean withPageChecksum) throws IOException {
        byte[] value = ByteBuffer.allocate(8).putLong(Long.reverseBytes(AMOUNT)).array();
        CRC32 checksum = new CRC32();
        checksum.update(value);
        PageHeader page = new PageHeader(PageType.DATA_PAGE, 8, 8)
                .setData_page_header(new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write("PAR1".getBytes(US_ASCII));
        Util.writePageHeader(withPageChecksum ? page.setCrc((int) checksum.getValue()) : page, file);
        file.write(value);
        int end = file.size();
        ColumnMetaData column = new ColumnMetaData(
                Type.INT64,
                List.of(Encoding.PLAIN),
                List.of("amount"),
                CompressionCodec.UNCOMPRESSED,
                1,
                end - 4,
                end - 4,
                4);
        List<SchemaElement> schema = List.of(
                new SchemaElement("row").setNum_children(1),
                new SchemaElement("amount").setType(Type.INT64).setRepetition_type(FieldRepetitionType.REQUIRED));
        RowGroup group = new RowGroup(List.of(new ColumnChunk(4).setMeta_data(column)), end - 4, 1);
        Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(group)), file);
        file.write(ByteBuffer.allocate(4)
                .putInt(Integer.reverseBytes(file.size() - end))
                .array());
        file.write("PAR1".getBytes(US_ASCII));

        cluster = new TestCluster(folder);
        cluster.client.create("t", table("amount long"));
        cluster.store("t").create("a.parquet", ByteBuffer.wrap(file.toByteArray()));
        cluster.commit("t", "a.parquet", null);
    }

    private void start(TestCluster started) {
        cluster = started;
        cluster.client.create("t", table("id long; amount long"));
        cluster.append("t", ROWS);
    }

    private void merge(String rows) {
        cluster.rows.merge("t", cluster.file(rows), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    /** Returns a copy of the damaged file. */
    private Path damage(String path) throws IOException {
        Store store = cluster.store("t");
        Path copy = folder.resolve("copy.parquet");
        store.getFile(path, 0, copy);
        byte[] bytes = Files.readAllBytes(copy);
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int at = IntStream.range(0, bytes.length - Long.BYTES)
                .filter(i -> numbers.getLong(i) == AMOUNT)
                .findFirst()
                .orElseThrow();
        bytes[at] ^= 64;
        store.delete(List.of(path));
        store.putFile(path, Files.write(folder.resolve("damaged"), bytes));
        return Files.write(copy, bytes);
    }

    private List<String> problems() {
        TableClient table = cluster.client.table("t");
        return new ParquetCheck()
                .problemsOf(
                        table.describe(),
                        table.plan(PlanRequest.ALL.withStats(true)).toList(),
                        notice -> {});
    }
}
