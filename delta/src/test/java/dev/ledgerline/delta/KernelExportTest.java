package dev.ledgerline.delta;

import static dev.ledgerline.api.schema.DataType.Primitive.DATE;
import static dev.ledgerline.api.schema.DataType.Primitive.DOUBLE;
import static dev.ledgerline.api.schema.DataType.Primitive.FLOAT;
import static dev.ledgerline.api.schema.DataType.Primitive.INTEGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Table;
import io.delta.kernel.expressions.AlwaysTrue;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Literal;
import io.delta.kernel.expressions.Predicate;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values whose usual spelling in a log Delta Kernel takes for another value. */
class KernelExportTest {
    @AutoClose
    private Workspace workspace;

    @BeforeEach
    void open(@TempDir Path folder) {
        workspace = new Workspace(folder);
    }

    static List<Arguments> minimums() {
        return List.of(
                arguments(DOUBLE, "-0.0", Literal.ofDouble(-0.0), Literal.ofDouble(-1)),
                arguments(FLOAT, "-0.0", Literal.ofFloat(-0.0f), Literal.ofFloat(-1)),
                arguments(DATE, "\"1582-10-10\"", day("1582-10-10"), day("1583-01-01")));
    }

    @ParameterizedTest
    @MethodSource("minimums")
    void aFileIsKeptForItsMinimum(DataType type, String json, Literal held, Literal absent) throws IOException {
        create(type, List.of());
        String stats = """
                {"numRecords":1,"minValues":{"id":1,"x":%s},"maxValues":{"id":1,"x":%1$s},"nullCount":{"id":0,"x":0}}""".formatted(json);
        String columns = "1 AS id, CAST('%s' AS %s) AS x".formatted(json.replace("\"", ""), type);
        add("a", columns, Map.of(), stats);
        add("b", columns, Map.of(), stats);

        Path exported = workspace.export();

        assertThat(Delta.readWithKernel(exported, new Predicate("=", new Column("x"), held)))
                .hasSize(2);
        assertThat(Delta.readWithKernel(exported, new Predicate("=", new Column("x"), absent)))
                .hasSizeLessThan(2);
    }

    @Test
    void textThatLooksLikeAZeroBoundStaysText() {
        create(DataType.Primitive.STRING, List.of());
        String stats = """
                {"numRecords":1,"minValues":{"id":1,"x":"\\":-0.0,"},"nullCount":{"id":0,"x":0}}""";
        add("a", "1 AS id, '\":-0.0,' AS x", Map.of(), stats);

        assertThat(Delta.read(workspace.export()).where("x = '\":-0.0,'").count())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"DATE, 1582-10-05", "TIMESTAMP_NTZ, 1582-10-14 23:59:59"})
    void aPartitionOnADayThatKernelLacksIsKeptFromItAlone(DataType.Primitive type, String value) throws Exception {
        Path exported = exportPartition(type, value);

        assertThatThrownBy(() -> Delta.countRowsWithKernel(exported)).isInstanceOf(IllegalArgumentException.class);
        assertThat(workspace.notices()).anyMatch(notice -> notice.contains("October 1582"));
        assertThat(Delta.rows(Delta.read(exported).selectExpr("CAST(x AS STRING)")))
                .containsExactly("{\"x\":\"" + value + "\"}");
        assertThat(Programs.withDeltaRs("read_last_column.py", exported).lines())
                .containsOnly(value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1582-10-04", "1582-10-15"})
    void kernelReadsTheDaysBesideThose(String day) throws IOException {
        assertThat(Delta.readWithKernel(exportPartition(DATE, day), AlwaysTrue.ALWAYS_TRUE))
                .map(row -> LocalDate.ofEpochDay(row.getInt(1)).toString())
                .containsExactly(day);
    }

    private static Literal day(String text) {
        return Literal.ofDate((int) LocalDate.parse(text).toEpochDay());
    }

    private Path exportPartition(DataType type, String value) {
        create(type, List.of("x"));
        add("x=" + value.replace(":", "%3A"), "1 AS id", Map.of("x", value), null);
        return workspace.export(At.newest(), workspace.tableFolder());
    }

    private void create(DataType type, List<String> partitionBy) {
        TableDefinition table = TableDefinition.of(List.of(Field.of("id", INTEGER), Field.of("x", type)), partitionBy);
        workspace.withLedger(ledger -> ledger.create(Workspace.TABLE, table));
    }

    private void add(String folder, String columns, Map<String, String> partitionValues, String stats) {
        File written = workspace.tableFolder().resolve(folder).toFile();
        Delta.spark().sql("SELECT " + columns).write().parquet(written.toString());
        File file = written.listFiles((parent, name) -> name.endsWith(".parquet"))[0];
        workspace.withLedger(ledger -> {
            Table table = ledger.table(Workspace.TABLE);
            try (ChangeBuilder change = table.newChange()) {
                change.add(folder + "/" + file.getName(), file.length(), 0, partitionValues, stats, true);
                return table.commit(change.finish(), CommitOptions.NONE);
            }
        });
    }
}
