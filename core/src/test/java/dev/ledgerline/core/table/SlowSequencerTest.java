package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A sequencer that answers keeps its table, unless another process would do better with the store. */
@Timeout(120)
class SlowSequencerTest {
    private static final Duration ROUND = Duration.ofMillis(250);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node slow = cluster.start("slow");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void meet() {
        slow.append(1);
        follower.append(1);
        follower.version();
        cluster.clock.advance(Duration.ofSeconds(5));
        follower.ledger.watch();
        slow.append(1);
        follower.version();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void aFollowerWhoseStoreIsQuickTakesOverAtTheFirstReport(Health report) {
        follower.reports.put("slow", report);

        follower.ledger.watch();

        assertThat(sequencer()).isEqualTo("follower");
        cluster.assertDurable();
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void aStoreThatIsSlowForAllCausesNoTakeover(Health report) {
        slowDownWrites(follower, Duration.ofMillis(1500));

        for (int write = 0; write < 3; write++) {
            follower.reports.put("slow", report);
            watch(1);
            follower.reports.clear();
            watch(1);
        }

        assertThat(sequencer()).isEqualTo("slow");
    }

    @Test
    void oneThatStaysCutOffFromASlowStoreIsStillReplaced() {
        slowDownWrites(follower, Duration.ofMillis(800));
        follower.reports.put("slow", Health.STORELESS);

        watch(1);
        assertThat(sequencer()).isEqualTo("slow");

        watch(8);
        assertThat(sequencer()).isEqualTo("follower");
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void afterAnOutageThatBothMetTheSequencerHasTwoSecondsToRecover(Health report) {
        follower.store.failAlways(StoreStep::isWrite);
        follower.reports.put("slow", report);
        watch(12);

        follower.store.heal();
        watch(7);
        assertThat(sequencer()).isEqualTo("slow");

        watch(3);
        assertThat(sequencer()).isEqualTo("follower");
    }

    @Test
    void alsoIfTheOutageHeldItsWriteBackAndFailedNone() {
        follower.reports.put("slow", Health.STUCK);
        follower.pauseAt(StoreStep::isWrite, () -> cluster.clock.advance(Duration.ofMillis(2200)));

        watch(6);

        assertThat(sequencer()).isEqualTo("slow");
    }

    @Test
    void aFollowerThatIsAskedToSlowDownLeavesAStuckSequencerAlone() {
        follower.store.throttle();
        follower.reports.put("slow", Health.STUCK);

        watch(20);
        assertThat(sequencer()).isEqualTo("slow");

        follower.reports.put("slow", Health.STORELESS);
        watch(1);
        assertThat(sequencer()).isEqualTo("follower");
    }

    @Test
    void soDoesOneThatIsShortOfConnectionsItself() {
        follower.reports.put("slow", Health.STUCK);

        for (int round = 0; round < 20; round++) {
            follower.resources.resources().io().once("", 0, () -> {
                IoScheduler.noteThrottling();
                return true;
            });
            watch(1);
        }
        assertThat(sequencer()).isEqualTo("slow");

        watch(8);
        assertThat(sequencer()).isEqualTo("follower");
    }

    @Test
    void aRequestThatTheStoreFailsIsNoCauseIfItFailsTheFollowerToo() {
        slow.store.failAlways(StoreStep::isWrite);
        slowDownWrites(follower, Duration.ofSeconds(2));

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> follower.send(Edit.add("b", 1), CommitOptions.NONE));

        assertThat(sequencer()).isEqualTo("slow");
    }

    /** {@code HttpPeersTest} shows that a call ends at the first ping of which this is said. */
    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS", "SILENT"})
    void aCallFromAFollowerWhoseStoreIsQuickIsGivenUpAtTheFirstReport(Health report) {
        follower.append(1);
        assertThat(follower.givesUpLastCall.test(Health.SOUND)).isFalse();

        assertThat(follower.givesUpLastCall.test(report)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void aCallGoesOnWaitingOnASlowStoreUntilItsTermEnds(Health report) {
        follower.append(1);
        slowDownWrites(follower, Duration.ofSeconds(1));
        assertThat(follower.givesUpLastCall.test(report)).isFalse();

        TableFixture.takeOver(cluster.start("third").table());
        assertThat(sequencer()).isEqualTo("third");

        assertThat(follower.givesUpLastCall.test(report)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void recentTakeoversDoNotDelayTheNext(Health report) {
        beginTerms(4);
        follower.reports.put("slow", report);

        watch(1);

        assertThat(sequencer()).isEqualTo("follower");
    }

    @Test
    void aSequencerWhoseStoreTakesWritesReportsASlowSlotOnlyAfterFiveSeconds() {
        assertThat(reportsWhileASlotWaits(() -> {}))
                .containsExactly(Health.SOUND, Health.SOUND, Health.SOUND, Health.SOUND, Health.STUCK);
    }

    @Test
    void soDoesOneThatIsAskedToSlowDown() {
        assertThat(reportsWhileASlotWaits(() -> {
                    slow.store.throttle();
                    slow.store.failAlways(step -> true);
                }))
                .containsExactly(Health.SOUND, Health.SOUND, Health.SOUND, Health.SOUND, Health.STUCK);
    }

    @Test
    void oneWhoseWritesFailReportsItAfterOne() {
        assertThat(reportsWhileASlotWaits(() -> slow.store.failAlways(StoreStep::isWrite)))
                .containsOnly(Health.STUCK);
    }

    @Test
    void oneThatHearsNothingFromTheStoreSaysSo() {
        assertThat(reportsWhileASlotWaits(() -> slow.store.failAlways(step -> true)))
                .containsOnly(Health.STORELESS);
    }

    /** What it would answer to a ping just after each of five seconds. */
    private List<Health> reportsWhileASlotWaits(Runnable fault) {
        List<Health> reports = new ArrayList<>();
        String slot = cluster.slotName(slow.table().log().head().peek().slot() + 1);
        slow.pauseAt(step -> step.isWrite() && step.name().endsWith(slot), () -> {
            fault.run();
            while (reports.size() < 5) {
                cluster.clock.advance(Duration.ofMillis(1001));
                slow.ledger.checkContact();
                slow.ledger.probeStore();
                boolean isStuck = !slow.ledger.stuckTables().isEmpty();
                reports.add(!slow.ledger.canRead() ? Health.STORELESS : isStuck ? Health.STUCK : Health.SOUND);
            }
            slow.store.heal();
        });
        slow.append(1);
        return reports;
    }

    /** An even number, the last of which is the slow one's again. */
    private void beginTerms(int terms) {
        for (int term = 0; term < terms; term++) {
            TableFixture.takeOver((term % 2 == 0 ? cluster.start("other" + term) : slow).table());
        }
        slow.append(1);
        follower.version();
        watch(1);
    }

    private void slowDownWrites(Cluster.Node node, Duration delay) {
        node.store.onEveryStep(step -> cluster.clock.advance(step.isWrite() ? delay : Duration.ZERO));
    }

    private void watch(int rounds) {
        for (int round = 0; round < rounds; round++) {
            follower.ledger.watch();
            cluster.clock.advance(ROUND);
        }
    }

    private String sequencer() {
        return follower.table().log().head().look().sequencer().address();
    }
}
