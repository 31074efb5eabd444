package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.plan.Explanation;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.upkeep.checkpoint.Previews;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PreviewsTest {
    private static final int RUNS = 8;
    private static final int ROWS = 4500;
    private static final Duration SEQUENCER_POLL = Duration.ofMillis(10);

    private final Cluster cluster = new Cluster(TableFixture.DEFINITION.withIndexColumns(List.of("id")));
    private final Node sequencer = cluster.start("a");
    private final Node follower = cluster.start("b");

    @BeforeEach
    void makeACompactionDue() {
        IntStream.range(0, RUNS).forEach(this::commitRun);
        assertThat(plan().terms().get(0).indexesUsed()).isZero();
        warm();
        cluster.clock.advance(Duration.ofSeconds(2));
        assertThat(plan().terms().get(0).indexesUsed()).isEqualTo(RUNS);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aFollowerIndexesTheOutputBeforeItIsAdopted() {
        warm();
        cluster.clock.onNextSleepOf(SEQUENCER_POLL, () -> {
            warm();
            assertThat(plan().runs()).isEqualTo(RUNS);
        });

        assertThat(compact()).isLessThan(Previews.ASK_EVERY.multipliedBy(2));

        assertPlanNeedsNoBlocks(1);
    }

    @Test
    void aFollowerThatDiesOverThePreviewOnlyDelaysTheAdoption() {
        warm();
        cluster.clock.onNextSleepOf(SEQUENCER_POLL, () -> {
            cluster.clock.advance(Previews.ASK_EVERY);
            follower.ledger.warm(RunKeeper.Kind.SMALL);
        });

        assertThat(compact()).isGreaterThan(Previews.ASK_EVERY.multipliedBy(2));

        assertThat(plan().runs()).isOne();
    }

    @Test
    void nobodyWaitsForAFollowerThatHasStoppedAsking() {
        warm();
        cluster.clock.advance(Duration.ofSeconds(2));

        assertThat(compact()).isZero();
    }

    @Test
    void anUnreachableSequencerIsNotDeposedForAPreview() {
        follower.link = delivery -> {
            throw new PeerUnreachableException("a");
        };
        follower.hearsPings = false;

        warm();

        assertThat(follower.ledger.status().get(0).takeovers()).isZero();
        assertThat(follower.ledger.status().get(0).maintenanceFailures()).isZero();
    }

    @Test
    void aRunThatCameWithoutAPreviewIsIndexedBeforeAnyPlanAsks() {
        warm();
        commitRun(RUNS);
        follower.version();

        warm();

        assertPlanNeedsNoBlocks(RUNS + 1);
    }

    private void assertPlanNeedsNoBlocks(int runs) {
        Explanation plan = plan();
        assertThat(plan.runs()).isEqualTo(runs);
        assertThat(plan.terms().get(0).indexesUsed()).isEqualTo(runs);
        assertThat(plan.terms().get(0).rowsRead()).isZero();
    }

    private void commitRun(int run) {
        Map<String, Long> adds =
                IntStream.range(0, ROWS).boxed().collect(Collectors.toMap(i -> run + "/" + i, i -> i * 7919L % ROWS));
        sequencer.table().commit(sequencer.stored(new Model.Edit(adds, Set.of())), CommitOptions.NONE);
    }

    /** Returns how far the test's clock moved. */
    private Duration compact() {
        long start = cluster.clock.nowMillis();
        assertThat(sequencer.ledger.compactDue(Compactor.Size.SMALL)).isTrue();
        return Duration.ofMillis(cluster.clock.nowMillis() - start);
    }

    private void warm() {
        cluster.clock.advance(Previews.ASK_EVERY);
        boolean worked = true;
        while (worked) {
            worked = follower.ledger.warm(RunKeeper.Kind.SMALL);
        }
    }

    private Explanation plan() {
        Condition where = Condition.parse("id = 2222", TableFixture.DEFINITION);
        return follower.table()
                .reading(At.newest(), view -> follower.ledger.planner().explain(view.files(), where));
    }
}
