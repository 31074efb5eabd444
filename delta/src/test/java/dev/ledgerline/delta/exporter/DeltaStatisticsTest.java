package dev.ledgerline.delta.exporter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaStatisticsTest {
    private final RowBatch files = new RowBatch();

    @ParameterizedTest
    @CsvSource({"timestamp, 80000, 80999", "timestamp_ntz, -2000, -1001", "timestamp, 80758, 80758"})
    void aMaximumOnAWholeMillisecondReachesItsEnd(String type, long committed, long exported) {
        files.longs(StreamId.max(0, Kind.LONG)).set(0, committed);

        loosen(DataType.parse(type));

        assertThat(files.longs(StreamId.max(0, Kind.LONG)).get(0)).isEqualTo(exported);
    }

    @Test
    void boundsOfZeroCoverBothZeros() {
        files.doubles(StreamId.min(0, Kind.DOUBLE)).set(0, 0.0);
        files.doubles(StreamId.max(0, Kind.DOUBLE)).set(0, -0.0);

        loosen(DataType.Primitive.DOUBLE);

        assertThat(files.doubles(StreamId.min(0, Kind.DOUBLE)).get(0) + " to "
                        + files.doubles(StreamId.max(0, Kind.DOUBLE)).get(0))
                .isEqualTo("-0.0 to 0.0");
    }

    private void loosen(DataType type) {
        new DeltaStatistics(TableDefinition.of(List.of(Field.of("x", type)), List.of())).loosen(files, row -> false);
    }
}
