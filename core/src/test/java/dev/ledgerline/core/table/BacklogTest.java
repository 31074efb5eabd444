package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the requests that have piled up during a failover cost the store. */
class BacklogTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.startRemote("sequencer");
    private final Cluster.Node follower = cluster.startRemote("follower");

    @BeforeEach
    void fill() {
        sequencer.append(1);
        follower.append(1);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aReadRestsOnAProofThatBeganWhileItWaited() {
        sequencer.append(1);
        cluster.clock.advance(SECOND);
        follower.assertCurrent();
        List<StoreStep> steps = follower.store.recordSteps();

        assertThat(follower.table()
                        .forReadThatHasWaited(SECOND)
                        .describe(At.newest())
                        .version())
                .isEqualTo(3);

        assertThat(steps).isEmpty();
    }

    @Test
    void butNotOnOneThatBeganBeforeItArrivedAndEndedAfter() {
        // The first read of a process makes a proof of its own in any case.
        follower.assertCurrent();
        follower.feedLink = delivery -> {
            byte[] word = delivery.arrive();
            follower.feedLink = Cluster.Delivery::arrive;
            sequencer.append(1);
            cluster.clock.advance(SECOND);
            return word;
        };
        assertThat(follower.table().log().head().current().version()).isEqualTo(2);

        assertThat(follower.table()
                        .forReadThatHasWaited(SECOND)
                        .describe(At.newest())
                        .version())
                .isEqualTo(3);
    }

    @Test
    void aNewProcessGivesATableWithALongTailRoomForMore() {
        long all = sequencer.ledger.resources().memory().totalBytes() / 6;
        sequencer.ledger.create("busy", Cluster.DEFINITION.withCheckpointInterval(1000));
        Table busy = sequencer.ledger.table("busy");
        for (int i = 0; busy.log().head().peek().layout().tailBytes() <= all / 6; i++) {
            TableFixture.commit(busy, Edit.add("file-" + i, 1), true, CommitOptions.NONE);
        }
        follower.ledger.table("busy").describe(At.newest());

        follower.ledger.openTables().fit();

        assertThat(follower.ledger.openTables().maxTailBytes("busy")).isGreaterThan(all / 2);
    }

    @Test
    void aConflictCostsTheFollowerNoCall() {
        byte[] lines = Edit.add("late", 1).jsonLines(true);
        Table table = follower.table();
        List<StoreStep> steps = follower.store.recordSteps();

        assertThatThrownBy(() -> table.beginCommit(lines, lines.length, CommitOptions.NONE.withVersion(1))
                        .finish())
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));

        assertThat(table.id()).isEqualTo(sequencer.table().id());
        assertThat(steps).isEmpty();
    }

    @Test
    void aRequestForAFreeNameListsItsRecordsTwice() {
        sequencer.ledger.create("gone", Cluster.DEFINITION);
        sequencer.ledger.table("gone").drop();
        List<StoreStep> steps = follower.store.recordSteps();

        assertThatThrownBy(() -> follower.ledger.table("gone").describe(At.newest()))
                .hasMessageContaining("dropped");

        assertThat(steps).filteredOn(StoreStep.Kind.LIST.of("_catalog/gone/")).hasSize(2);
    }

    @Test
    @Timeout(60)
    void requestsThatFindATableClosedShareOneReading() throws InterruptedException {
        Cluster.Node fresh = cluster.startRemote("fresh");
        List<StoreStep> steps = fresh.store.recordSteps();
        Thread first = new Thread(() -> fresh.ledger.admit(TableFixture.NAME));
        Thread second = new Thread(() -> fresh.ledger.admit(TableFixture.NAME));

        try (Pause pause = fresh.store.pauseAt(StoreStep.Kind.READ.of("_catalog/t/"))) {
            first.start();
            pause.awaitReached();
            second.start();
            while (second.isAlive() && second.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
        }
        first.join();
        second.join();

        assertThat(fresh.ledger.openTables().isLoaded(TableFixture.NAME)).isTrue();
        assertThat(steps).filteredOn(StoreStep.Kind.LIST.of("_catalog/t/9")).hasSize(1);
    }
}
