package dev.ledgerline.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Random conditions over files with real rows of every type, against {@link ModelCondition}. */
class PruningPropertyTest {
    private static final TableDefinition TABLE = PlannerFixture.table(
            ModelColumn.ALL.stream()
                    .filter(ModelColumn::partition)
                    .map(ModelColumn::name)
                    .toList(),
            ModelColumn.ALL.stream()
                    .map(column -> column.name() + " " + column.type())
                    .toArray(String[]::new));

    private final List<ModelFile> live = new ArrayList<>();
    private double garbling;
    private double keyed;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void smallRunsArePrunedExactlyAndLoseNoMatchingRow(long seed) {
        Random random = new Random(seed);
        try (PlannerFixture fixture = new PlannerFixture(TABLE)) {
            for (int run = 0; run < 150; run++) {
                double oddity = ModelCondition.pick(List.of(0.0, 0.1, 0.6), random);
                addRun(
                        fixture,
                        1 + random.nextInt(5),
                        random.nextDouble(),
                        0.1,
                        0.3 * random.nextDouble(),
                        oddity,
                        random);
            }
            checkRandomConditions(fixture, 2_000, random);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {4, 5})
    void blocksAndIndexesGiveTheSameExactAnswers(long seed) {
        Random random = new Random(seed);
        try (PlannerFixture fixture = new PlannerFixture(TABLE)) {
            addRun(fixture, 13_000, random.nextDouble(), 0.4, 0.02, 0, random);
            addRun(fixture, 5_000, 0, 1, 0.2, 0.0002, random);
            addRun(fixture, 1_500, 0, 0, 1, 0.1, random);

            checkRandomConditions(fixture, 150, random);

            fixture.awaitIndexes();
            assertThat(fixture.explain("note = 'ab'").terms().get(0).indexesUsed())
                    .isPositive();
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {6, 7})
    void contradictedStatisticsCountAsMissingInEveryKindOfRun(long seed) {
        Random random = new Random(seed);
        try (PlannerFixture fixture = new PlannerFixture(TABLE)) {
            garbling = 0.5;
            for (int run = 0; run < 60; run++) {
                addRun(fixture, 1 + random.nextInt(5), random.nextDouble(), 0.1, 0.1, 0.2, random);
            }
            garbling = 0.002;
            addRun(fixture, 13_000, random.nextDouble(), 0.4, 0.02, 0.001, random);
            checkRandomConditions(fixture, 100, random);
            fixture.compact();
            checkRandomConditions(fixture, 100, random);
            fixture.awaitIndexes();
            checkRandomConditions(fixture, 50, random);
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {8, 9})
    void keysDecideForTheFilesThatHaveThemHoweverTheRunsAreLaidOut(long seed) {
        Random random = new Random(seed);
        try (PlannerFixture fixture = new PlannerFixture(TABLE.withKeyColumns(List.of("id", "note")))) {
            garbling = 0.2;
            for (int run = 0; run < 60; run++) {
                keyed = run % 3 / 2.0;
                addRun(fixture, 1 + random.nextInt(5), random.nextDouble(), 0.1, 0.8, 0.2, random);
            }
            garbling = 0.002;
            addRun(fixture, 5_000, 0, 1, 0.5, 0.01, random);
            keyed = 0.7;
            addRun(fixture, 9_000, random.nextDouble(), 0.4, 0.3, 0.001, random);
            checkRandomConditions(fixture, 150, random);
            fixture.compact();
            checkRandomConditions(fixture, 100, random);
            fixture.awaitIndexes();
            checkRandomConditions(fixture, 50, random);

            Explanation.Term term = fixture.explain("note = 'ab' OR note IN ('a', 'ab')")
                    .terms()
                    .get(0);
            assertThat(term.judgedOn()).isEqualTo("keys");
            assertThat(term.ranges()).isEqualTo(2);
            assertThat(term.indexesUsed()).isOne();
        }
    }

    /** @param drift how far through the values the files move, from the run's first path to its last */
    private void addRun(
            PlannerFixture fixture, int size, double place, double drift, double spread, double oddity, Random random) {
        List<ModelFile> files = new ArrayList<>();
        RoaringBitmap dead = new RoaringBitmap();
        for (int row = 0; row < size; row++) {
            String path = "%03d/%05d".formatted(fixture.files.size(), row);
            ModelFile file = ModelFile.random(path, place + drift * row / size, spread, oddity, random);
            fixture.table.keyColumns().stream()
                    .filter(column -> random.nextDouble() < keyed)
                    .forEach(file::listKeys);
            files.add(garbling > 0 && random.nextDouble() < garbling ? file.garbled(random) : file);
            if (random.nextInt(10) == 0) {
                dead.add(row);
            } else {
                live.add(files.get(row).trusted());
            }
        }
        fixture.files.add(new MaskedRun(fixture.write(files.stream().map(ModelFile::action)), RowMask.of(dead)));
    }

    private void checkRandomConditions(PlannerFixture fixture, int count, Random random) {
        List<String> keys = fixture.table.keyColumns();
        List<ModelColumn> favourites = ModelColumn.ALL.stream()
                .filter(column -> keys.isEmpty() || keys.contains(column.name()))
                .toList();
        int selective = 0;
        for (int i = 0; i < count; i++) {
            ModelCondition condition =
                    ModelCondition.random(random.nextInt(4), ModelCondition.pick(favourites, random), random);
            List<String> plan = fixture.plan(condition.sql());
            Set<String> planned = new HashSet<>(plan);
            assertThat(plan).as(condition.sql()).hasSameSizeAs(planned);
            assertThat(fixture.reply(condition.sql())).as(condition.sql()).isEqualTo(plan);
            int expected = 0;
            for (ModelFile file : live) {
                boolean kept = planned.contains(file.path());
                boolean losesRow =
                        !kept && file.rows().stream().map(condition.onRow()).anyMatch(Boolean.TRUE::equals);
                if (losesRow || kept != condition.mayBe().test(true, file)) {
                    throw new AssertionError((kept ? "Kept " : "Dropped ") + file + " for " + condition.sql());
                }
                expected += kept ? 1 : 0;
            }
            assertThat(plan.size())
                    .as("only live files for %s", condition.sql())
                    .isEqualTo(expected);
            selective += expected > 0 && expected < live.size() ? 1 : 0;
        }
        assertThat(selective).isGreaterThan(count / 2);
    }
}
