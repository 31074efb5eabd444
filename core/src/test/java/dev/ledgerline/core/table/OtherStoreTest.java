package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cluster.PeerRefusalException;
import dev.ledgerline.core.table.Cluster.Node;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a process on the same store, in the log's term, counts as the sequencer. */
class OtherStoreTest {
    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyOfAStoreAndItsOriginalGoTheirOwnWays(boolean remote) {
        try (Cluster original = new Cluster(Cluster.DEFINITION)) {
            Node a = start(original, "a", remote);
            a.append(2);
            // What a follower of the original has left in the store is copied too.
            start(original, "b", remote).append(1);
            try (Cluster copy = original.fork()) {
                Node b = start(copy, "b", remote);
                b.aliases.put("a", a);
                b.assertCurrent();
                a.append(2);
                b.assertCurrent();

                b.append(1);
                copy.assertDurable();
                b.table().drop();

                a.assertCurrent();
                assertThat(a.table().log().leadership().terms()).isEqualTo(1);
                original.assertDurable();
            }
        }
    }

    @Test
    void aDeadSequencerIsReplacedThoughAnotherStoresCoordinatorHasItsAddress() {
        try (Cluster ours = new Cluster(Cluster.DEFINITION);
                Cluster theirs = new Cluster(Cluster.DEFINITION)) {
            Node b = followerOfStranger(ours, theirs);

            b.append(1);

            ours.assertDurable();
            theirs.assertDurable();
        }
    }

    @Test
    void soItIsWithoutAWriteAfterFiveMinutes() {
        try (Cluster ours = new Cluster(Cluster.DEFINITION);
                Cluster theirs = new Cluster(Cluster.DEFINITION)) {
            Node b = followerOfStranger(ours, theirs);
            b.assertCurrent();

            for (int minute = 0; minute <= 6; minute++) {
                b.ledger.watch();
                ours.clock.advance(Duration.ofMinutes(1));
            }

            assertThat(b.table().log().head().peek().sequencerAddress()).isEqualTo("b");
        }
    }

    @Test
    void aDeadSequencerIsReplacedThoughItsSuccessorAnswersUnderAnotherSpelling() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.start("127.0.0.1").append(1);
            Node again = cluster.start("localhost");
            Node b = cluster.start("b");
            b.aliases.put("127.0.0.1", again);

            b.append(1);

            cluster.assertDurable();
        }
    }

    @Test
    void aDeadSequencerIsReplacedThoughSomethingThatRefusesTheTokenHasItsAddress() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.start("a").append(1);
            Node b = cluster.start("b");
            b.link = delivery -> {
                throw new PeerRefusalException("401");
            };

            b.append(1);

            cluster.assertDurable();
        }
    }

    private static Node followerOfStranger(Cluster ours, Cluster theirs) {
        ours.start("a").append(1);
        Node stranger = theirs.start("a");
        stranger.append(3);
        Node b = ours.start("b");
        b.aliases.put("a", stranger);
        return b;
    }

    private static Node start(Cluster cluster, String address, boolean remote) {
        return remote ? cluster.startRemote(address) : cluster.start(address);
    }
}
