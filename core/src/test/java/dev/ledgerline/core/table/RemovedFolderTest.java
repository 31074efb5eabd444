package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is still under way when a dropped table's folder is removed does no harm to the next table of that name. */
class RemovedFolderTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aPausedSequencerDoesNoHarmToTheTableThatFollowsARemovedFolder(boolean remote) {
        Node paused = start(remote, "old");
        fill(paused, 20);
        paused.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.start().table().drop();
            startAfresh();
            cluster.clock.advance(Duration.ofSeconds(remote ? 1 : 0));
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> paused.send(Edit.add("late", 1), CommitOptions.NONE));

        assertWorksThroughout(remote);
    }

    @Test
    void norIsItsWriteAcknowledgedOnARemoteStoreWithinASecond() {
        Node paused = start(true, "old");
        fill(paused, 20);
        paused.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.start().table().drop();
            startAfresh();
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> paused.send(Edit.add("late", 1), CommitOptions.NONE));
    }

    @ParameterizedTest(name = "remote: {0}, {1}")
    @CsvSource({"false,log/", "true,log/", "false,checkpoints/", "true,checkpoints/", "false,floor/", "true,floor/"})
    void lateObjectsOfEveryKindAreNoPartOfTheNextLog(boolean remote, String folder) {
        Node old = cluster.start();
        fill(old, 9);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(31));
        fill(old, 9);
        old.ledger.clean();
        // The first slot that is left is slot 0, which the next log has too.
        Map<String, byte[]> late = cluster.objects(folder).stream()
                .limit(Log.MAX_IN_FLIGHT)
                .collect(Collectors.toMap(name -> name, cluster.store.objects()::read));
        assertThat(late).isNotEmpty();
        startAfresh();

        late.forEach((name, bytes) -> cluster.store.objects().create(name, ByteBuffer.wrap(bytes)));

        assertWorksThroughout(remote);
    }

    @Test
    void aLateFloorNeitherDeletesNorReplacesThoseOfTheNextLog() {
        Node old = cluster.start();
        fill(old, 2);
        Log removed = old.table().log().log();
        startAfresh();
        Node node = cluster.start();
        node.append(3);
        Log next = node.table().log().log();
        next.raiseFloor(1);

        assertRefused(ErrorCode.BUSY, () -> removed.raiseFloor(2));
        assertThat(next.floor()).isEqualTo(1);
        assertRefused(ErrorCode.BUSY, () -> next.raiseFloor(2));
        assertThat(next.floor()).isEqualTo(1);
    }

    @Test
    void aWriteWhosePlaceTheNextLogHasTakenIsInDoubt() {
        Node paused = cluster.start("old");
        fill(paused, 2);
        paused.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.start().table().drop();
            startAfresh();
            cluster.start().append(20);
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> paused.send(Edit.add("late", 1), CommitOptions.NONE));

        cluster.assertDurable();
    }

    @Test
    void aTermThatAStraySlotEndedLosesItsMarkerToItsSuccessor() {
        fill(cluster.start(), 20);
        Map<String, byte[]> old =
                cluster.objects("log/").stream().collect(Collectors.toMap(name -> name, cluster.store.objects()::read));
        startAfresh();
        Node paused = cluster.startRemote("a");
        paused.append(1);
        String next = TableFixture.NAME + "/_ledgerline/"
                + Log.nameOf(paused.table().log().head().peek().slot() + 1);
        cluster.store.objects().create(next, ByteBuffer.wrap(old.get(next)));

        cluster.startRemote("b").append(1);

        paused.assertCurrent();
    }

    @Test
    void aCoordinatorThatCouldNotReadTheOldLogWritesNothingInItsName() {
        fill(cluster.start(), 2);
        cluster.store.objects().delete(cluster.objects("log/").subList(1, 2));
        Node node = cluster.startRemote("a");
        assertRefused(ErrorCode.CORRUPT, node::version);
        cluster.store.objects().delete(cluster.objects(""));

        assertRefused(ErrorCode.BUSY, () -> node.ledger.create(TableFixture.NAME, Cluster.DEFINITION));
        node.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
        node.append(2);

        cluster.assertDurable();
    }

    @Test
    void aFollowerThatMissedTheDropNeverServesTheOldTable() {
        Node follower = cluster.start();
        fill(cluster.start(), 5);
        assertThat(follower.version()).isEqualTo(5);
        cluster.start().table().drop();
        startAfresh();

        assertRefused(ErrorCode.BUSY, follower::version);
        follower.assertCurrent();
    }

    @Test
    void norDoesOneOnARemoteStoreThatHasJustProbed() {
        Node sequencer = cluster.startRemote("a");
        fill(sequencer, 5);
        Node follower = cluster.startRemote("b");
        // The sequencer would tell it of the drop.
        follower.feedLink = delivery -> new byte[0];
        follower.version();
        sequencer.table().drop();
        cluster.store.objects().delete(cluster.objects(""));

        assertThatThrownBy(follower::version).isInstanceOf(LedgerlineException.class);
    }

    @Test
    void aLogThatBeginsDuringALookIsNotTakenForRemoved() {
        for (int skipped = 0; ; skipped++) {
            String name = "new" + skipped;
            Node node = cluster.start();
            Head head = TableLog.open(
                            node.store, Binding.unpublished(name, Placement.inPlace(name)), node.resources.resources())
                    .head();
            AtomicBoolean met = new AtomicBoolean();
            node.store.at(skipped, Kind.ANSWER.of(name), () -> {
                met.set(true);
                cluster.start().ledger.create(name, Cluster.DEFINITION);
                head.look();
            });

            assertThatCode(head::look).doesNotThrowAnyException();

            if (!met.get()) {
                assertThat(skipped).isPositive();
                return;
            }
            assertThat(head.current().exists()).isTrue();
        }
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aNewerCopyOfADroppedTableIsServedInItsPlace(boolean remote) {
        assertServesCopyThatWentOnBy(20, remote);
    }

    @Test
    void soIsOneWithAShorterLog() {
        cluster.store.setClock(cluster.clock::nowMillis);
        cluster.store.touchAll();
        assertServesCopyThatWentOnBy(1, false);
    }

    private void assertServesCopyThatWentOnBy(int commits, boolean remote) {
        cluster.start().append(2);
        try (Cluster original = cluster.fork()) {
            original.start().append(commits);
            Node node = start(remote, "a");
            fill(node, 3);
            node.table().drop();
            cluster.store.objects().delete(cluster.objects(""));
            original.objects("").forEach(name -> cluster.store
                    .objects()
                    .create(name, ByteBuffer.wrap(original.store.objects().read(name))));
            cluster.clock.advance(Duration.ofMillis(1));
            cluster.store.touchAll();

            assertRefused(ErrorCode.BUSY, node::version);
            assertThat(node.files(At.newest())).isEqualTo(original.model.newest());
            assertThat(node.table().verify().problems()).isEmpty();
        }
    }

    @Test
    void aFirstSlotThatCannotBeReadStopsNoTable() {
        Node running = cluster.start();
        running.append(7);
        Node fresh = cluster.start();

        for (Node node : List.of(running, fresh)) {
            node.store.failAlways(Kind.READ.of(Log.nameOf(0)));
            node.append(2);
            node.assertCurrent();
        }

        cluster.assertDurable();
    }

    @Test
    void norOnARemoteStore() {
        cluster.start().append(7);
        Node node = cluster.startRemote("a");
        node.store.failAlways(Kind.READ.of(Log.nameOf(0)));

        assertThatCode(node::assertCurrent).doesNotThrowAnyException();
    }

    @Test
    @KnownBug("late-slot-in-a-removed-folder")
    void aSlotThatLandsBeforeTheNameIsUsedAgainStopsNoCreate() {
        Node paused = cluster.start("old");
        fill(paused, 2);
        paused.pauseAt(Kind.CREATE.of("log/"), () -> {
            cluster.start().table().drop();
            cluster.store.objects().delete(cluster.objects(""));
        });
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> paused.send(Edit.add("late", 1), CommitOptions.NONE));

        assertThatCode(() -> cluster.start().ledger.create(TableFixture.NAME, Cluster.DEFINITION))
                .doesNotThrowAnyException();
    }

    @Test
    void aSweepThatIsUnderWayDeletesNothingOfTheNextTable() {
        assertSweepSparesTheNextTable(Kind.LIST.of("runs/"));
    }

    @Test
    void norDoesADeleteThatWasHeldUp() {
        cluster.store.aimDeletes();
        assertSweepSparesTheNextTable(Kind.DELETE.of("log/"));
    }

    private void assertSweepSparesTheNextTable(Predicate<StoreStep> pause) {
        Node old = cluster.start();
        fill(old, 9);
        old.table().drop();
        old.ledger.clean();
        cluster.clock.advance(Cluster.RETENTION.multipliedBy(2));
        old.pauseAt(pause, () -> {
            startAfresh();
            cluster.start().append(7);
        });

        old.ledger.clean();

        if (cluster.model.version() == 0) {
            throw new IllegalStateException("The sweep never came to that step.");
        }
        assertThatCode(cluster::assertDurable).doesNotThrowAnyException();
    }

    private Node start(boolean remote, String address) {
        return remote ? cluster.startRemote(address) : cluster.start(address);
    }

    /** The model knows only the next table. */
    private static void fill(Node node, int commits) {
        for (int i = 0; i < commits; i++) {
            node.send(Edit.add("old-" + node.version(), 1), CommitOptions.NONE);
            node.ledger.checkpointDue();
        }
    }

    private void startAfresh() {
        cluster.store.objects().delete(cluster.objects(""));
        cluster.start().ledger.create(TableFixture.NAME, Cluster.DEFINITION);
    }

    /** Before the log has reached the place of what came late, as it passes it, and once cleanup has. */
    private void assertWorksThroughout(boolean remote) {
        Node a = start(remote, "a");
        Node b = start(remote, "b");
        for (int i = 0; i < 45; i++) {
            cluster.assertDurable();
            a.append(1);
            b.assertCurrent();
        }
        Node fresh = cluster.start();
        assertThat(fresh.table().history(Long.MAX_VALUE, 100)).hasSize(46);
        for (int version = 0; version <= 45; version++) {
            assertThat(fresh.files(At.version(version))).hasSize(version);
        }
        a.outliveRetention();
        assertThat(a.table().log().log().floor()).isGreaterThan(45);
        b.assertCurrent();
        cluster.assertDurable();
    }
}
