package dev.ledgerline.rows.duck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StreamedTableTest {
    private static final String TEXTS = "['', ' ', 'NULL', NULL, ' a, ''b\" ]}=:\\', chr(0) || chr(10), '😀']";

    private final AtomicInteger made = new AtomicInteger();

    @AutoClose
    private final Engine engine = Engine.open();

    static Stream<Arguments> values() {
        DataType texts = new DataType.Array(Primitive.STRING, true);
        String times = "['infinity', '-infinity', '0044-03-15 (BC) 01:02:03.000001', '1582-10-10', '12026-01-01']";
        Map<DataType, String> values = new LinkedHashMap<>();
        values.put(Primitive.BOOLEAN, "[true, false]");
        values.put(Primitive.BYTE, "[-128, 127]");
        values.put(Primitive.LONG, "[-9223372036854775808, 9223372036854775807]");
        values.put(Primitive.FLOAT, "['nan', 'inf', '-inf', '-0.0', '0.1', '1e-45', '3.4028235e38']");
        values.put(Primitive.DOUBLE, "['nan', '-inf', '-0.0', '5e-324', '0.30000000000000004']");
        values.put(new DataType.Decimal(38, 38), "['-0." + "9".repeat(38) + "']");
        values.put(Primitive.DATE, times);
        values.put(Primitive.TIMESTAMP, times);
        values.put(Primitive.TIMESTAMP_NTZ, times);
        values.put(Primitive.STRING, TEXTS);
        values.put(Primitive.BINARY, "['', '\\x00\\xFF\\x5Cx41', 'NULL', ' ']");
        values.put(new DataType.Map(texts, texts, true), "[MAP {%1$s: %1$s, []: NULL}]".formatted(TEXTS));
        return values.entrySet().stream().map(some -> Arguments.of(some.getKey(), some.getValue()));
    }

    @ParameterizedTest
    @MethodSource("values")
    void noValueChangesOnItsWay(DataType type, String values) {
        DataType nested = new DataType.Struct(
                List.of(Field.of("it's: (a)", new DataType.Array(type, true)), Field.of("b", type)));
        String rows = "SELECT x, {\"it's: (a)\": [x], b: x} AS y FROM (SELECT %s AS x)"
                .formatted(Sql.cast("unnest(list_append(" + values + ", NULL))", type));
        try (StreamedTable table = of(List.of(Field.of("x", type), Field.of("y", nested)), 1, piece -> rows)) {
            String spelled = "SELECT (x, x IS NULL, y, hash(y), typeof(y))::VARCHAR FROM (%s)";

            assertThat(engine.list(spelled.formatted(table.selectIn(engine)), row -> row.getString(1)))
                    .isEqualTo(engine.list(spelled.formatted(rows), row -> row.getString(1)));
        }
    }

    @Test
    void eachScanGetsEveryRowOnce() {
        try (StreamedTable table = numbers(40, piece -> "SELECT range AS n FROM range(%s, %s)"
                .formatted(piece * piece * 100, (piece + 1) * (piece + 1) * 100))) {
            engine.execute("CREATE VIEW t AS " + table.selectIn(engine));

            assertThat(engine.number("SELECT count(*) FROM t")).isEqualTo(160_000);
            assertThat(engine.number("SELECT count(*) FROM t a JOIN t b ON a.n = b.n + 1"))
                    .isEqualTo(159_999);
        }
    }

    @Test
    void aLimitEndsTheScan() {
        try (StreamedTable table = numbers(1000, piece -> "SELECT range AS n FROM range(10)")) {
            assertThat(engine.list(table.selectIn(engine) + " LIMIT 15", row -> row.getLong(1)))
                    .hasSize(15);
            assertThat(made).hasValueLessThan(30);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000, 2_999_999})
    void aPieceThatFailsIsNotTakenForWhole(int row) {
        String failing = "SELECT if(range = %s, error('unfit'), range) AS n FROM range(3000000)".formatted(row);
        try (StreamedTable table = numbers(1, piece -> failing)) {
            assertThatThrownBy(() -> engine.number("SELECT sum(n) FROM (" + table.selectIn(engine) + ")"))
                    .hasMessageContaining("unfit");
            assertThat(table.failure()).containsInstanceOf(LedgerlineException.class);
        }
    }

    private StreamedTable numbers(int pieces, IntFunction<String> select) {
        return of(List.of(Field.of("n", Primitive.LONG)), pieces, select);
    }

    private StreamedTable of(List<Field> columns, int pieces, IntFunction<String> select) {
        return new StreamedTable(columns, 1_000_000, () -> new StreamedTable.Pass() {
            private final AtomicInteger next = new AtomicInteger();

            @Override
            public StreamedTable.Piece next(Engine reader) {
                made.incrementAndGet();
                int piece = next.getAndIncrement();
                return piece < pieces ? new StreamedTable.Piece(select.apply(piece), () -> {}) : null;
            }

            @Override
            public void close() {}
        });
    }
}
