package dev.ledgerline.rows.data;

import static dev.ledgerline.rows.data.OneColumnFile.littleEndian;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value in another writer's file arrives unchanged, or is refused with the file's name. */
class ForeignValuesTest {
    private static final int JULIAN_DAY_OF_1970 = 2_440_588;
    private static final Map<String, String> LEGACY = Map.of(
            "org.apache.spark.version", "4.1.0",
            "org.apache.spark.legacyDateTime", "",
            "org.apache.spark.legacyINT96", "",
            "org.apache.spark.timeZone", "Etc/GMT+8");

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @Test
    void aDecimalOfOver38DigitsIsReadExactly() throws IOException {
        Path file = store(
                "decimal(20,2)",
                Map.of(),
                wideDecimals(),
                wide("12345678901234567.89"),
                wide("-0.5"),
                wide("0"),
                wide("100"));

        append("t", file);
        cluster.commit("t", "a.parquet", null);

        assertThat(cluster.select("SELECT v, count(*) FROM t GROUP BY v"))
                .containsExactly("(-0.50, 2)", "(0.00, 2)", "(100.00, 2)", "(12345678901234567.89, 2)");
        assertThatThrownBy(() -> register(file))
                .hasMessageContaining("does not store the column 'v' as a decimal(20,2)");
        assertThatThrownBy(() -> append("new", file)).hasMessageContainingAll("decimal(76,38)", "--type");
    }

    @Test
    void aWideDecimalIsNeverRounded() throws IOException {
        Path file = store("decimal(20,2)", Map.of(), wideDecimals(), wide("1.00000000000000000000000000000000000001"));

        assertThatThrownBy(() -> append("t", file)).hasMessageContainingAll(file.toString(), "0001' does not fit");
    }

