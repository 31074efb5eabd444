package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses the log's last slot, which some coordinators have seen and others have not. */
class LostTailTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100));
    private String lostName = "";
    private byte[] lostBytes = new byte[0];

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aNewCoordinatorAsksTheSequencerBeforeItServesTheShorterLog(boolean remote) {
        start("a", remote).append(3);
        loseLastSlot();

        assertRefuses(start("b", remote));
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aRestartedSequencerAsksTheFollowers(boolean remote) {
        start("a", remote).append(3);
        start("b", remote).assertCurrent();
        loseLastSlot();

        Cluster.Node restarted = start("a", remote);
        assertRefuses(restarted);

        cluster.store.objects().create(lostName, ByteBuffer.wrap(lostBytes));
        restarted.append(1);
        restarted.assertCurrent();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aSuccessorAsksBeforeItsFenceTakesTheLostPlace(boolean remote) {
        Cluster.Node a = start("a", remote);
        Cluster.Node b = start("b", remote);
        a.append(2);
        b.assertCurrent();
        a.append(1);
        loseLastSlot();
        List<String> slots = cluster.objects("log/");

        assertThatThrownBy(() -> b.table()
                        .log()
                        .takeover()
                        .attempt(b.table().log().head().peek(), "b"))
                .isInstanceOf(CorruptException.class);

        assertThat(cluster.objects("log/")).isEqualTo(slots);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aLossThatWasFoundStopsThoseWhoReachNobody(boolean remote) {
        Cluster.Node a = start("a", remote);
        Cluster.Node b = start("b", remote);
        a.append(2);
        b.assertCurrent();
        b.feedLink = unanswered -> new byte[0];
        a.append(1);
        loseLastSlot();
        assertThatThrownBy(() -> a.table().log().head().audit()).isInstanceOf(CorruptException.class);

        assertThat(cluster.isLastTermUnended()).isFalse();
        assertRefuses(b);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aTermThatBeginsWhileTheDamagedTableIsDroppedEndsWithIt(boolean remote) {
        Cluster.Node a = start("a", remote);
        a.append(3);
        loseLastSlot();
        a.ledger.follow();
        Cluster.Node dropper = start("b", remote);
        dropper.pauseAt(StoreStep.Kind.CREATE.of(Catalog.nameOf(TableFixture.NAME, 1)), () -> {
            cluster.store.objects().create(lostName, ByteBuffer.wrap(lostBytes));
            a.append(1);
        });

        dropper.table().drop();

        Refusals.assertRefused(ErrorCode.NOT_FOUND, a::version);
    }

    @Test
    void theCoordinatorsOfAStoreDoNotStopAnOlderCopyOfIt() {
        Cluster.Node a = cluster.start("a");
        a.append(2);
        try (Cluster copy = cluster.fork()) {
            a.append(2);
            Cluster.Node b = copy.start("b");
            b.aliases.put("a", a);

            b.assertCurrent();
        }
    }

    private Cluster.Node start(String address, boolean remote) {
        return remote ? cluster.startRemote(address) : cluster.start(address);
    }

    @Test
    void aSlotThatOneFollowerServedBeforeItsSequencerIsMissedByTheOthers() {
        Cluster.Node sequencer = start("a", false);
        sequencer.append(1);
        Cluster.Node early = start("b", false);
        Cluster.Node late = start("c", false);
        early.assertCurrent();
        late.assertCurrent();
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            assertThat(early.version()).isEqualTo(2);
            loseLastSlot();

            assertRefused(ErrorCode.CORRUPT, late::version);

            cluster.store.objects().create(lostName, ByteBuffer.wrap(lostBytes));
        });

        sequencer.append(1);
        assertThat(lostName).isNotEmpty();
    }

    @Test
    void aSlotThatAQueuedReadServedBeforeItsSequencerIsMissedByTheOthers() {
        Cluster.Node sequencer = start("a", false);
        sequencer.append(1);
        Cluster.Node early = start("b", false);
        Cluster.Node late = start("c", false);
        early.assertCurrent();
        late.assertCurrent();
        Table queued = early.table().forReadThatHasWaited(Duration.ofMinutes(1));
        sequencer.pauseAt(Kind.CREATED.of("log/"), () -> {
            early.table().log().head().probe();
            assertThat(queued.describe(At.newest()).version()).isEqualTo(2);
            loseLastSlot();

            assertRefused(ErrorCode.CORRUPT, late::version);

            cluster.store.objects().create(lostName, ByteBuffer.wrap(lostBytes));
        });

        sequencer.append(1);
        assertThat(lostName).isNotEmpty();
    }

    private void loseLastSlot() {
        cluster.loseMilestones();
        List<String> slots = cluster.objects("log/");
        lostName = slots.get(slots.size() - 1);
        lostBytes = cluster.store.objects().read(lostName);
        cluster.store.objects().delete(List.of(lostName));
    }

    private static void assertRefuses(Cluster.Node node) {
        assertThatThrownBy(node::version).hasMessageContaining("recover");
        assertThatThrownBy(() -> node.send(Edit.add("late", 1), CommitOptions.NONE))
                .hasMessageContaining("recover");
    }
}
