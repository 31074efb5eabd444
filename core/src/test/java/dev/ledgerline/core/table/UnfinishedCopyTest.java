package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's folder is being copied into place by hand, and lacks only slots that no running coordinator has seen. */
@ParameterizedClass(name = "in a store without copies of slots: {0}")
@ValueSource(booleans = {false, true})
class UnfinishedCopyTest {
    @AutoClose
    private final Cluster cluster;

    private final boolean isOldStore;

    UnfinishedCopyTest(boolean isOldStore) {
        this.cluster = new Cluster(TableFixture.FILES_OPTIONAL, isOldStore);
        this.isOldStore = isOldStore;
    }

    @ParameterizedTest(name = "remote: {0}, stopped cleanly: {1}, {2} slots to come")
    @CsvSource({"false,true,1", "false,true,4", "false,false,1", "false,false,3", "true,true,3", "true,false,1"})
    void itIsNeitherServedNorWrittenToUntilItIsWhole(boolean remote, boolean stopsCleanly, int lacking) {
        Node first = start("a", remote);
        first.append(6);
        if (stopsCleanly) {
            first.ledger.resign();
        } else {
            first.ledger.tidy();
        }
        Runnable restOfTheCopy = holdBackLastSlots(lacking);

        Node restarted = start("a", remote);
        assertWaitsForTheCopy(() -> restarted.append(1));
        assertWaitsForTheCopy(restarted::version);

        restOfTheCopy.run();
        restarted.append(1);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aProcessThatLoadedTheTableEarlierDoesNotTakeItOver(boolean remote) {
        Node first = start("a", remote);
        first.append(2);
        Node behind = start("", remote);
        behind.assertCurrent();
        first.append(4);
        first.ledger.resign();
        holdBackLastSlots(2);

        assertWaitsForTheCopy(() -> behind.append(1));
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aCommitIsMissedThoughItsCoordinatorDiedWithItsReply(boolean remote) {
        Node first = start("a", remote);
        first.append(2);
        first.store.crash();
        holdBackLastSlots(1);

        Node restarted = start("a", remote);
        assertWaitsForTheCopy(restarted::version);
        assertWaitsForTheCopy(() -> restarted.append(1));
    }

    @Test
    void neitherACommitNorItsRepeatIsAcknowledgedWithoutAMilestone() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("once");
        Node node = cluster.start("a");
        node.append(1);
        node.store.failAlways(Kind.CREATE.of("0-reached"));

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> node.send(Edit.add("a", 1), keyed));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> node.send(Edit.add("a", 1), keyed));

        node.store.heal();
        assertThat(node.send(Edit.add("a", 1), keyed)).isEqualTo(2);
    }

    @Test
    @KnownBug(value = "lost-last-commit-went-unnoticed", failsWith = "the refusal of a log without its last commit")
    void aCommitIsMissedThoughItsMilestoneAndEveryLocalDiskAreLostToo() {
        Node first = cluster.start("a");
        first.append(2);
        first.store.crash();
        holdBackLastSlots(1);
        cluster.loseMilestones();

        Node restarted = cluster.start("a");
        assertThat(catchThrowable(restarted::version))
                .as("the refusal of a log without its last commit")
                .isNotNull();
        assertWaitsForTheCopy(() -> restarted.append(1));
    }

    @Test
    void aTakeoverIsRecordedBeforeItsFirstCommit() {
        cluster.start().append(3);
        cluster.start().append(1);
        holdBackLastSlots(2);

        assertWaitsForTheCopy(cluster.start()::version);
    }

    @Test
    void aLongerLogOfAnotherHistoryIsRefused() {
        cluster.start().append(2);
        try (Cluster other = cluster.fork()) {
            other.start().append(5);
            cluster.start().append(1);
            copy(other.store.objects(), other.objects("log/"));
        }

        assertWaitsForTheCopy(cluster.start()::version);
    }

    @Test
    void theLossOfAMilestonesSlotBehindACheckpointStopsNothing() {
        Node node = cluster.start();
        node.append(1);
        node.ledger.tidy();
        MemoryStore earlier = cluster.store.durableObjects();
        node.append(5);
        node.table().checkpoint(false);
        cluster.loseMilestones();
        copy(earlier, earlier.list(Catalog.FOLDER, "", 100));
        long slot = node.table().log().log().milestones().newest().orElseThrow().slot();
        List<String> lost =
                List.of(cluster.logFolder() + node.table().log().log().nameOf(slot));
        assertThat(cluster.objects("log/")).containsAll(lost);
        cluster.store.objects().delete(lost);

        cluster.start().append(1);
    }

    @Test
    void aRecoveryGoesOnAboveTheVersionsThatNeverArrived() {
        Node first = cluster.start("a");
        first.append(6);
        first.ledger.resign();
        holdBackLastSlots(4);

        assertThat(cluster.start().ledger.highestVersion(TableFixture.NAME)).isEqualTo(6);
    }

    @Test
    void aCopyOfTheWholeStoreInTheOrderOfNamesBringsTheOnlyMilestoneBeforeTheRecord() {
        Node node = cluster.start("a");
        for (int i = 0; i < 3; i++) {
            node.append(2);
            node.ledger.tidy();
        }
        List<String> busy = catalogObjects();
        cluster.clock.advance(Duration.ofMinutes(1));
        node.ledger.tidy();

        assertThat(busy.indexOf(Catalog.nameOf(TableFixture.NAME, 0))).isEqualTo(isOldStore ? 1 : 2);
        assertThat(catalogObjects()).isEqualTo(busy);
    }

    private List<String> catalogObjects() {
        return cluster.store.objects().list(Catalog.FOLDER + TableFixture.NAME + "/", "", 100);
    }

    private Node start(String address, boolean remote) {
        return remote ? cluster.startRemote(address) : cluster.start(address);
    }

    /** A whole copy would put the last slot back, which {@link SlotCopiesTest} covers. */
    private Runnable holdBackLastSlots(int count) {
        cluster.damageCopies();
        MemoryStore whole = cluster.store.durableObjects();
        List<String> slots = cluster.objects("log/");
        List<String> last = slots.subList(slots.size() - count, slots.size());
        cluster.store.objects().delete(last);
        return () -> copy(whole, last);
    }

    private void copy(MemoryStore from, List<String> names) {
        cluster.store.objects().delete(names);
        names.forEach(name -> cluster.store.objects().create(name, ByteBuffer.wrap(from.read(name))));
    }

    private static void assertWaitsForTheCopy(ThrowingCallable request) {
        assertRefused(ErrorCode.CORRUPT, request).hasMessageContainingAll("copy", "recover");
    }
}
