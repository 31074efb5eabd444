package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Ending;
import dev.ledgerline.core.tenure.Tenures;
import dev.ledgerline.core.tenure.Term;
import dev.ledgerline.core.tenure.Witness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads with {@code --proof witnesses}. No time passes unless a process waits, so the witnesses' looks stay recent. */
@Timeout(60)
class WitnessesTest {
    private static final Duration LOOK_LASTS = Duration.ofMillis(750);

    @AutoClose
    private final Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL.withCheckpointInterval(1000));

    private final MemoryStore objects = cluster.store.objects();
    private final Node sequencer = cluster.startWitnessed("a");
    private final Node follower = cluster.startWitnessed("b");

    /** A witness whose own reads are proven by the store. */
    private final Node plain = cluster.startRemote("c");

    @BeforeEach
    void seat() {
        cluster.meet(sequencer, follower, plain);
        sequencer.append(2);
        List.of(follower, plain, sequencer).forEach(Node::assertCurrent);
        assertThat(requestsOfARead(follower)).isEmpty();
    }

    @Test
    void readsAskTheStoreNothingAndSeeEveryCommit() {
        sequencer.append(1);

        assertThat(requestsOfARead(follower)).isEmpty();
        assertThat(requestsOfARead(sequencer)).isEmpty();
        assertThat(named()).containsExactly("a", "b", "c");
    }

    @Test
    void aCoordinatorWithoutTheSwitchGetsTheStoresProof() {
        assertThat(requestsOfARead(plain)).hasSize(5);
    }

    @Test
    void soDoesAReadForWhichAWitnessIsSilent() {
        sequencer.reachesWitness = "b"::equals;

        assertThat(requestsOfARead(follower)).hasSize(5);
    }

    @Test
    void aWitnessTakesOverAloneAndAtOnce() {
        plain.reachesWitness = peer -> false;

        assertThat(timeOfTakeoverAndCommit(plain)).isLessThan(Duration.ofMillis(100));

        List.of(sequencer, follower).forEach(Node::assertCurrent);
    }

    @Test
    void soDoesACoordinatorThatReachesOne() {
        Node newcomer = cluster.startRemote("d");
        newcomer.reachesWitness = "b"::equals;

        assertThat(timeOfTakeoverAndCommit(newcomer)).isLessThan(Duration.ofMillis(100));

        List.of(sequencer, follower).forEach(Node::assertCurrent);
    }

    @ParameterizedTest(name = "lost: {0}")
    @ValueSource(strings = {"nothing", Tenures.FOLDER, Tenures.MIRRORS})
    void aCommandWaitsUntilTheirLooksHaveRunOut(String lost) {
        objects.delete(objects.list(lost, "", 100));

        assertThat(timeOfTakeoverAndCommit(cluster.startRemote(""))).isBetween(LOOK_LASTS, Duration.ofMillis(1100));

        List.of(sequencer, follower).forEach(Node::assertCurrent);
    }

    @Test
    void soDoesOneThatFindsTheRecordsOfAnotherWhichDied() {
        Node dying = cluster.startRemote("");
        dying.store.crashAt(0, Kind.CREATED.of(Tenures.MIRRORS));
        assertThat(catchThrowable(() -> TableFixture.takeOver(dying.table()))).isNotNull();

        assertThat(timeOfTakeoverAndCommit(cluster.startRemote(""))).isGreaterThan(LOOK_LASTS);

        sequencer.assertCurrent();
    }

    @Test
    void aRestartedWitnessNeitherVouchesNorReleasesAndIsReplaced() {
        Node restarted = cluster.startRemote("c");
        Node newcomer = cluster.startRemote("d");
        newcomer.reachesWitness = "c"::equals;
        assertThat(requestsOfARead(follower)).hasSize(5);

        cluster.meet(sequencer, follower, restarted);
        follower.assertCurrent();
        follower.assertCurrent();
        assertThat(requestsOfARead(follower)).isEmpty();

        cluster.startRemote("c");
        assertThat(timeOfTakeoverAndCommit(newcomer)).isGreaterThan(LOOK_LASTS);
    }

    @Test
    void noReadRestsOnWitnessesWhileOthersAreBeingNamed() {
        cluster.startRemote("c");
        cluster.meet(sequencer, follower);
        sequencer.assertCurrent();
        assertThat(named()).containsExactly("a", "b");
        Node newcomer = cluster.startRemote("d");
        cluster.meet(sequencer, follower, newcomer);
        List<Long> served = new ArrayList<>();
        newcomer.reachesWitness = peer -> false;
        sequencer.pauseAt(Kind.CREATED.of(Tenures.MIRRORS), () -> {
            sequencer.assertCurrent();
            timeOfTakeoverAndCommit(newcomer);
            served.add(sequencer.version());
        });

        sequencer.assertCurrent();

        assertThat(served).containsExactly(3L);
    }

    @Test
    void aResignationThatHasLandedLeavesNoReadToTheWitnesses() {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATED.of(TableFixture.SLOT_COPY), () -> {
            cluster.startWithOwnClock().append(1);
            served.add(sequencer.version());
        });

        sequencer.table().log().takeover().resign();

        assertThat(served).containsExactly(3L);
    }

    @Test
    void norDoesAnHeirsFence() {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATED.of("/fence"), () -> {
            cluster.startWithOwnClock().append(1);
            served.add(sequencer.version());
        });

        TableLog log = sequencer.table().log();
        Term next = follower.table().log().head().liveness().newTenuredTerm();
        log.takeover()
                .abdicate(
                        log.sequencer(),
                        Entry.Fence.of(next, "b", true, log.head().peek().termOrdinal() + 1));

        assertThat(served).containsExactly(3L);
    }

    @Test
    void aStoreOfFormat4GetsNoWitnesses() {
        try (Cluster old = new Cluster(TableFixture.FILES_OPTIONAL, true)) {
            Node node = old.startWitnessed("a");
            node.append(1);
            node.assertCurrent();
            List<StoreStep> steps = node.store.recordSteps();

            node.version();

            assertThat(steps).filteredOn(Kind.READ.of("")).hasSize(5);
            assertThat(old.store.objects().list(Tenures.FOLDER, "", 1)).isEmpty();
        }
    }

    /** The first limit of docs/witnesses.md. */
    @Test
    void ifEveryWitnessesClockStandsStillReadsAreStaleForAMomentButNoCommitIsLost() {
        cluster.startWithOwnClock().append(1);

        assertThat(sequencer.version()).isEqualTo(2);
        assertThat(sequencer.send(Edit.add("next", 1), CommitOptions.NONE)).isEqualTo(4);
    }

    /** The second. */
    @Test
    void aFolderThatIsSetBackByHandStopsReadsWithinAMoment() {
        List<String> slots = cluster.objects("log/");
        objects.delete(slots.subList(slots.size() - 2, slots.size()));
        cluster.damageCopies();

        assertThat(follower.version()).isEqualTo(2);
        cluster.clock.advance(LOOK_LASTS);
        assertRefused(ErrorCode.CORRUPT, sequencer::version);
    }

    private Duration timeOfTakeoverAndCommit(Node node) {
        sequencer.table().log().takeover().recordMilestone();
        long startNanos = cluster.clock.nanoTime();
        TableFixture.takeOver(node.table());
        node.append(1);
        return Duration.ofNanos(cluster.clock.nanoTime() - startNanos);
    }

    /** Those of the sequencer and the reader. */
    private List<StoreStep> requestsOfARead(Node reader) {
        List<StoreStep> steps = sequencer.store.recordSteps();
        List<StoreStep> own = reader.equals(sequencer) ? List.of() : reader.store.recordSteps();
        assertThat(reader.version()).isEqualTo(cluster.model.version());
        assertThat(own).isEmpty();
        return steps.stream().filter(Kind.READ.of("")).toList();
    }

    private List<String> named() {
        long tenure = sequencer.table().log().head().peek().sequencer().tenure();
        String newest = objects.list(Tenures.FOLDER + HexFormat.of().toHexDigits(tenure) + "/", "", 1)
                .get(0);
        return Envelope.TENURE.read(objects, newest, Ending.class).witnesses().stream()
                .map(Witness::address)
                .toList();
    }
}
