package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.codec.BytesVector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An inline run is counted by its stored size, so it may keep little more than that. */
class InlineMemoryTest {
    @ParameterizedTest
    @CsvSource({"10, 10, true", "400, 1000, false"})
    void partitionValuesAreKeptDecodedOnlyIfTheyAreSmall(int files, int length, boolean kept) {
        try (PlannerFixture fixture = new PlannerFixture(PlannerFixture.table(List.of("p"), "p string"))) {
            Run run = fixture.write(IntStream.range(0, files)
                    .mapToObj(file -> "{\"add\":{\"path\":\"%d\",\"size\":1,\"partitionValues\":{\"p\":\"%1$d%s\"}}}\n"
                            .formatted(file, "x".repeat(length))));

            assertThat(run.ref().isInline()).isTrue();
            BytesVector first = partitionValuesOf(run);
            assertThat(partitionValuesOf(run) == first).isEqualTo(kept);
        }
    }

    private static BytesVector partitionValuesOf(Run run) {
        EntryCursor entry = run.entries();
        entry.advance();
        return entry.partitionDictionary();
    }
}
