package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses its last slot together with the milestone, but a coordinator's own disk survives. */
class LocalMilestoneTest {
    @TempDir
    private Path localDir;

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    private Node start() {
        return cluster.startIn(localDir, "a");
    }

    private static void kill(Node node) {
        node.store.crash();
        node.resources.resources().disk().close();
    }

    private void commitAndDie(int commits) {
        Node node = start();
        node.append(commits);
        kill(node);
    }

    /** Returns what puts it back. */
    private Runnable loseLastSlot() {
        List<String> slots = cluster.objects("log/");
        String last = slots.get(slots.size() - 1);
        byte[] bytes = cluster.store.objects().read(last);
        cluster.store.objects().delete(List.of(last));
        cluster.loseMilestones();
        return () -> cluster.store.objects().create(last, ByteBuffer.wrap(bytes));
    }

    private static void assertStopped(Node node) {
        assertRefused(ErrorCode.CORRUPT, node::version)
                .hasMessageContainingAll("version 2", "ledgerline-slots", "recover");
        assertRefused(ErrorCode.CORRUPT, () -> node.send(Edit.add("second", 1), CommitOptions.NONE));
    }

    @Test
    void theShorterLogIsRefusedAtEveryStartUntilItIsWhole() {
        commitAndDie(2);
        Runnable putBack = loseLastSlot();

        Node first = start();
        assertStopped(first);
        kill(first);
        Node second = start();
        assertStopped(second);

        putBack.run();
        second.append(1);
        cluster.assertDurable();
    }

    @Test
    void aFollowerKnowsWhatItHasServed() {
        Node sequencer = cluster.start("b");
        sequencer.append(2);
        Node follower = start();
        follower.assertCurrent();
        kill(follower);
        sequencer.store.crash();
        loseLastSlot();

        assertStopped(start());
    }

    @Test
    void anotherHistoryThatHasGrownLongerIsRefused() {
        commitAndDie(2);
        loseLastSlot();
        Node unknowing = cluster.start();
        for (int i = 0; i < 5; i++) {
            unknowing.send(Edit.add("other-" + i, 1), CommitOptions.NONE);
            unknowing.ledger.checkpointDue();
        }

        assertStopped(start());
    }

    @Test
    void anOldNoteOnlyKnowsLess() {
        commitAndDie(2);
        cluster.start().outliveRetention();

        start().append(1);
        cluster.assertDurable();
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "cut", "damaged"})
    void withoutTheNoteAStoreThatWasSetBackIsServed(String how) throws IOException {
        commitAndDie(2);
        loseLastSlot();
        Node refusing = start();
        assertStopped(refusing);
        kill(refusing);

        Path notes = localDir.resolve("ledgerline-slots");
        byte[] bytes = Files.readAllBytes(notes);
        bytes[15] ^= 64;
        Files.delete(notes);
        if (!how.equals("deleted")) {
            Files.write(notes, how.equals("cut") ? new byte[20] : bytes);
        }

        assertThat(start().version()).isOne();
    }

    @Test
    void theTableCanBeDroppedAndItsNameUsedAgain() {
        commitAndDie(2);
        loseLastSlot();
        Node node = start();
        assertStopped(node);

        node.ledger.tableToEnd(TableFixture.NAME, null).drop();
        node.ledger.create(TableFixture.NAME, Cluster.DEFINITION);

        assertThat(node.send(Edit.add("new", 1), CommitOptions.NONE)).isOne();
    }

    @Test
    void aRecoveryGoesOnAboveTheLostVersion() {
        commitAndDie(2);
        loseLastSlot();

        assertThat(start().ledger.highestVersion(TableFixture.NAME)).isEqualTo(2);
    }

    @Test
    void anEmptiedStoreIsServed() {
        commitAndDie(2);
        cluster.store.objects().delete(List.copyOf(cluster.store.objects().names()));
        cluster.start().ledger.create(TableFixture.NAME, Cluster.DEFINITION);

        assertThat(start().send(Edit.add("new", 1), CommitOptions.NONE)).isOne();
    }
}
