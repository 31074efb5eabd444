package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.NoRoomException;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.store.Pause;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final List<Cluster.Node> nodes =
            Stream.of("old", "b", "c").map(cluster::startRemote).toList();
    private final Cluster.Node old = nodes.get(0);
    private Cluster.Node heir;
    private Cluster.Node third;

    @BeforeEach
    void meet() {
        old.append(1);
        greet();
        List<Cluster.Node> heirs = old.ledger.members().order(TableFixture.NAME).stream()
                .map(Member::address)
                .flatMap(address ->
                        nodes.stream().skip(1).filter(node -> node.self().equals(address)))
                .toList();
        heir = heirs.get(0);
        third = heirs.get(1);
        old.append(1);
    }

    @AfterEach
    void checkAndClose() {
        try (cluster) {
            cluster.assertDurable();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadAtEitherFollowerGivesTheTableToItsHeirWithoutAWait(boolean atHeir) {
        Stream.of(heir, third).forEach(this::missOld);
        long startNanos = cluster.clock.nanoTime();

        (atHeir ? heir : third).assertCurrent();

        assertThat(sequencer()).isEqualTo(heir.self());
        assertThat(cluster.clock.nanoTime()).isEqualTo(startNanos);
        old.append(1);
        nodes.forEach(Cluster.Node::assertCurrent);
    }

    @Test
    void anHeirThatIsNotReadyIsPassedOver() {
        heir.ledger.members().setReady(false);
        greet();
        Stream.of(heir, third).forEach(this::missOld);

        heir.append(1);

        assertThat(sequencer()).isEqualTo(third.self());
    }

    @Test
    void oneMemberAloneDoesNotReplaceASequencerThatAnotherHears() {
        missOld(third);

        third.assertCurrent();

        assertThat(sequencer()).isEqualTo("old");
    }

    @Test
    void aStoppingSequencerLeavesEveryoneInItsHeirsTerm() {
        old.complaintLink = Cluster.Delivery::arrive;

        old.ledger.resign();

        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(node.ledger.status().get(0).sequencer()).isEqualTo(heir.self()));
        third.append(1);
    }

    @Test
    void itWritesItsHeirsFenceAndServesReadsUntilThen() {
        List<String> records = cluster.store.objects().list(Tenures.FOLDER, "", 100);
        List<List<StoreStep>> reads = new ArrayList<>();
        third.assertCurrent();
        old.pauseAt(Kind.CREATE.of("/fence"), () -> {
            List<StoreStep> steps = third.store.recordSteps();
            third.assertCurrent();
            reads.add(List.copyOf(steps));
        });

        old.ledger.resign();

        assertThat(reads).singleElement().satisfies(steps -> assertThat(steps).noneMatch(Kind.LIST.of("")));
        assertThat(cluster.store.objects().list(Tenures.FOLDER, "", 100)).isEqualTo(records);
        third.append(1);
        assertThat(heir.ledger.status().get(0).takeovers()).isOne();
    }

    @Test
    void itWritesNoFenceWhileASlotIsInFlight() {
        List<StoreStep> steps = old.store.recordSteps();
        old.pauseAt(Kind.CREATED.of("/log/"), () -> old.table().router().handOver());

        old.append(1);

        assertThat(steps).noneMatch(Kind.CREATE.of("/fence"));
        assertThat(sequencer()).isEqualTo(heir.self());
    }

    @Test
    void itWaitsForThatSlotAndHoldsLaterWritesBack() {
        List<String> records = cluster.store.objects().list(Tenures.FOLDER, "", 100);
        Sequencer term = old.table().log().leadership().sequencer();
        Proposal upkeep = draft -> List.of(new Entry.RenamesCancelled());
        List<Pending<Proposal>> later = new ArrayList<>();
        try (Pause slot = old.store.pauseAt(Kind.CREATE.of("/log/"))) {
            CompletableFuture<Void> write = CompletableFuture.runAsync(() -> term.submit(upkeep));
            slot.awaitReached();
            cluster.clock.onNextSleepOf(Duration.ofMillis(2), () -> {
                later.add(term.begin(upkeep));
                slot.resume();
                write.join();
            });

            assertThat(old.table().router().handOver()).isTrue();
        }

        assertThatThrownBy(later.get(0)::finish).isInstanceOf(NotSequencerException.class);
        assertThat(cluster.store.objects().list(Tenures.FOLDER, "", 100)).isEqualTo(records);
    }

    @Test
    void itWritesNoMoreOnceThatFenceMayLand() {
        Sequencer term = old.table().log().leadership().sequencer();
        old.store.delayWrite("/fence");
        heir.store.failAlways(Kind.CREATE.of(""));
        old.table().router().handOver();
        heir.store.heal();

        assertThatThrownBy(() -> term.submit(draft -> List.of(new Entry.RenamesCancelled())))
                .isInstanceOf(NotSequencerException.class);
        cluster.store.landLateWrites();
        third.append(1);
    }

    @Test
    void anHeirWhoseRequestArrivesTwiceOrGetsNoReplyLeadsOnce() {
        heir.link = delivery -> {
            delivery.arrive();
            delivery.arrive();
            throw new PeerUnreachableException("the reply was lost");
        };

        old.ledger.resign();

        third.append(1);
        assertThat(heir.ledger.status().get(0).takeovers()).isOne();
        assertThat(cluster.objects("log/t"))
                .filteredOn(name -> name.endsWith("/fence"))
                .hasSize(2);
    }

    @Test
    void aTableThatSleepsAtAProcessWhichHasOutlivedItsTenureIsTakenOver() {
        Long tenure = old.table().log().head().peek().sequencer().tenure();
        old.ledger.tidy();
        new Tenures(cluster.store, third.resources.resources()).get(tenure).end();
        third.assertCurrent();

        cluster.clock.advance(Duration.ofSeconds(5));
        third.ledger.tidy();

        assertThat(sequencer()).isEqualTo(third.self());
    }

    @Test
    void itResignsIfItsHeirCannotBeCalled() {
        old.link = delivery -> {
            throw new PeerUnreachableException("cut off");
        };

        old.ledger.resign();

        assertThat(old.table().log().head().peek().sequencer()).isNull();
        third.append(1);
    }

    @Test
    void aTableThatIsOnlyReadGetsASequencerAfterAllCoordinatorsWereReplaced() {
        Cluster.Node newcomer = cluster.startRemote("newcomer");
        newcomer.hearsPings = false;
        newcomer.suspects.add("old");
        newcomer.feedLink = question -> new byte[0];
        newcomer.assertCurrent();

        cluster.clock.advance(Duration.ofSeconds(5));
        newcomer.ledger.tidy();

        assertThat(sequencer()).isEqualTo("newcomer");
    }

    @Test
    void anHeirThatIsSlowAtFirstKeepsTheTable() {
        Stream.of(heir, third).forEach(this::missOld);
        third.append(1);
        Stream.of(old, third).forEach(node -> node.suspects.add(heir.self()));
        third.suspects.remove("old");
        third.prompt.add("old");

        third.append(1);

        assertThat(sequencer()).isEqualTo(heir.self());
    }

    @Test
    void anHeirWhoseFirstWriteStallsTellsTheOthersNotToWait() {
        Stream.of(heir, third).forEach(this::missOld);
        List<String> stuck = new ArrayList<>();
        heir.pauseAt(step -> step.isWrite() && step.name().contains(Tenures.FOLDER), () -> {
            cluster.clock.advance(Duration.ofMillis(500));
            stuck.addAll(heir.ledger.stuckTables());
        });

        third.append(1);

        assertThat(stuck).containsExactly(TableFixture.NAME);
        assertThat(heir.ledger.stuckTables()).isEmpty();
    }

    @Test
    void theNextMemberTakesTheTableAtOnceIfTheHeirCannot() {
        Stream.of(heir, third).forEach(this::missOld);
        third.link = delivery -> {
            throw new PeerUnreachableException("its store fails for this table");
        };
        long startNanos = cluster.clock.nanoTime();

        third.assertCurrent();

        assertThat(cluster.clock.nanoTime()).isEqualTo(startNanos);
        assertThat(sequencer()).isEqualTo(third.self());
    }

    @Test
    void aMemberThatHasJustStartedGivesItsOpinionWithoutReadingTheTable() {
        Cluster.Node fresh = cluster.startRemote(third.self());
        fresh.suspects.add("old");
        missOld(heir);

        heir.assertCurrent();

        assertThat(sequencer()).isEqualTo(heir.self());
        assertThat(fresh.ledger.openTables().isLoaded(TableFixture.NAME)).isFalse();
    }

    @Test
    void requestsStopWaitingForRoomToReadATableOnceAnotherHasReadIt() {
        Cluster.Node fresh = cluster.startRemote("fresh");
        assertThatThrownBy(() -> IntStream.range(0, 100)
                        .forEach(i -> fresh.ledger.openTables().awaitRoomToLoad()))
                .isInstanceOf(NoRoomException.class);
        cluster.clock.onNextSleepOf(Duration.ofMillis(1), fresh::assertCurrent);
        long startNanos = cluster.clock.nanoTime();

        assertThat(fresh.ledger.admit(TableFixture.NAME)).isNull();

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void thoseThatWaitToReadOneTableLeaveTheRoomToOthers() {
        OpenTables tables = cluster.startRemote("fresh").ledger.openTables();
        try (Allowance.Share first = tables.awaitRoomIfAbsent(TableFixture.NAME)) {
            assertThat(first).isNotNull();
            assertThatThrownBy(() -> tables.awaitRoomIfAbsent(TableFixture.NAME))
                    .isInstanceOf(NoRoomException.class);
            assertThat(tables.awaitRoomIfAbsent("other")).isNotNull();
        }
        assertThat(tables.awaitRoomIfAbsent(TableFixture.NAME)).isNotNull();
    }

    @Test
    void aMemberThatReachesNobodyTakesTheTableOnlyAfterMoreThanAShortPause() {
        cutOffWhileOldWrites(third);
        cluster.clock.advance(Duration.ofMillis(500));

        assertThat(third.table().router().deposeIfQuiet(termAt(third), 0)).isFalse();

        cluster.clock.advance(Duration.ofSeconds(1));
        assertThat(third.table().router().deposeIfQuiet(termAt(third), 0)).isTrue();
    }

    @Test
    void norDoesItWhenItsNetworkIsMendedAndAnotherMemberAnswersFirst() {
        cluster.clock.advance(Duration.ofSeconds(5));
        heir.ledger.watch();
        cutOffWhileOldWrites(third);
        assertThat(third.table().router().deposeIfQuiet(termAt(third), 0)).isFalse();
        third.suspects.clear();
        third.prompt.add(heir.self());
        third.link = delivery -> {
            cluster.clock.advance(Duration.ofSeconds(1));
            old.append(1);
            throw new PeerUnreachableException("its connection has yet to recover");
        };

        assertThatThrownBy(() -> third.send(Edit.add("late", 1), CommitOptions.NONE))
                .hasMessageContaining("sequencer did not answer");

        assertThat(sequencer()).isEqualTo("old");
    }

    @Test
    void norWhenItHearsTheSequencerAgainAndACallFromBeforeFails() {
        cutOffWhileOldWrites(third);
        assertThat(third.table().router().deposeIfQuiet(termAt(third), 0)).isFalse();
        third.suspects.clear();
        third.link = Cluster.Delivery::arrive;
        third.append(1);
        third.stuck.add("old");
        cluster.clock.advance(Duration.ofMillis(500));

        assertThat(third.table().router().deposeIfQuiet(termAt(third), 0)).isFalse();
    }

    @Test
    void aMemberThatReachesNobodyEndsNoTermButThatOfTheTableWhichItTakes() {
        TableFixture.commit(old.ledger.create("idle", Cluster.DEFINITION), Edit.add("a", 1), true, CommitOptions.NONE);
        third.suspects.addAll(List.of("old", heir.self()));

        TableFixture.takeOver(third.ledger.table("idle"));

        assertThat(cluster.isLastTermUnended()).isTrue();
    }

    @Test
    void aSequencerThatIsCutOffLeavesTheOthersTimeToTakeItsVacantTable() {
        old.suspects.addAll(List.of("b", "c"));
        old.table().log().takeover().standDown(Duration.ZERO);
        cluster.clock.onNextSleepOf(Duration.ofMillis(100), () -> heir.append(1));

        old.table().router().takeOver(old.table().log().head().peek());

        assertThat(sequencer()).isEqualTo(heir.self());
    }

    @Test
    void theLastMemberDoesNotWaitLongerForAnHeirThatFreezesBeforeItsFirstAnswer() {
        Stream.of(heir, third).forEach(this::missOld);
        third.assertCurrent();
        assertThat(termAt(third).address()).isEqualTo(heir.self());

        assertThat(takesOverAfterASecondAlone(third)).isTrue();
    }

    @Test
    void butASequencerThatWasCutOffDoesNotTakeTheTableBackThatSoon() {
        Stream.of(heir, third).forEach(this::missOld);
        third.assertCurrent();
        old.assertCurrent();
        assertThat(termAt(old).address()).isEqualTo(heir.self());

        assertThat(takesOverAfterASecondAlone(old)).isFalse();
    }

    @Test
    void aCutThatHasEndedDoesNotDelayALaterTakeover() {
        cutOffWhileOldWrites(third);
        third.suspects.clear();
        third.append(1);

        assertThat(takesOverAfterASecondAlone(third)).isTrue();
    }

    @Test
    void aDeposedSequencerKeepsAWriteUntilItHasOutlastedTwoFrozenMembers() {
        Stream.of(heir, third).forEach(this::missOld);
        third.assertCurrent();
        old.assertCurrent();
        old.prompt.clear();
        old.hearsPings = false;
        AtomicLong frozenNanos = new AtomicLong();
        old.link = delivery -> {
            heir.append(1);
            frozenNanos.set(cluster.clock.nanoTime());
            cluster.clock.advance(Duration.ofSeconds(1));
            old.suspects.addAll(List.of("b", "c"));
            throw new PeerUnreachableException("frozen");
        };

        old.append(1);

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - frozenNanos.get()))
                .isLessThan(Duration.ofSeconds(3));
        assertThat(sequencer()).isEqualTo("old");
    }

    @Test
    void aSequencerIsNotMuteBecauseWhoeverComplainsHasLostTheStore() {
        old.prompt.clear();
        old.stuck.add(third.self());

        complaintOf(third).arrive();

        old.append(1);
        assertThat(sequencer()).isEqualTo("old");
    }

    @Test
    void aLateComplaintDoesNotKeepADeposedSequencerFromTakingOver() {
        Cluster.Delivery complaint = complaintOf(third);
        TableFixture.takeOver(heir.table());
        old.prompt.clear();

        complaint.arrive();

        old.assertCurrent();
        TableFixture.takeOver(old.table());
        assertThat(sequencer()).isEqualTo("old");
    }

    @Test
    void aSequencerThatRepliesAndWritesIsNotCutOffThoughItsSlotsAreSlow() {
        cluster.clock.advance(Duration.ofSeconds(5));
        heir.ledger.watch();
        third.append(1);
        third.prompt.remove("old");
        third.stuck.add("old");

        failToReachOldWhileItWrites(third);

        assertThat(sequencer()).isEqualTo("old");
    }

    private Cluster.Delivery complaintOf(Cluster.Node node) {
        node.append(1);
        List<Cluster.Delivery> complaints = new ArrayList<>();
        node.complaintLink = complaint -> {
            complaints.add(complaint);
            return new byte[0];
        };
        node.prompt.clear();
        node.hearsPings = false;
        failToReachOldWhileItWrites(node);
        return complaints.get(0);
    }

    private void failToReachOldWhileItWrites(Cluster.Node node) {
        node.link = delivery -> {
            throw new PeerUnreachableException("no answer");
        };
        cluster.clock.onNextSleepOf(Duration.ofMillis(250), () -> old.append(1));
        assertThatThrownBy(() -> node.send(Edit.add("late", 1), CommitOptions.NONE))
                .hasMessageContaining("sequencer did not answer");
    }

    private boolean takesOverAfterASecondAlone(Cluster.Node node) {
        long sinceNanos = cluster.clock.nanoTime();
        node.prompt.clear();
        node.suspects.addAll(List.of("old", "b", "c"));
        cluster.clock.advance(Duration.ofSeconds(1));
        return node.table().router().deposeIfQuiet(termAt(node), sinceNanos);
    }

    private void cutOffWhileOldWrites(Cluster.Node node) {
        node.append(1);
        node.prompt.clear();
        node.suspects.addAll(List.of("old", "b", "c"));
        cluster.clock.onNextSleepOf(Duration.ofMillis(250), () -> old.append(1));
        assertThat(node.table().router().deposeIfQuiet(termAt(node), cluster.clock.nanoTime()))
                .isFalse();
    }

    private static Entry.Fence termAt(Cluster.Node node) {
        return node.table().log().head().peek().sequencer();
    }

    private void greet() {
        for (int round = 0; round < 3; round++) {
            cluster.clock.advance(Duration.ofSeconds(5));
            nodes.forEach(node -> node.ledger.tidy());
        }
        nodes.forEach(node -> node.prompt.addAll(List.of("old", "b", "c")));
    }

    private void missOld(Cluster.Node node) {
        node.prompt.remove("old");
        node.suspects.add("old");
        node.feedLink =
                question -> "old".equals(node.ledger.status().get(0).sequencer()) ? new byte[0] : question.arrive();
    }

    private String sequencer() {
        return old.table().describe(At.newest()).sequencer();
    }
}