    @Test
    void nanosecondsInInt96AreRefusedOnEveryWayIn() throws IOException {
        Path file = store("timestamp", Map.of(), column(Type.INT96), int96(0, 123_456_789));
        String[] refusal = {file.toString(), "1970-01-01 00:00:00.123456789", "microseconds"};

        assertThatThrownBy(() -> append("t", file)).hasMessageContainingAll(refusal);
        assertThatThrownBy(() -> register(file)).hasMessageContainingAll(refusal);
        assertThatThrownBy(() ->
                        cluster.rows.merge("t", file, List.of("v"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS))
                .hasMessageContainingAll(refusal);
        cluster.commit("t", "a.parquet", null);
        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContainingAll(refusal);
    }

    @Test
    void int96HoldsAnyYear() throws IOException {
        register(store(
                "timestamp",
                Map.of(),
                column(Type.INT96),
                int96(-719_162, 0),
                int96(0, -1_000),
                int96(2_932_896, 1_000)));

        assertThat(cluster.select("FROM t"))
                .containsExactly(
                        "('0001-01-01 00:00:00+00',)",
                        "('1969-12-31 23:59:59.999999+00',)",
                        "('9999-12-31 00:00:00.000001+00',)");
    }

    @Test
    void legacyDatesKeepTheirMeaningThroughEveryRewrite() throws IOException {
        SchemaElement dates = column(Type.INT32).setConverted_type(ConvertedType.DATE);
        Path file = store("date", LEGACY, dates, day(-719_164), day(-141_428), day(-141_427), day(0));
        List<String> meant = List.of("(0001-01-01,)", "(1582-10-04,)", "(1582-10-15,)", "(1970-01-01,)");

        append("copied", file);
        register(file);

        assertThat(cluster.select("FROM copied")).isEqualTo(meant);
        assertThat(cluster.select("FROM t")).isEqualTo(meant);
        assertThat(cluster.select("FROM t WHERE v = DATE '0001-01-01'")).hasSize(1);
        cluster.rows.delete("t", "v = DATE '1582-10-04'", RewriteOptions.DEFAULTS);
        assertThat(cluster.select("FROM t")).containsExactly(meant.get(0), meant.get(2), meant.get(3));
        cluster.commit("t", "a.parquet", null);
        cluster.rows.optimize("t", null, 1 << 20, null);
        assertThat(cluster.select("SELECT DISTINCT v FROM t")).isEqualTo(meant);
    }

    @Test
    void aLegacyTimestampIsReadInItsWritersZone() throws IOException {
        // Midnight of 0001-01-01 at the offset -8.
        register(store(
                "timestamp",
                LEGACY,
                column(Type.INT96),
                int96(-719_164, Duration.ofHours(8).toNanos())));

        assertThat(cluster.select("FROM t")).containsExactly("('0001-01-01 08:00:00+00',)");
    }

    /** In Manila, Spark's tables and Java's rules differ by eight seconds. */
    @ParameterizedTest
    @ValueSource(strings = {"Asia/Manila", "America/Los_Angeles"})
    void anOldTimestampIsRefusedInAZoneThatHadALocalMeanTime(String zone) throws IOException {
        Map<String, String> metadata = new HashMap<>(LEGACY);
        metadata.put("org.apache.spark.timeZone", zone);
        Path file = store("timestamp", metadata, column(Type.INT96), int96(0, 0), int96(-40_000, 0));

        assertThatThrownBy(() -> append("t", file)).hasMessageContainingAll(file.toString(), "1860-06-26", "CORRECTED");
    }

    @Test
    void aLeapDayThatOnlyTheJulianCalendarHasIsRefused() throws IOException {
        // 1500-02-29.
        Path file = store("date", LEGACY, column(Type.INT32).setConverted_type(ConvertedType.DATE), day(-171_596));

        assertThatThrownBy(() -> append("t", file)).hasMessageContainingAll(file.toString(), "29 February");
    }

    @Test
    void anOldTimestampIsRefusedIfSparkNamedNoZone() throws IOException {
        Path file =
                store("timestamp", Map.of("org.apache.spark.version", "2.4.8"), column(Type.INT96), int96(-719_164, 0));

        assertThatThrownBy(() -> append("t", file))
                .hasMessageContainingAll(file.toString(), "legacy calendar", "CORRECTED");
    }

    @Test
    void bytesInAStringColumnAreItsUtf8() throws IOException {
        store("string", Map.of(), column(Type.BYTE_ARRAY), "Zürich".getBytes(StandardCharsets.UTF_8));
        cluster.commit("t", "a.parquet", null);

        assertThat(cluster.select("FROM t")).containsExactly("(Zürich,)");
    }

    /** Spark wrote the file with {@code spark.sql.parquet.writeLegacyFormat}. */
    @Test
    void listsOfTheOldKindKeepTheirShape() {
        append("t", Path.of("src/test/resources/two-level-lists.parquet"));

        assertThat(cluster.select("FROM t")).containsExactly("(1, [1, 2], [{'x': 1}], {k=[1.5]}, [[1]])");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'heavy'", "1.5::DOUBLE", "[1]", "18446744073709551615::UBIGINT", "INTERVAL 1 DAY"})
    void aMistypedFileIsNamedWithTheRemedy(String value) {
        cluster.append("t", "id,kg\n1,5\n");
        cluster.putParquet("t", "fits.parquet", "SELECT 2 AS id, 6::DOUBLE AS kg");
        String file = cluster.putParquet("t", "wrong.parquet", "SELECT 3 AS id, " + value + " AS kg");
        cluster.commit("t", "fits.parquet", null);
        assertThat(cluster.select("FROM t")).containsExactly("(1, 5)", "(2, 6)");
        cluster.commit("t", "wrong.parquet", null);

        assertThatThrownBy(() -> cluster.select("FROM t")).hasMessageContainingAll(file, "'kg'", "corrected copy");
        assertThatThrownBy(() -> cluster.rows.optimize("t", null, 1 << 20, null))
                .hasMessageContainingAll(file, "'kg'", "corrected copy");
        assertThat(cluster.select("SELECT id FROM t")).hasSize(3);
    }

    private Path store(String type, Map<String, String> metadata, SchemaElement column, byte[]... values)
            throws IOException {
        cluster.client.create("t", Schemas.table("v " + type));
        cluster.store("t")
                .create(
                        "a.parquet",
                        OneColumnFile.of("parquet-mr version 1.15.2", metadata, column, new Statistics(), values));
        return Path.of(cluster.store("t").location(), "a.parquet");
    }

    private void append(String table, Path file) {
        cluster.rows.append(table, List.of(file), AppendOptions.DEFAULTS);
    }

    private void register(Path file) {
        cluster.rows.register("t", List.of(file.toString()), AppendOptions.DEFAULTS);
    }

    private static SchemaElement column(Type type) {
        return new SchemaElement("v").setType(type);
    }

    private static SchemaElement wideDecimals() {
        return column(Type.BYTE_ARRAY)
                .setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(76)
                .setScale(38);
    }

    private static byte[] wide(String number) {
        return new BigDecimal(number).setScale(38).unscaledValue().toByteArray();
    }

    private static byte[] day(int day) {
        return littleEndian(4).putInt(day).array();
    }

    private static byte[] int96(int day, long nanos) {
        return littleEndian(12).putLong(nanos).putInt(JULIAN_DAY_OF_1970 + day).array();
    }
}
