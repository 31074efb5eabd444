package dev.ledgerline.rows.data;

import static dev.ledgerline.rows.data.OneColumnFile.littleEndian;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.rows.Schemas;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Float16Type;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statistics that Parquet tells readers to distrust never hide a row of a registered file. */
class ForeignStatisticsTest {
    private static final int JULIAN_DAY_OF_1970 = 2_440_588;

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder);
    }

    @Test
    void int96BoundsHaveNoOrder() throws IOException {
        byte[] early =
                littleEndian(12).putLong(1_000).putInt(JULIAN_DAY_OF_1970).array();
        byte[] late = littleEndian(12).putLong(0).putInt(JULIAN_DAY_OF_1970 + 9).array();

        register("timestamp", column(Type.INT96), bounds(late, early), early, late);

        assertFindsOne("v = TIMESTAMP '1970-01-10 00:00:00'", "v < TIMESTAMP '1970-01-02 00:00:00'");
    }

    @Test
    void theDeprecatedBoundsOrderBytesAsSigned() throws IOException {
        Statistics signed = new Statistics().setMin(text("é")).setMax(text("a"));

        register("string", strings(), signed, text("a"), text("é"));

        assertFindsOne("v = 'a'", "v = 'é'");
    }

    @Test
    void aShortenedBoundIsNoValueAndMayEndInsideACharacter() throws IOException {
        register("string", strings(), bounds(Arrays.copyOf(text("aé"), 2), text("c")), text("aé"), text("bzz"));

        assertFindsOne("v = 'aé'", "v = 'bzz'", "v > 'bz'");
    }

    @Test
    void aMaximumSaysNothingOfNaNAndZeroHasNoSign() throws IOException {
        register("double", column(Type.DOUBLE), bounds(real(0), real(5)), real(-0.0), real(5), real(Double.NaN));

        assertFindsOne("v > 1000", "v <= 0");
    }

    @Test
    void norDoesThatOfALocalFileWhichAQueryNames() throws IOException {
        register("double", column(Type.DOUBLE), bounds(real(5), real(5)), real(5), real(Double.NaN));

        for (String query : List.of(
                "SELECT a.v FROM '%s/a.parquet' WHERE v > 1000",
                "SELECT max(v) FROM '%s/*.parquet'",
                "SELECT b.w FROM t JOIN '%s/a.parquet' b(w) ON v = w WHERE w <> 5",
                "SELECT v FROM read_parquet(['%s/a.parquet'], union_by_name = true) WHERE v > 1000",
                "SELECT (SELECT max(v) FROM PARQUET_SCAN('%s/a.parquet'))",
                "SELECT v FROM '%s/a.parquet' WHERE v > 1000 AND filename <> ''",
                "SELECT v FROM read_parquet('%s/a.parquet', can_have_nan = true) WHERE v > 1000")) {
            assertThat(cluster.select(query.formatted(cluster.store("t").location())))
                    .as(query)
                    .containsExactly("(nan,)");
        }
    }

    @Test
    void aBoundThatIsNaNIsIgnored() throws IOException {
        register("double", column(Type.DOUBLE), bounds(real(Double.NaN), real(Double.NaN)), real(Double.NaN), real(1));

        assertFindsOne("v = 1");
    }

    @Test
    void decimalsOfDifferentLengthsAreSigned() throws IOException {
        SchemaElement decimals = column(Type.BYTE_ARRAY)
                .setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(30)
                .setScale(2);
        byte[] minusOneCent = {-1};
        byte[] large = {0, -1, 0};

        register("decimal(30,2)", decimals, bounds(minusOneCent, large), minusOneCent, large);

        assertFindsOne("v = -0.01", "v = 652.80");
        assertThat(plannedFiles("v > 652.80 OR v < -0.01")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet-cpp version 1.5.1-SNAPSHOT", "Polars", "parquet-mr version 1.8.1", ""})
    void theDecimalsOfAWriterThatMayMisorderThemGetBoundsFromTheRows(String writer) throws IOException {
        SchemaElement decimals = column(Type.FIXED_LEN_BYTE_ARRAY)
                .setType_length(2)
                .setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(4)
                .setScale(2);
        byte[] one = {0, 100};
        byte[] two = {0, (byte) 200};

        register("decimal(4,2)", OneColumnFile.of(writer, Map.of(), decimals, bounds(two, two), one, two));

        assertFindsOne("v = 1.00", "v = 2.00", "v < 1.5");
        assertThat(plannedFiles("v > 2.00 OR v < 1.00")).isZero();
    }

    @Test
    void anOldArrowMissesValuesOfADictionary() throws IOException {
        Statistics firstBatch = bounds(text("a"), text("a"));

        register(
                "string",
                OneColumnFile.of(
                        "parquet-cpp-arrow version 10.0.1", Map.of(), strings(), firstBatch, text("a"), text("z")));

        assertFindsOne("v = 'z'");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aFalseCountOfNullsMakesNoValueNull(int pages) throws IOException {
        cluster.client.create("sound", Schemas.table("v string"));
        cluster.putParquet("sound", "a.parquet", "FROM (VALUES (NULL), ('x')) t(v)");
        byte[] sound = Files.readAllBytes(Path.of(cluster.store("sound").location(), "a.parquet"));

        register("string", OneColumnFile.withNullsCounted(pages, sound));
        cluster.rows.append(
                "sound", List.of(Path.of(cluster.store("t").location(), "a.parquet")), AppendOptions.DEFAULTS);

        assertFindsOne("v = 'x'", "v IS NULL", "v IS NOT NULL");
        assertThat(cluster.select("FROM sound")).containsExactlyInAnyOrder("(x,)", "(NULL,)");
    }

    @Test
    void unsignedNumbersAreNotRegisteredAsSignedOnes() {
        byte[] largest = littleEndian(4).putInt(-1).array();
        SchemaElement unsigned = column(Type.INT32).setConverted_type(ConvertedType.UINT_32);

        assertThatThrownBy(() -> register("long", unsigned, bounds(largest, largest), largest))
                .hasMessageContaining("does not store the column 'v' as a long");
    }

    @Test
    void halfFloatsAreNotRegisteredAsFloats() {
        byte[] one = {0, 0x3C};
        SchemaElement half = column(Type.FIXED_LEN_BYTE_ARRAY)
                .setType_length(2)
                .setLogicalType(LogicalType.FLOAT16(new Float16Type()));

        assertThatThrownBy(() -> register("float", half, bounds(one, one), one))
                .hasMessageContaining("does not store the column 'v' as a float");
    }

    @Test
    void millisecondsAreNotTakenForMicroseconds() throws IOException {
        byte[] second = littleEndian(8).putLong(-1_000).array();

        register(
                "timestamp",
                column(Type.INT64).setConverted_type(ConvertedType.TIMESTAMP_MILLIS),
                bounds(second, second),
                second);

        assertFindsOne("v = TIMESTAMP '1969-12-31 23:59:59'");
        assertThat(plannedFiles("v > TIMESTAMP '1969-12-31 23:59:59.5'")).isZero();
    }

    @Test
    void aFileThatIsCutShortIsRefusedByName() throws IOException {
        ByteBuffer whole = OneColumnFile.of(strings(), bounds(text("a"), text("a")), text("a"));
        cluster.client.create("t", Schemas.table("v string"));
        for (int length : new int[] {0, 5, whole.limit() - 1}) {
            cluster.store("t").create("cut-" + length, whole.slice(0, length));
            String file = cluster.store("t").location() + "/cut-" + length;

            assertThatThrownBy(() -> cluster.rows.register("t", List.of(file), AppendOptions.DEFAULTS))
                    .hasMessageStartingWith(file + " cannot be read as Parquet");
        }
    }

    private void assertFindsOne(String... conditions) {
        for (String where : conditions) {
            assertThat(plannedFiles(where)).as("files where " + where).isOne();
            assertThat(cluster.select("SELECT v FROM t WHERE " + where))
                    .as("rows where " + where)
                    .hasSize(1);
        }
    }

    private int plannedFiles(String where) {
        return cluster.client.table("t").plan(PlanRequest.where(where)).toList().size();
    }

    private void register(String type, SchemaElement column, Statistics statistics, byte[]... values)
            throws IOException {
        register(type, OneColumnFile.of(column, statistics, values));
    }

    private void register(String type, ByteBuffer file) {
        cluster.client.create("t", Schemas.table("v " + type));
        cluster.store("t").create("a.parquet", file);
        cluster.rows.register("t", List.of(cluster.store("t").location() + "/a.parquet"), AppendOptions.DEFAULTS);
    }

    private static SchemaElement column(Type type) {
        return new SchemaElement("v").setType(type);
    }

    private static SchemaElement strings() {
        return column(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
    }

    private static Statistics bounds(byte[] minimum, byte[] maximum) {
        return new Statistics().setMin_value(minimum).setMax_value(maximum).setNull_count(0);
    }

    private static byte[] text(String value) {
        return value.getBytes(UTF_8);
    }

    private static byte[] real(double value) {
        return littleEndian(8).putDouble(value).array();
    }
}
