package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy in a bucket shows only by the date of its first slot. */
class ReplacedBucketFolderTest {
    @Test
    void commitsNeedTheirFilesForADayAfterACopy() {
        try (Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL)) {
            cluster.store.setClock(cluster.clock::nowMillis);
            storeFirstSlotAnew(cluster);
            cluster.startRemote("").append(1);
            cluster.clock.advance(Duration.ofMinutes(1));
            storeFirstSlotAnew(cluster);

            for (int process = 0; process < 2; process++) {
                assertRefused(ErrorCode.CONFLICT, () -> addWithoutFile(cluster)).hasMessageContaining("replaced");
            }
            cluster.startRemote("").append(1);

            cluster.clock.advance(Duration.ofHours(25));
            assertThat(addWithoutFile(cluster)).isEqualTo(3);
        }
    }

    @Test
    void soDoesTheFirstCommitOfAnEmptyTable() {
        try (Cluster cluster = new Cluster(TableFixture.DEFINITION)) {
            cluster.store.setClock(cluster.clock::nowMillis);
            cluster.clock.advance(Duration.ofMinutes(1));
            storeFirstSlotAnew(cluster);
            cluster.startRemote("").table().checkpoint(false);
            cluster.clock.advance(Duration.ofMinutes(1));
            storeFirstSlotAnew(cluster);

            assertRefused(ErrorCode.CONFLICT, () -> addWithoutFile(cluster)).hasMessageContaining("replaced");
        }
    }

    private static long addWithoutFile(Cluster cluster) {
        return cluster.startRemote("").send(Edit.add("absent", 1), CommitOptions.NONE);
    }

    private static void storeFirstSlotAnew(Cluster cluster) {
        String name = cluster.logFolder() + cluster.slotName(0);
        byte[] bytes = cluster.store.read(name);
        cluster.store.delete(List.of(name));
        cluster.store.create(name, ByteBuffer.wrap(bytes));
    }
}
