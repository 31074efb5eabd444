package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.StoreStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OlderVersionsTest {
    @Test
    void aReadOfAnOlderVersionIsCountedUntilItEndsAndWaitsForRoom() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(8);
            Allowance replays = node.resources.resources().replays();

            assertThat(node.table().<Long>reading(At.version(4), view -> replays.usedBytes()))
                    .isBetween(1L, 1L << 20);
            assertThat(replays.usedBytes()).isZero();

            Allowance.Share all = replays.take(Long.MAX_VALUE);
            assertRefused(ErrorCode.BUSY, () -> node.files(At.version(5)));
            node.assertCurrent();
            cluster.clock.onNextSleepOf(Duration.ofMillis(1), all::close);
            assertThat(node.files(At.version(5))).isEqualTo(cluster.model.at(5));
            assertThat(replays.usedBytes()).isZero();
        }
    }

    @Test
    void anOlderVersionIsCountedWithItsEpochs() {
        int apps = 500;
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            for (int i = 0; i <= apps; i++) {
                node.table().commitLines(new byte[0], 0, CommitOptions.NONE.withEpoch("writer-" + i, 1000));
                node.ledger.checkpointDue();
            }
            Allowance replays = node.resources.resources().replays();

            assertThat(node.table().<Long>reading(At.version(apps), view -> replays.usedBytes()))
                    .isGreaterThan(100L * apps);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLateFenceInAFreedSlotFailsAReplayInsteadOfChangingItsFiles(int freedVersion) {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(4);
            node.table().drop();
            node.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
            node.send(Model.Edit.add("first", 1), CommitOptions.NONE);
            node.send(Model.Edit.add("second", 2), CommitOptions.NONE);
            TableLog table = node.table().log();
            TableState head = table.current();
            Slot freed = table.log().require(head.createdSlot() + freedVersion);

            table.storage().store().delete(List.of(cluster.slotName(freed.number())));
            long version = freed.versionBefore();
            List<Entry> fence = List.of(new Entry.Fence(7, "paused", false, 0, 4));
            assertThat(table.log()
                            .contend(
                                    0,
                                    new Slot(
                                            7,
                                            freed.digest(),
                                            freed.number(),
                                            version,
                                            version,
                                            freed.timeMillis(),
                                            0,
                                            fence)))
                    .isTrue();

            assertRefused(ErrorCode.CORRUPT, () -> table.at(head, 1));
        }
    }

    @Test
    void aVersionFoundRetainedAnswersForLaterOnesUntilItExpires() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node node = cluster.start();
            node.append(20);
            cluster.clock.advance(Cluster.RETENTION.minusMinutes(1));
            node.append(20);
            TableLog table = node.table().log();
            TableState head = table.current();
            table.versions().requireRetained(head, 2);
            node.resources.resources().cache().clear();
            List<StoreStep> steps = node.store.recordSteps();

            table.versions().requireRetained(head, 10);
            assertThat(steps).isEmpty();

            cluster.clock.advance(Duration.ofMinutes(2));
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> table.versions().requireRetained(head, 10));
            table.versions().requireRetained(head, 20);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> table.versions().requireRetained(head, 19));
        }
    }
}
