package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.CallOrigin;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.RequestContext;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A write that nobody waits for is dropped, and is called unwritten only if it is. */
@Timeout(60)
class AbandonedWritesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    private record Client(Duration timeLeft, boolean hasClientLeft) implements RequestContext {
        @Override
        public String account() {
            return "writer";
        }
    }

    @BeforeEach
    void meet() {
        sequencer.append(1);
        follower.append(1);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void oneWhoseTimeIsUpIsNotSent() {
        assertRefused(ErrorCode.BUSY, () -> commit(sequencer, new Client(Duration.ofMillis(-1), false)));

        assertThat(sequencer.version()).isEqualTo(2);
    }

    @Test
    void theSequencerDropsOneThatHasQueuedThereForLongerThanItHadLeft() {
        follower.line = message -> sequencer.ledger.receive(TableFixture.NAME, message, Duration.ofMillis(800));

        assertRefused(ErrorCode.BUSY, () -> commit(follower, new Client(Duration.ofMillis(700), false)));

        assertThat(commit(follower, new Client(Duration.ofMillis(900), false))).isEqualTo(3);
    }

    @Test
    void oneWhoseClientHasLeftIsNotRepeatedAfterATakeover() {
        Cluster.Node heir = cluster.start("heir");
        follower.line = message -> Pending.blocking(() -> {
            follower.line = null;
            TableFixture.takeOver(heir.table());
            return sequencer.ledger.receive(TableFixture.NAME, message).finish();
        });

        assertRefused(ErrorCode.BUSY, () -> commit(follower, new Client(null, true)));

        assertThat(heir.version()).isEqualTo(2);
    }

    @Test
    void ifItsFirstCopyWentUnansweredItsOutcomeIsUnknown() {
        follower.line = message -> Pending.blocking(() -> {
            follower.line = null;
            sequencer.ledger.receive(TableFixture.NAME, message).finish();
            TableFixture.takeOver(cluster.start("heir").table());
            throw new PeerUnreachableException("the reply was lost");
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> commit(follower, new Client(null, true)));

        assertThat(follower.version()).isEqualTo(3);
    }

    @Test
    void oneThatHasACallOfItsOwnIsPassedOnWithItsClassAndAccount() {
        IoClass.UPKEEP.run(() -> commit(follower, new Client(null, false)));

        assertThat(follower.originOfLastCall).isEqualTo(new CallOrigin(IoClass.UPKEEP, "writer"));
    }

    private static long commit(Cluster.Node node, Client client) {
        return TableFixture.commit(node.table().forRequestIn(client), Edit.add("new", 1), true, CommitOptions.NONE);
    }
}
