package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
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
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        List<Integer> places = IntStream.range(0, bytes.length - Long.BYTES)
                .filter(i -> numbers.getLong(i) == AMOUNT)
                .boxed()
                .toList();
        bytes[places.get(place.equals("page") ? 0 : places.size() - 1)] ^= 64;
        Files.write(file, bytes);

        assertThatThrownBy(() -> number("SELECT sum(amount) FROM ledger." + table))
                .hasStackTraceContaining(file + " is damaged");
        assertThatThrownBy(() -> sql("UPDATE ledger.%s SET id = 5 WHERE id = 0".formatted(table)))
                .hasStackTraceContaining(file + " is damaged");
        assertThat(version(table)).isEqualTo(1);
    }
}
