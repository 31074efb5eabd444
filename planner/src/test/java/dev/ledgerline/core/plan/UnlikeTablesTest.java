package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One planner serves all the tables of a process. */
class UnlikeTablesTest {
    private static final int FILES = 2000;

    @ParameterizedTest
    @ValueSource(strings = {"date", "double", "decimal(30,2)"})
    void anotherTablesPartitionTypeNeverShapesAnIndex(String otherType) {
        try (PlannerFixture fixture = new PlannerFixture(PlannerFixture.table(List.of("p"), "p string", "id long"))) {
            fixture.planner.select(
                    List.of(),
                    Condition.parse("p IS NULL", PlannerFixture.table(List.of("p"), "p " + otherType, "id long")));
            fixture.add(files("first"));
            fixture.plan("p IS NULL");
            fixture.planner.indexer().build(fixture.files.get(0).run(), fixture.columnOf("p IS NULL"), Duration.ZERO);

            Run second = fixture.write(files("second"));
            fixture.planner.indexer().build(second, fixture.columnOf("p IS NULL"), Duration.ZERO);
            fixture.files.add(MaskedRun.whole(second));

            assertThat(fixture.plan("p IS NULL")).hasSize(2 * FILES / 100);
            assertThat(fixture.explain("p IS NULL").terms().get(0).indexesUsed())
                    .isEqualTo(2);
        }
    }

    private static Stream<String> files(String prefix) {
        return IntStream.range(0, FILES)
                .mapToObj(file -> "{\"add\":{\"path\":\"%s-%d\",\"size\":1,\"partitionValues\":{\"p\":%s}}}\n"
                        .formatted(prefix, file, file % 100 == 0 ? "null" : "\"eu\""));
    }
}
