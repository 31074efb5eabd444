package dev.ledgerline.rows.data;

import static dev.ledgerline.rows.Schemas.table;
import static dev.ledgerline.rows.data.OneColumnFile.littleEndian;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A value whose meaning is in an annotation or in its writer's metadata arrives with that meaning, or is refused.
 * pyarrow 25, pandas 3, Polars 1.44 and Spark 4.1 wrote the files. In {@code bare.parquet} only Arrow's schema has the
 * types.
 */
class NotedMeaningsTest {
    private static final AppendOptions AS_STORED =
            new AppendOptions(TextOptions.DEFAULTS.withStoredTypes(true), List.of(), Map.of(), CommitOptions.NONE);

    @AutoClose
    private TestCluster cluster;

    private Path folder;

    @BeforeEach
    void start(@TempDir Path temporary) {
        folder = temporary;
        cluster = new TestCluster(folder);
    }

    @Test
    void aDurationIsItsSecondsInEveryUnitAndAtAnyDepth() {
        append("t", sample("durations"));
        append("spark", sample("spark-duration"));

        assertThat(cluster.select("SELECT DISTINCT unnest([s, ms, us, ns]) FROM t"))
                .containsExactly("(-5400.000000000,)", "(5400.000000000,)", "(NULL,)");
        assertThat(cluster.select("SELECT box FROM t WHERE s > 0"))
                .containsExactly("({'n': 7, 'legs': [5400.000000000], 'by': {k=5400.000000000}},)");
        assertThat(cluster.select("FROM spark")).containsExactly("(7, [{'n': 7, 'transit': 5400.000000000}])");
    }

    @Test
    void aDurationEntersNoColumnOfBareCountsUnlessAsked() throws IOException {
        cluster.rows.append("t", List.of(sample("durations")), AS_STORED);
        Path file = store(sample("durations"));

        assertRefusedOnEveryWayIn(file, "'s'", "duration", "--stored-types");
        cluster.rows.register("t", List.of(file.toString()), AS_STORED);
        // A table's own file is read by the table's types, as other engines read it.
        assertThat(cluster.select("SELECT s, ms FROM t WHERE s > 0"))
                .containsExactly("(5400, 5400000)", "(5400, 5400000)");
    }

    @ParameterizedTest
    @CsvSource({"period,pandas.period", "interval,pandas.interval", "spark-months,interval month"})
    void aTypeThatNoColumnCanTellApartIsRefused(String sample, String type) throws IOException {
        assertThatThrownBy(() -> append("t", sample(sample))).hasMessageContainingAll("'v'", type, "--stored-types");

        cluster.rows.append("t", List.of(sample(sample)), AS_STORED);
        assertRefusedOnEveryWayIn(store(sample(sample)), "'v", type, "--stored-types");
    }

    @Test
    void polarsTimesAndWideNumbersKeepEveryDigit() {
        append("t", sample("polars"));

        assertThat(cluster.select("FROM t"))
                .containsExactly(
                        "('08:30:00', -2, 1)",
                        "('08:30:00.000000001', 1267650600228229401496703205376, 85070591730234615865843651857942052864)");
    }

    @Test
    void typesThatOnlyArrowsSchemaNamesAreRead() {
        append("t", sample("bare"));

        assertThat(cluster.select("FROM t"))
                .containsExactly("('2026-12-01 08:00:00+00', '2026-12-01 08:00:00', 2026-12-01, '08:30:00',"
                        + " 00000000-0000-0000-0000-0000000000ff, true)");
    }

    @Test
    void aTimeOfDayIsTextIfItLiesWithinADay() throws IOException {
        SchemaElement time = column(Type.INT64)
                .setLogicalType(LogicalType.TIME(new TimeType(true, TimeUnit.MICROS(new MicroSeconds()))));

        append("t", write(file(time, littleEndian(8).putLong(30_600_500_000L).array())));

        assertThat(cluster.select("FROM t")).containsExactly("('08:30:00.5',)");
        Path late = write(file(time, littleEndian(8).putLong(90_000_000_000L).array()));
        assertThatThrownBy(() -> append("t", late)).hasMessageContainingAll("'v'", "within a day");
    }

    @Test
    void bsonIsBytes() throws IOException {
        append("t", write(file(column(Type.BYTE_ARRAY).setConverted_type(ConvertedType.BSON), new byte[] {'x'})));

        assertThat(cluster.select("SELECT typeof(v), v FROM t")).containsExactly("(BLOB, x)");
    }

    @Test
    void anAnnotationNewerThanTheReaderIsDroppedOnlyOnRequest() throws IOException {
        SchemaElement id =
                column(Type.FIXED_LEN_BYTE_ARRAY).setType_length(16).setLogicalType(LogicalType.UUID(new UUIDType()));
        // Member 14 of the union becomes 9, which is unassigned.
        String bytes = new String(file(id, new byte[16]), StandardCharsets.ISO_8859_1);
        Path file = write(bytes.replace("\u00EC\0\0", "\u009C\0\0").getBytes(StandardCharsets.ISO_8859_1));

        assertThatThrownBy(() -> append("t", file)).hasMessageContainingAll(file.toString(), "'v'", "newer");
        cluster.rows.append("t", List.of(file, file), AS_STORED);
        assertThat(cluster.select("SELECT sum(octet_length(v)) FROM t")).containsExactly("(32,)");
    }

    @Test
    void anEncodingThatCannotBeReadIsNamed() throws IOException {
        cluster.client.create("t", table("v decimal(12,2)"));

        assertRefusedOnEveryWayIn(store(sample("split")), "'v'", "BYTE_STREAM_SPLIT", "default encodings");
    }

    @Test
    void anyOtherFailureToDecodeNamesTheFileAndColumn() throws IOException {
        cluster.client.create("t", table("v timestamp"));
        Path far = write(file(
                column(Type.INT96),
                littleEndian(12).putLong(0).putInt(-100_000_000).array()));

        assertThatThrownBy(() -> append("t", far))
                .hasMessageContainingAll(far.toString(), "'v'")
                .hasMessageNotContaining("Stack Trace")
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST));
        assertThatThrownBy(() -> merge(far)).hasMessageContainingAll(far.toString(), "'v'");
    }

    private void assertRefusedOnEveryWayIn(Path file, String... words) {
        for (Runnable way : List.<Runnable>of(
                () -> append("t", file),
                () -> merge(file),
                () -> cluster.rows.register("t", List.of(file.toString()), AppendOptions.DEFAULTS))) {
            assertThatThrownBy(way::run).hasMessageContaining("a.parquet").hasMessageContainingAll(words);
        }
    }

    private void append(String table, Path file) {
        cluster.rows.append(table, List.of(file), AppendOptions.DEFAULTS);
    }

    private void merge(Path file) {
        String key = cluster.client.table("t").describe().schema().get(0).name();
        cluster.rows.merge("t", file, List.of(key), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private Path store(Path file) throws IOException {
        return Files.copy(file, Path.of(cluster.store("t").location(), "a.parquet"));
    }

    private Path write(byte[] file) throws IOException {
        return Files.write(Files.createTempFile(folder, "input", ""), file);
    }

    private static byte[] file(SchemaElement column, byte[] value) throws IOException {
        return OneColumnFile.of(column, new Statistics(), value).array();
    }

    private static SchemaElement column(Type type) {
        return new SchemaElement("v").setType(type);
    }

    private static Path sample(String name) {
        return Path.of("src/test/resources/meanings", name + ".parquet");
    }
}
