package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.cluster.members.StoreUpgrade;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store of format 4 is switched while it is in use. */
class StoreUpgradeTest {
    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION, true);

    private final MemoryStore objects = cluster.store.objects();
    private final Node sequencer = cluster.startRemote("sequencer");
    private final Node follower = cluster.startRemote("follower");

    @BeforeEach
    void serve() {
        cluster.meet(sequencer, follower);
        sequencer.append(4);
        follower.assertCurrent();
    }

    @Test
    void untilThenNothingOfFormat5IsWritten() {
        TableFixture.takeOver(follower.table());
        follower.append(4);
        follower.ledger.tidy();
        follower.ledger.create("later", Cluster.DEFINITION).drop(null);

        assertThat(objects.names())
                .noneMatch(name -> name.startsWith(Tenures.FOLDER) || name.contains(TableFixture.SLOT_COPY))
                .noneMatch(name -> Envelope.formatOf(objects.read(name)) > 4);
    }

    @Test
    void aSequencerGoesOnInFormat5WithinSeconds() {
        assertThat(StoreUpgrade.run(objects, false)).isTrue();
        sequencer.append(1);

        cluster.clock.advance(Duration.ofSeconds(5));
        sequencer.ledger.tidy();

        assertThat(follower.table().log().current().format()).isEqualTo(5);
        assertThat(cluster.objects("terms/")).isEmpty();
        follower.append(4);
        assertThat(cluster.copies()).isNotEmpty();
        assertThat(StoreUpgrade.run(objects, false)).isFalse();
        cluster.assertDurable();
    }

    @Test
    void aTableStaysInFormat5IfTheMarkIsLost() {
        StoreUpgrade.run(objects, false);
        cluster.start().append(1);
        objects.delete(List.of("_catalog/_format-5"));

        Node later = cluster.start();
        later.append(1);

        assertThat(later.table().log().current().format()).isEqualTo(5);
    }

    @Test
    void itIsRefusedWhileAnEarlierCoordinatorIsListed() {
        Envelope.WITNESS.create(objects, "_catalog/_coordinators/0000000000000004", "old:7420");

        assertRefused(ErrorCode.CONFLICT, () -> StoreUpgrade.run(objects, false))
                .hasMessageContaining("tables: old:7420.");

        assertThat(new FormatMark(objects).exists()).isFalse();
        assertThat(StoreUpgrade.run(objects, true)).isTrue();
    }

    @Test
    void soIsAPlaceThatIsNoStore() {
        assertRefused(ErrorCode.NOT_FOUND, () -> StoreUpgrade.run(new MemoryStore(), true));
    }

    @ParameterizedTest
    @EnumSource(names = {"CREATE", "SYNC", "CREATED"})
    void oneThatDiesIsFinishedByAnother(Kind step) {
        FaultyStore dying = cluster.store.newProcess();
        dying.crashAt(0, step.of("_format-5"));
        assertThatThrownBy(() -> StoreUpgrade.run(dying, false)).isInstanceOf(SimulatedCrash.class);

        StoreUpgrade.run(cluster.store.newProcess(), false);

        assertThat(new FormatMark(cluster.store.durableObjects()).exists()).isTrue();
    }

    @Test
    void twoAtOnceBothSucceedThoughCoordinatorsJoinBetweenThem() {
        FaultyStore slow = cluster.store.newProcess();
        slow.at(0, Kind.LIST.of("_coordinators"), () -> {
            StoreUpgrade.run(objects, false);
            cluster.meet(cluster.startRemote("newcomer"));
        });

        assertThat(StoreUpgrade.run(slow, false)).isTrue();
    }

    /** It does what one of release 0.4.0 would. */
    @Test
    void aSequencerOfFormat4ThatWakesAfterTheSwitchLosesNoCommit() {
        sequencer.pauseAt(Kind.CREATE.of("/log/"), () -> {
            StoreUpgrade.run(objects, false);
            TableFixture.takeOver(cluster.start().table());
        });

        sequencer.append(1);

        assertThat(follower.table().log().current().format()).isEqualTo(5);
        cluster.assertDurable();
    }

    @Test
    void anHeirOfFormat4ThatWakesAfterTheSwitchUndoesNothing() {
        follower.pauseAt(Kind.CREATE.of("/fence"), () -> {
            StoreUpgrade.run(objects, false);
            cluster.start().append(2);
        });

        TableFixture.takeOver(follower.table());

        assertThat(follower.table().log().current().format()).isEqualTo(5);
        follower.append(1);
        cluster.assertDurable();
    }
}
