package dev.ledgerline.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The fixture checks a plan by key wherever it checks a version's files. */
class KeyColumnsTest {
    private static final TableDefinition TABLE =
            TableFixture.KEYED.withCheckpointInterval(5).withRetention(Duration.ofMinutes(30));

    private final TableFixture fixture = new TableFixture(11, TABLE);

    @AfterEach
    void close() {
        fixture.close();
    }

    @Test
    void everyVersionKeepsItsKeysThroughRestoresCompactionsAndChangesOfTheKeyColumns() {
        fixture.commitRandom(60);
        setKeyColumns();
        fixture.commitRandom(20);
        fixture.table().checkpoint(true);
        setKeyColumns("shipment");
        fixture.commitRandom(50);
        fixture.settle();
        Set<String> later = new HashSet<>(fixture.model.newest().keySet());
        later.removeAll(fixture.model.at(43).keySet());
        assertThat(fixture.table().restore(43, CommitOptions.NONE))
                .isEqualTo(fixture.model.apply(new Model.Edit(fixture.model.at(43), later)));
        fixture.commitRandom(7);
        fixture.assertVersionsFrom(0);

        fixture.table().checkpoint(true);
        fixture.restart();

        fixture.assertVersionsFrom(0);
        assertThat(fixture.table().verify().problems()).isEmpty();
    }

    @Test
    void aPathThatIsAddedAgainHasOnlyItsNewKeys() {
        for (String keys : List.of("[1]", "[2]", "null", "[]")) {
            byte[] line =
                    ("{\"add\":{\"path\":\"a\",\"size\":1,\"keys\":{\"shipment\":" + keys + "}}}").getBytes(UTF_8);
            fixture.table().commitLines(line, line.length, CommitOptions.NONE);
            fixture.table().checkpoint(true);
        }

        assertThat(versionsThatPlan("shipment = 1")).containsExactly(1L, 3L);
        assertThat(versionsThatPlan("shipment IN (2, 3)")).containsExactly(2L, 3L);
        assertThat(versionsThatPlan("shipment NOT IN (1, 2)")).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void theFirstKeysNameTheirFeature() {
        fixture.commit(Model.Edit.add("without keys", 7));
        assertThat(fixture.table().log().current().features().readers()).doesNotContain("keys");

        fixture.commitRandom(12);
        fixture.restart();

        assertThat(fixture.table().log().current().features().readers()).containsOnlyOnce("keys");
    }

    @Test
    void damagedKeysOfACheckpointAreReportedAndRebuiltFromTheLog() {
        fixture.commitRandom(22);
        List<String> damaged = keyObjects();
        damaged.forEach(name -> fixture.store.flipBit(name, 20));
        fixture.restart();

        assertThat(fixture.table().verify().problems()).anyMatch(problem -> problem.contains(".keys0"));
        fixture.assertVersionsFrom(0);
    }

    @Test
    void cleanupDeletesTheKeysOfRunsThatAreGone() {
        fixture.commitRandom(20);
        List<String> old = keyObjects();
        fixture.table().checkpoint(true);
        fixture.commitRandom(12);
        fixture.clock.advance(Duration.ofDays(2));
        fixture.commitRandom(12);

        fixture.ledger().tidy();

        assertThat(keyObjects()).isNotEmpty().doesNotContainAnyElementsOf(old);
        fixture.restart();
        fixture.assertVersionsFrom(fixture.model.version() - 12);
    }

    @Test
    void aHandleBringsItsKeysButOnlyToATableWithTheColumn() {
        Model.Edit edit = fixture.model.randomEdit(fixture.random, 50, 400);
        try (ChangeBuilder builder = fixture.table().newChange()) {
            byte[] handle = TableFixture.build(builder, edit, true).toBytes();
            Table other = fixture.ledger().create("other", TableFixture.DEFINITION);
            assertThatThrownBy(() -> other.commitHandle(handle, CommitOptions.NONE))
                    .hasMessageContaining("keys of columns that this table lacks");

            fixture.table().commitHandle(handle, CommitOptions.NONE);
        }

        fixture.assertVersionsFrom(fixture.model.apply(edit));
    }

    @Test
    void aRunOfFewFilesWithManyKeysIsNotRewrittenWithTheSmallOnes() {
        byte[] line = ("{\"add\":{\"path\":\"packed\",\"size\":1,\"keys\":{\"shipment\":"
                        + Arrays.toString(IntStream.range(0, 900_000).toArray()) + "}}}")
                .getBytes(UTF_8);
        fixture.table().commitLines(line, line.length, CommitOptions.NONE);
        fixture.model.apply(new Model.Edit(Map.of(), Set.of()));
        RunRef packed = fixture.table().log().current().files().refs().get(0);

        fixture.commitRandom(60);
        fixture.settle();

        assertThat(fixture.table().log().current().files().refs())
                .contains(packed)
                .hasSizeLessThan(8);
    }

    @Test
    void aFollowerOfARemoteStoreFetchesKeysBeforeAPlanAsks() {
        try (Cluster cluster = new Cluster(TABLE)) {
            Cluster.Node sequencer = cluster.start("sequencer");
            sequencer.append(12);
            sequencer.table().checkpoint(true);
            Cluster.Node follower = cluster.startFarAway("follower");
            follower.version();
            while (follower.ledger.warmDue()) {
                assertThat(follower.ledger.resources().disk().heldBytes()).isPositive();
            }

            List<StoreStep> steps = follower.store.recordSteps();
            follower.assertCurrent();

            assertThat(steps).noneMatch(step -> step.name().contains("runs/"));
        }
    }

    private void setKeyColumns(String... names) {
        assertThat(fixture.table().alter(TableChange.ofKeyColumns(List.of(names))))
                .isEqualTo(fixture.model.apply(new Model.Edit(Map.of(), Set.of())));
    }

    private List<String> keyObjects() {
        return fixture.objects("runs/").stream()
                .filter(name -> name.endsWith(".keys0"))
                .toList();
    }

    private LongStream versionsThatPlan(String sql) {
        return LongStream.rangeClosed(1, 4).filter(version -> {
            View view = fixture.table().read(At.version(version));
            return !TableFixture.plan(fixture.ledger(), view, Condition.parse(sql, TABLE), KeyRange.ALL)
                    .isEmpty();
        });
    }
}
