package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestTest {
    private final Cluster cluster = new Cluster(TableFixture.DEFINITION.withCheckpointInterval(1000));

    @AfterEach
    void close() {
        cluster.close();
    }

    /** The copies have the same origin, slot numbers, versions and times, and each slot follows a fence of its term. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSlotsOfTwoCopiesCannotBeSpliced(boolean isRemote) {
        try (Cluster copy = cluster.fork()) {
            long parted = commitInNewTerm(cluster, "ours", isRemote).slot();
            assertThat(commitInNewTerm(copy, "theirs", isRemote).slot()).isEqualTo(parted);
            long end = commitInNewTerm(copy, "later", isRemote).slot();

            for (long slot = parted + 1; slot <= end; slot++) {
                String name = cluster.logFolder() + copy.slotName(slot);
                cluster.store
                        .objects()
                        .create(name, ByteBuffer.wrap(copy.store.objects().read(name)));
            }

            assertRefused(ErrorCode.CORRUPT, () -> cluster.start().version()).hasMessageContaining("another history");
        }
    }

    @Test
    void everyRootLeadsToTheSameDigestAndStamp() {
        TableState written = null;
        for (int term = 0; term < 5; term++) {
            Cluster.Node node = cluster.startRemote("node " + term);
            TableFixture.takeOver(node.table());
            node.commit(Edit.add("file " + term, 1));
            node.table().checkpoint(false);
            node.ledger.resign();
            written = node.table().log().current();
        }

        MemoryStore objects = cluster.store.objects();
        for (String root : cluster.objects("checkpoints/")) {
            objects.delete(List.of(root));
            TableState replayed = cluster.start().table().log().current();
            assertThat(replayed.chain()).isEqualTo(written.chain());
        }
        byte[] last = objects.read(cluster.logFolder() + cluster.slotName(written.slot()));
        assertThat(Slot.stampIn(Arrays.copyOf(last, 64))).isNotNull().isEqualTo(written.stamp());
    }

    @Test
    void theStateKeepsOnlyTheDigestsOfTheLatestTerms() {
        TableState first = commitInNewTerm(cluster, "first", false);
        TableState next = commitInNewTerm(cluster, "next", false);
        assertThat(next.digest()).isNotEqualTo(first.digest());
        assertThat(next.digestAt(first.slot())).hasValue(first.digest());

        Cluster.Node one = cluster.start();
        Cluster.Node other = cluster.start();
        for (int term = 0; term < 70; term++) {
            (term % 2 == 0 ? one : other).commit(Edit.add("file " + term, 1));
        }

        assertThat(one.table().log().current().digestAt(first.slot())).isEmpty();
        cluster.assertDurable();
    }

    private static TableState commitInNewTerm(Cluster where, String path, boolean isRemote) {
        Cluster.Node node = isRemote ? where.startRemote(path) : where.start();
        TableFixture.takeOver(node.table());
        node.commit(Edit.add(path, 1));
        return node.table().log().current();
    }
}
