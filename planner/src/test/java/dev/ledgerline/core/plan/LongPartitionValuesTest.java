package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.run.Part;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongPartitionValuesTest {
    private static final int PARTITIONS = 50;

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void aBlockIsJudgedInLittleMemory(int wanted) {
        try (PlannerFixture fixture = new PlannerFixture(PlannerFixture.table(List.of("p"), "p string"))) {
            Part part = fixture.write(IntStream.range(0, 4000)
                            .mapToObj(file ->
                                    "{\"add\":{\"path\":\"%04d\",\"size\":1,\"partitionValues\":{\"p\":\"%s\"}}}\n"
                                            .formatted(file, valueOf(file % PARTITIONS))))
                    .part(0);
            Filter filter =
                    Filter.of((Rule.Term) fixture.where(wanted == 0 ? "p IS NULL" : "p = '" + valueOf(wanted) + "'")
                            .rule());
            int[] expected = IntStream.range(0, part.blockRows(0))
                    .filter(row -> row % PARTITIONS == wanted)
                    .toArray();
            int[] all = new int[FacetReader.MOST_BLOCK_ROWS];
            int[] few = IntStream.range(0, part.blockRows(0))
                    .filter(row -> row % (PARTITIONS / 2) == wanted)
                    .toArray();
            FacetReader reader = new FacetReader();

            assertThat(Arrays.copyOf(all, reader.select(filter, part, 0, all))).isEqualTo(expected);
            assertThat(Arrays.copyOf(few, reader.selectAmong(filter, part, 0, few, few.length)))
                    .isEqualTo(expected);
            assertThat(reader.retainedBytes()).isLessThan(1 << 20);
        }
    }

    private static String valueOf(int partition) {
        return partition == 0 ? "" : partition + "y".repeat(1000);
    }
}
