package dev.ledgerline.core.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.plan.encode.PlanFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class ColumnIndexTest {
    private static final long NEEDLE = 41_000_000;

    private static ScatteredRun add(PlannerFixture fixture, int rows) {
        ScatteredRun run = ScatteredRun.write(fixture.runs, rows, fixture.files.size());
        fixture.files.add(run.run());
        return run;
    }

    private static RoaringBitmap select(PlannerFixture fixture, String sql) {
        return fixture.planner.select(fixture.files, fixture.where(sql)).get(0);
    }

    @Test
    void aColumnsSecondUseReadsAFewPagesAndNoBlocks() {
        // So little memory that the builder spills.
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE, TestResources.create(110L << 20))) {
            ScatteredRun run = add(fixture, 1_200_000);
            for (String sql : List.of("id = " + NEEDLE, "url = '" + ScatteredRun.url(NEEDLE) + "'")) {
                assertThat(select(fixture, sql)).isEqualTo(run.rowsOverlapping(NEEDLE, NEEDLE));
                fixture.awaitIndexes();

                Explanation.Term term = fixture.explain(sql).terms().get(0);
                assertThat(term.indexesUsed()).isOne();
                assertThat(term.blocksRead()).isZero();
                assertThat(term.indexPagesRead()).as("of 9,400").isLessThan(40);
            }
            Random random = new Random(1);
            for (long width = 1; width < ScatteredRun.IDS; width *= 3) {
                long from = random.nextLong(ScatteredRun.IDS - width);
                RoaringBitmap expected = run.rowsOverlapping(from, from + width);
                assertThat(select(fixture, "id BETWEEN %d AND %d".formatted(from, from + width)))
                        .isEqualTo(expected);
                assertThat(select(
                                fixture,
                                "url BETWEEN '%s' AND '%s'"
                                        .formatted(ScatteredRun.url(from), ScatteredRun.url(from + width))))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void aSmallRunsIndexHoldsNoEntriesAndGivesTheSameReply() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            add(fixture, 10_000);
            String sql = "id BETWEEN %d AND %d".formatted(ScatteredRun.IDS / 4, ScatteredRun.IDS / 3);
            PlanFormat format = PlanFormat.jsonLines(fixture.table, 1, false);
            String unindexed = new String(PlannerFixture.joined(fixture.chunks(sql, format)), UTF_8);
            long diskBytes = fixture.resources.disk().usedBytes();

            fixture.awaitIndexes();

            assertThat(fixture.explain(sql).terms().get(0).indexesUsed()).isOne();
            assertThat(fixture.resources.disk().usedBytes() - diskBytes).isBetween(1L, 12 * 10_000L);
            assertThat(unindexed.lines()).hasSizeGreaterThan(100);
            assertThat(PlannerFixture.joined(fixture.chunks(sql, format)))
                    .asString(UTF_8)
                    .isEqualTo(unindexed);
        }
    }

    @Test
    void anIndexBuiltInLittleMemoryIsAsExactAndNearlyAsQuick() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE, TestResources.inline(64L << 20))) {
            ScatteredRun run = add(fixture, 1_000_000);
            MemoryBudget budget = fixture.resources.memory();
            try (Reservation unused = budget.reserve(Use.PLAN, "others", budget.limitBytes(Use.PLAN) - (2 << 20))) {
                fixture.explain("id = " + NEEDLE);
                fixture.explain("url = '" + ScatteredRun.url(NEEDLE) + "'");
                fixture.awaitIndexes();
            }
            Random random = new Random(4);
            for (int i = 0; i < 40; i++) {
                long id = random.nextLong(ScatteredRun.IDS);
                String sql = i % 2 == 0 ? "id = " + id : "url = '" + ScatteredRun.url(id) + "'";

                assertThat(select(fixture, sql)).isEqualTo(run.rowsOverlapping(id, id));
                assertThat(fixture.explain(sql).terms().get(0).indexPagesRead()).isBetween(1L, 40L);
            }
            assertThat(select(fixture, "id >= 0 AND url >= '0'").getCardinality())
                    .isEqualTo(1_000_000);
            assertThat(select(fixture, "id <= 4000000")).isEqualTo(run.rowsOverlapping(0, 4_000_000));
        }
    }

    @Test
    void tenThousandValuesFindTheSameFilesWithAndWithoutTheIndex() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            ScatteredRun run = add(fixture, 50_000);
            long[] ids = new Random(2).longs(10_000, 0, ScatteredRun.IDS).toArray();
            RoaringBitmap expected = new RoaringBitmap();
            Arrays.stream(ids).forEach(id -> expected.or(run.rowsOverlapping(id, id)));
            String numbers =
                    Arrays.stream(ids).mapToObj(Long::toString).collect(Collectors.joining(",", "id IN (", ")"));
            String texts = Arrays.stream(ids)
                    .mapToObj(ScatteredRun::url)
                    .collect(Collectors.joining("','", "url IN ('", "')"));
            String chain = Arrays.stream(ids).mapToObj(id -> "id = " + id).collect(Collectors.joining(" OR "));

            for (String sql : List.of(numbers, texts, chain, numbers, texts)) {
                assertThat(select(fixture, sql)).isEqualTo(expected);
                fixture.awaitIndexes();
            }
        }
    }

    @Test
    void aCrowdOfPlansOnAColumnThatNobodyIndexesIsAnswered() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            ScatteredRun run = add(fixture, 400_000);
            PlanFormat format = PlanFormat.jsonLines(fixture.table, 1, false);

            fixture.resources.cores().forEachBlocking(32, i -> {
                long id = i * 3_000_000L;
                byte[] reply = PlannerFixture.joined(fixture.chunks("url = '" + ScatteredRun.url(id) + "'", format));
                assertThat(reply)
                        .asString(UTF_8)
                        .endsWith(":" + run.rowsOverlapping(id, id).getCardinality() + "}}\n");
            });
        }
    }

    @Test
    void aPostponedPlanIsToldWhenItsIndexIsThereAndThenReadsNoBlocks() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            ScatteredRun run = add(fixture, 400_000);
            PlanFormat format = PlanFormat.jsonLines(fixture.table, 1, false);
            String sql = "id = " + NEEDLE;
            FacetStreams column = fixture.columnOf(sql);
            fixture.demand.setBuilding(Set.of(column));
            assertThatThrownBy(
                            () -> fixture.planner.context.fullScans.awaitIndex(fixture.demand.whenBuilt(column), true))
                    .isInstanceOf(IndexPending.class);

            IndexPending pending;
            try (Scan scan = fixture.planner.scan(fixture.files, fixture.where(sql), KeyRange.ALL, format)) {
                scan.allowPostponing();
                pending = catchThrowableOfType(IndexPending.class, scan::next);
            }
            assertThat(pending.built()).isNotDone();
            fixture.planner.indexer().build(run.run().run(), column, Duration.ZERO);
            fixture.demand.setBuilding(Set.of());
            pending.built().join();

            assertThat(fixture.explain(sql).terms().get(0).blocksRead()).isZero();
            assertThat(select(fixture, sql)).isEqualTo(run.rowsOverlapping(NEEDLE, NEEDLE));
            assertThat(fixture.resources.memory().usedBytes(Use.PLAN)).isZero();
        }
    }

    @Test
    void aTermIsTestedOnTheFewRowsThatAnotherLeft() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            ScatteredRun run = add(fixture, 100_000);
            Random random = new Random(3);
            for (int i = 0; i < 60; i++) {
                long from = random.nextLong(ScatteredRun.IDS / 2);
                long to = from + random.nextLong((ScatteredRun.IDS / 10) >> random.nextInt(12));
                long cut = random.nextLong(from, to + 1);
                RoaringBitmap expected = RoaringBitmap.and(
                        run.rowsOverlapping(from, to), run.rowsOverlapping(cut, ScatteredRun.IDS - 1));
                String sql = i % 2 == 0
                        ? "id BETWEEN %d AND %d AND url >= '%s'".formatted(from, to, ScatteredRun.url(cut))
                        : "url BETWEEN '%s' AND '%s' AND id >= %d"
                                .formatted(ScatteredRun.url(from), ScatteredRun.url(to), cut);

                assertThat(select(fixture, sql)).as(sql).isEqualTo(expected);
            }
        }
    }

    @Test
    void thousandsOfBroadAlternativesAreJudgedOneByOne() {
        try (PlannerFixture fixture = new PlannerFixture(ScatteredRun.TABLE)) {
            ScatteredRun run = add(fixture, 100_000);
            String sql = IntStream.range(0, 2_000)
                    .mapToObj(i -> "(id >= %d AND url IS NOT NULL)".formatted(NEEDLE + i))
                    .collect(Collectors.joining(" OR ", "id < 90000000 AND (", ")"));

            assertThat(select(fixture, sql)).isEqualTo(run.rowsOverlapping(NEEDLE, 89_999_999));
        }
    }

    @Test
    void anIndexThatDoesNotFitTheSpillCapIsDoneWithout() {
        long cap = 1 << 20;
        try (PlannerFixture fixture =
                new PlannerFixture(ScatteredRun.TABLE, TestResources.create(PlannerFixture.HEAP_BYTES, cap))) {
            ScatteredRun run = add(fixture, 300_000);
            for (int i = 0; i < 3; i++) {
                assertThat(select(fixture, "id = " + NEEDLE)).isEqualTo(run.rowsOverlapping(NEEDLE, NEEDLE));
                assertThatThrownBy(fixture::awaitIndexes).hasMessageContaining("--spill-cap");
            }
            assertThat(fixture.resources.disk().cacheBytes()).isZero();
        }
    }

    @Test
    void plansThatHoldAllTheirMemoryDoNotStopAnIndexBeingBuilt() {
        try (PlannerFixture fixture =
                new PlannerFixture(ScatteredRun.TABLE, TestResources.inline(PlannerFixture.HEAP_BYTES))) {
            add(fixture, 20_000);
            MemoryBudget budget = fixture.resources.memory();
            try (Reservation unused = budget.reserve(Use.PLAN, "other plans", budget.limitBytes(Use.PLAN))) {
                fixture.explain("id = " + NEEDLE);
                fixture.awaitIndexes();
            }

            assertThat(fixture.explain("id = " + NEEDLE).terms().get(0).indexesUsed())
                    .isOne();
        }
    }
}
