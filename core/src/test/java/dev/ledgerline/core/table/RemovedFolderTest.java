package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
            startAfresh();
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> paused.send(Edit.add("late", 1), CommitOptions.NONE));

        assertWorksThroughout(remote);
    }

    @Test
    void aFollowerThatMissedTheDropNeverServesTheOldTable() {
        Node follower = cluster.start();
        fill(cluster.start(), 5);
        assertThat(follower.version()).isEqualTo(5);
        startAfresh();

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
    void aFirstSlotThatCannotBeReadStopsNoTable() {
        Node running = cluster.start();
        running.append(7);
        Node fresh = cluster.start();

        for (Node node : List.of(running, fresh)) {
            node.store.failAlways(Kind.READ.of(cluster.slotName(0)));
            node.append(2);
            node.assertCurrent();
        }

        cluster.assertDurable();
    }

    @Test
    void norOnARemoteStore() {
        cluster.start().append(7);
        Node node = cluster.startRemote("a");
        node.store.failAlways(Kind.READ.of(cluster.slotName(0)));

        assertThatCode(node::assertCurrent).doesNotThrowAnyException();
    }

    @Test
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
        assertSweepSparesTheNextTable(Kind.DELETE.of("log/"));
    }

    private void assertSweepSparesTheNextTable(Predicate<StoreStep> pause) {
        Node old = cluster.start();
        fill(old, 9);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(31));
        fill(old, 9);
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
        cluster.start().table().drop();
        cluster.store.objects().delete(cluster.store.objects().list(TableFixture.NAME + "/", "", Integer.MAX_VALUE));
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
