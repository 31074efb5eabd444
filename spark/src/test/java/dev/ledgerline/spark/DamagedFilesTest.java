package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamagedFilesTest extends OnSpark {
    private static final long AMOUNT = 0x1234_5678_9ABC_DEF1L;

    /** The number stands in a page, and as the maximum in the footer. */
    @ParameterizedTest
    @CsvSource({"spark,page", "spark,footer", "append,page", "append,footer"})
    void aFlippedBitFailsReadsAndRewrites(String writer, String place) throws IOException {
        String table = "damaged_" + writer + "_" + place;
        sql("CREATE TABLE ledger.%s (id BIGINT, amount BIGINT)".formatted(table));
        if (writer.equals("spark")) {
            sql("INSERT INTO ledger.%s SELECT id, id * %dL FROM range(0, 2, 1, 1)".formatted(table, AMOUNT));
        } else {
            Path rows = Files.writeString(FOLDER.resolve(table + ".csv"), "id,amount\n0,0\n1," + AMOUNT + "\n");
            product.output("append", table, rows.toString());
        }
        assertThat(number("SELECT sum(amount) FROM ledger." + table)).isEqualTo(AMOUNT);
        Path file = Path.of(
                client.table(table).describe().location(), paths(table, "true").get(0));
        flip(file, place);

        assertThatThrownBy(() -> number("SELECT sum(amount) FROM ledger." + table))
                .hasStackTraceContaining(file + " is damaged");
        assertThatThrownBy(() -> sql("UPDATE ledger.%s SET id = 5 WHERE id = 0".formatted(table)))
                .hasStackTraceContaining(file + " is damaged");
        assertThat(version(table)).isEqualTo(1);
    }

    @Test
    void aSoundFileOfTheSameSizeInAnothersPlaceFailsARead() throws IOException {
        sql("CREATE TABLE ledger.swapped AS SELECT 1L AS id");
        sql("INSERT INTO ledger.swapped VALUES (2L)");
        Path folder = Path.of(client.table("swapped").describe().location());
        List<Path> files =
                paths("swapped", "true").stream().map(folder::resolve).toList();
        assertThat(files.get(0)).hasSize(Files.size(files.get(1)));
        Files.write(files.get(0), Files.readAllBytes(files.get(1)));

        assertThatThrownBy(() -> number("SELECT sum(id) FROM ledger.swapped"))
                .hasStackTraceContaining("is not the file that was committed");
    }

    @Test
    void soDoesOneInThePlaceOfARegisteredFile() throws IOException {
        sql("CREATE TABLE ledger.registered AS SELECT 1L AS id");
        Path folder = Path.of(client.table("registered").describe().location());
        Path file = Files.copy(folder.resolve(paths("registered", "true").get(0)), folder.resolve("a.parquet"));
        product.output("append", "registered", "--register", file.toString());
        sql("INSERT INTO ledger.registered VALUES (2L)");
        assertThat(number("SELECT sum(id) FROM ledger.registered")).isEqualTo(4);
        Files.write(
                file,
                Files.readAllBytes(folder.resolve(paths("registered", "id = 2").get(0))));

        assertThatThrownBy(() -> number("SELECT sum(id) FROM ledger.registered"))
                .hasStackTraceContaining(file + " is damaged: its crc32c is");
    }

    @Test
    void rangesFromS3AreTestedToo() throws IOException {
        sql("CREATE TABLE bucket.damaged AS SELECT id * %dL AS amount FROM range(0, 2, 1, 1)".formatted(AMOUNT));
        String path = spark.sql("SELECT _file FROM bucket.damaged").first().getString(0);
        String folder;
        try (LedgerlineClient inS3 =
                LedgerlineClient.connect(spark.conf().get("spark.sql.catalog.bucket.coordinator"))) {
            folder = inS3.table("damaged").describe().location();
        }
        Store store = Stores.open(folder);
        Path copy = FOLDER.resolve("damaged.parquet");
        store.getFile(path, 0, copy);
        flip(copy, "page");
        store.delete(List.of(path));
        store.putFile(path, copy);

        assertThatThrownBy(() -> number("SELECT sum(amount) FROM bucket.damaged"))
                .hasStackTraceContaining(folder + "/" + path + " is damaged");
    }

    private static void flip(Path file, String place) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        List<Integer> places = IntStream.range(0, bytes.length - Long.BYTES)
                .filter(i -> numbers.getLong(i) == AMOUNT)
                .boxed()
                .toList();
        bytes[places.get(place.equals("page") ? 0 : places.size() - 1)] ^= 64;
        Files.write(file, bytes);
    }
}
