package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.memory.MemoryBudget.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitTest {
    private final PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE);

    @AfterEach
    void close() {
        fixture.close();
    }

    private void addRuns(int... sizes) {
        for (int rows : sizes) {
            fixture.files.add(
                    ScatteredRun.write(fixture.runs, rows, fixture.files.size()).run());
        }
    }

    @ParameterizedTest(name = "{0} in {1}")
    @CsvSource({"id < 50000000, 1", "id < 50000000, 7", "TRUE, 300", "id = 5000000, 300", "FALSE, 3"})
    void rangesAreDisjointCoverThePlanAndAreAboutEqual(String where, int count) {
        addRuns(150_000, 70_000, 9_000, 10, 1);
        List<String> whole = fixture.plan(where);

        Splits splits = fixture.planner.split(fixture.files, fixture.where(where), count);

        assertThat(splits.files()).isEqualTo(whole.size());
        assertThat(splits.ranges()).hasSize(count);
        List<String> pieces = new ArrayList<>();
        for (KeyRange range : splits.ranges()) {
            List<String> piece = fixture.plan(where, range);
            assertThat(piece.size()).isLessThanOrEqualTo(1 + whole.size() * 11 / 10 / count);
            pieces.addAll(piece);
        }
        assertThat(pieces.equals(whole)).isTrue();
    }

    @ParameterizedTest(name = "{0} by {1}")
    @CsvSource({"TRUE, 5000", "id < 50000000, 700", "id < 50000, 1"})
    void rangesOfASizeDependOnThePlannedPathsAlone(String where, int size) {
        addRuns(70_000, 30_000, 9_000, 10, 1);
        List<String> whole = fixture.plan(where);
        int count = (whole.size() + size - 1) / size;

        Splits splits = fixture.planner.splitEvery(fixture.files, fixture.where(where), size);
        fixture.compact();

        assertThat(fixture.planner.splitEvery(fixture.files, fixture.where(where), size))
                .isEqualTo(splits);
        assertThat(splits.ranges().stream().skip(1).map(KeyRange::from))
                .isNotEmpty()
                .containsExactlyElementsOf(IntStream.range(1, count)
                        .mapToObj(i -> whole.get(i * whole.size() / count))
                        .toList());
    }

    @Test
    void theNumberOfRangesFollowsThePlansSize() {
        addRuns(9_000, 1_001);

        assertThat(fixture.planner
                        .splitEvery(fixture.files, fixture.where(null), 1_000)
                        .ranges())
                .hasSize(11);
        assertThat(fixture.planner
                        .splitEvery(fixture.files, fixture.where("FALSE"), 1_000)
                        .ranges())
                .containsExactly(KeyRange.ALL);
    }

    @Test
    void rangesFitInMemoryThoughTheFirstPathIsMuchShorterThanTheRest() {
        String folder = "x".repeat(990);
        fixture.add(IntStream.range(0, 30_000)
                .mapToObj(file -> "{\"add\":{\"path\":\"" + (file == 0 ? "a" : folder + file) + "\",\"size\":1}}\n"));

        List<KeyRange> ranges = fixture.planner
                .splitEvery(fixture.files, fixture.where(null), 1)
                .ranges();

        assertThat((long) ranges.size() * folder.length())
                .isBetween(1L << 20, fixture.resources.memory().shareBytes(Use.PLAN) / 2);
    }
}
