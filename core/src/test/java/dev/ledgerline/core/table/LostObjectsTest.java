package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing object is never taken for the end of the log. */
class LostObjectsTest {

    @ParameterizedTest(name = "remote: {0}, {1} lost, {2} ms later")
    @CsvSource({"false,1,0", "true,1,0", "true,5,0", "false,5,1000"})
    void aFollowerServesNothingFromBeforeAHole(boolean remote, int lost, int millis) {
        try (Cluster cluster = withoutCheckpoints()) {
            Node behind = followerBehind(cluster, remote);
            Map<String, byte[]> backup = loseNext(cluster, behind, lost);
            cluster.clock.advance(Duration.ofMillis(millis));
            // The sequencer is dead.
            behind.feedLink = delivery -> new byte[0];

            assertRefused(ErrorCode.CORRUPT, behind::version);

            backup.forEach((name, bytes) -> cluster.store.objects().create(name, ByteBuffer.wrap(bytes)));
            behind.assertCurrent();
        }
    }

    @ParameterizedTest(name = "remote: {0}, {1} lost")
    @CsvSource({"false,1", "false,5", "true,1", "true,5"})
    void noFenceGoesIntoAHole(boolean remote, int lost) {
        try (Cluster cluster = withoutCheckpoints()) {
            Node behind = followerBehind(cluster, remote);
            TableState seen = behind.table().log().head().peek();
            loseNext(cluster, behind, lost);
            List<String> before = cluster.objects("log/");

            assertRefused(ErrorCode.CORRUPT, () -> behind.table().router().takeOver(seen));

            assertThat(cluster.objects("log/")).isEqualTo(before);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 19})
    void aFollowerSeesAWideHoleInADirectoryAtOnce(int lost) {
        try (Cluster cluster = withoutCheckpoints()) {
            Node behind = followerBehind(cluster, false);
            loseNext(cluster, behind, lost);
            behind.feedLink = delivery -> new byte[0];

            assertRefused(ErrorCode.CORRUPT, behind::version);
        }
    }

    @Test
    void orHasTheSlotsFromTheSequencerWhoseAuditSavesThemInARootAndStopsTheTable() {
        try (Cluster cluster = withoutCheckpoints()) {
            Node a = cluster.start("a");
            a.append(5);
            Node behind = cluster.start("b");
            behind.assertCurrent();
            a.append(20);
            loseNext(cluster, behind, 19);
            behind.assertCurrent();

            cluster.clock.advance(Duration.ofSeconds(2));
            a.ledger.tidy();
            behind.ledger.tidy();

            assertRefused(ErrorCode.CORRUPT, behind::version);
            assertRefused(ErrorCode.CORRUPT, () -> cluster.start().version());
            assertThat(a.table().log().roots().newestFirst().findFirst())
                    .hasValueSatisfying(root -> assertThat(root.version()).isEqualTo(25));
        }
    }

    @ParameterizedTest(name = "remote: {0}, {1} lost, paused for {2} ms")
    @CsvSource({"false,1,0", "false,3,1000", "true,1,1000", "true,8,1000", "true,10,1000"})
    void aDeposedSequencerAcknowledgesNothingInThePlaceOfALostFence(boolean remote, int lost, int millis) {
        assertNothingIsAcknowledgedInAHole(remote, lost, millis);
    }

    @ParameterizedTest(name = "remote: {0}, {1} lost")
    @CsvSource({"false,2", "true,1"})
    void norIfTheTakeoverAndTheLossTakeLessThanASecond(boolean remote, int lost) {
        assertNothingIsAcknowledgedInAHole(remote, lost, 0);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void norIfItsLookBehindTheSlotFails(boolean remote) {
        assertNothingIsAcknowledgedInAHole(remote, 1, (cluster, deposed) -> {
            cluster.start().append(3);
            deposed.store.failAt(remote ? Cluster.LOOK_AT_TERM : Kind.LIST.of("log/"));
        });
    }

    @Test
    void norOnARemoteStoreIfTheSuccessorHasYetToWrite() {
        assertNothingIsAcknowledgedInAHole(true, 1, (cluster, deposed) -> {
            Table successor = cluster.startRemote("b").table();
            successor.router().takeOver(successor.log().current());
        });
    }

    @Test
    void aDeposedSequencerServesNothingFromBeforeAWideHoleInADirectory() {
        try (Cluster cluster = withoutCheckpoints()) {
            Node deposed = cluster.start();
            deposed.append(1);
            deposed.assertCurrent();
            cluster.start().append(3);
            loseNext(cluster, deposed, 2);

            assertRefused(ErrorCode.CORRUPT, deposed::version);
        }
    }

    @ParameterizedTest(name = "remote: {0}, in a store without copies of slots: {1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aSequencerWhoseLastSlotIsLostStopsUntilItIsPutBack(boolean remote, boolean isOldStore) {
        try (Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL, isOldStore)) {
            Node a = remote ? cluster.startRemote("a") : cluster.start("a");
            a.append(3);
            cluster.store.objects().delete(cluster.copies());
            String last = cluster.logFolder()
                    + cluster.slotName(a.table().log().head().peek().slot());
            byte[] bytes = cluster.store.objects().read(last);
            cluster.store.objects().delete(List.of(last));
            cluster.clock.advance(Duration.ofSeconds(1));

            CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("x");
            assertThatThrownBy(() -> a.send(Edit.add("x", 1), keyed)).isInstanceOf(LedgerlineException.class);
            assertRefused(ErrorCode.CORRUPT, () -> a.send(Edit.add("x", 1), CommitOptions.NONE))
                    .hasMessageContaining(last.substring(cluster.logFolder().length()));
            assertRefused(ErrorCode.CORRUPT, a::version);

            cluster.store.objects().create(last, ByteBuffer.wrap(bytes));
            assertThat(a.send(Edit.add("x", 1), keyed)).isEqualTo(cluster.model.apply(Edit.add("x", 1)));
            cluster.assertDurable();
        }
    }

    @ParameterizedTest(name = "remote: {0}, in a store without copies of slots: {1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aSlotThatIsLostFromTheVeryEndIsMissedByAllOnceItsWitnessHasLooked(boolean remote, boolean isOldStore) {
        try (Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL, isOldStore)) {
            Node a = remote ? cluster.startRemote("a") : cluster.start("a");
            a.append(3);
            cluster.store.objects().delete(cluster.copies());
            List<String> slots = cluster.objects("log/");
            cluster.store.objects().delete(slots.subList(slots.size() - 1, slots.size()));

            a.ledger.follow();

            assertRefused(ErrorCode.CORRUPT, () -> cluster.start().version());
        }
    }

    private static void assertNothingIsAcknowledgedInAHole(boolean remote, int lost, int millis) {
        assertNothingIsAcknowledgedInAHole(remote, lost, (cluster, deposed) -> {
            cluster.start().append(3);
            cluster.clock.advance(Duration.ofMillis(millis));
        });
    }

    private static void assertNothingIsAcknowledgedInAHole(
            boolean remote, int lost, BiConsumer<Cluster, Node> takeover) {
        try (Cluster cluster = withoutCheckpoints()) {
            Node deposed = remote ? cluster.startRemote("a") : cluster.start();
            deposed.append(1);
            Table table = deposed.table();
            try (ChangeBuilder builder = table.newChange()) {
                Change change = TableFixture.build(builder, Edit.add("late", 1), true);
                deposed.pauseAt(Kind.CREATE.of("log/"), () -> {
                    takeover.accept(cluster, deposed);
                    loseNext(cluster, deposed, lost);
                });

                assertThatThrownBy(() -> table.commit(change, CommitOptions.NONE))
                        .isInstanceOf(LedgerlineException.class);
            }
        }
    }

    @Test
    void aFenceThatWentIntoAHoleIsDamage() {
        try (Cluster cluster = withoutCheckpoints()) {
            Node behind = followerBehind(cluster, false);
            TableState at = behind.table().log().head().peek();
            loseNext(cluster, behind, 1);
            Entry fence = new Entry.Fence(7, "b", false, at.termOrdinal() + 1, 4);
            behind.table()
                    .log()
                    .log()
                    .contend(
                            at.termOrdinal() + 1,
                            new Slot(
                                    7,
                                    at.digest(),
                                    at.slot() + 1,
                                    at.version(),
                                    at.version(),
                                    at.timeMillis(),
                                    0,
                                    List.of(fence)));

            assertRefused(ErrorCode.CORRUPT, () -> cluster.start().version())
                    .hasMessageContaining(cluster.slotName(at.slot() + 1));
        }
    }

    @Test
    void aFollowerThatCleanupPassedCatchesUpThoughTheFloorIsLost() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node a = cluster.start("a");
            a.append(1);
            Node behind = cluster.start();
            behind.assertCurrent();
            a.outliveRetention();
            assertThat(cluster.objects("floor/")).isNotEmpty();
            cluster.store.objects().delete(cluster.objects("floor/"));

            behind.assertCurrent();
            behind.append(1);
            cluster.assertDurable();
        }
    }

    @Test
    void aRootShowsThatTheLogWentOn() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node a = cluster.start("a");
            a.append(1);
            Node behind = cluster.start();
            behind.assertCurrent();
            a.append(5);
            loseNext(cluster, behind, 100);
            behind.feedLink = delivery -> new byte[0];

            assertRefused(ErrorCode.CORRUPT, behind::version);
        }
    }

    @Test
    void aFolderWhoseLogIsNotYetCopiedUpToItsRootIsNotFenced() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            cluster.start("a").append(6);
            List<String> slots = cluster.objects("log/");
            cluster.store.objects().delete(slots.subList(3, slots.size()));

            assertRefused(ErrorCode.CORRUPT, () -> cluster.start().send(Edit.add("x", 1), CommitOptions.NONE));

            assertThat(cluster.objects("log/")).hasSize(3);
        }
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aNameWhoseFolderWasRemovedStartsAfreshEverywhere(boolean remote) {
        try (Cluster cluster = withoutCheckpoints()) {
            Node a = remote ? cluster.startRemote("a") : cluster.start("a");
            Node b = remote ? cluster.startRemote("b") : cluster.start("b");
            a.send(Edit.add("old", 1), CommitOptions.NONE);
            b.table().drop();
            assertThat(b.ledger.tables()).isEmpty();
            cluster.store.objects().delete(cluster.objects(""));

            a.ledger.create(TableFixture.NAME, TableFixture.DEFINITION);
            a.append(20);

            b.assertCurrent();
            b.append(1);
            cluster.assertDurable();
        }
    }

    @Test
    void aSlotThatAFileServerTakesBackBeforeItIsSyncedIsNotServed() {
        try (Cluster cluster = withoutCheckpoints()) {
            Node a = cluster.start("a");
            a.append(1);
            Node reader = cluster.start();
            reader.assertCurrent();
            // Its writer died without an answer.
            a.send(Edit.add("unsynced", 1), CommitOptions.NONE);
            cluster.loseMilestones();
            reader.pauseAt(Kind.SYNC.of("log/"), () -> loseNext(cluster, reader, 1));

            reader.assertCurrent();

            cluster.start().append(2);
            reader.assertCurrent();
        }
    }

    @Test
    void strayFilesAmongSlotsAndFloorsArePassedOver() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node node = cluster.start("a");
            node.append(1);
            List<String> slots = cluster.objects("log/");
            for (String stray : List.of(
                    slots.get(1) + ".damaged",
                    cluster.logFolder() + "log/notes.txt",
                    cluster.logFolder() + "log/99",
                    cluster.logFolder() + "floor/.DS_Store")) {
                cluster.store.objects().create(stray, ByteBuffer.allocate(1));
            }

            node.outliveRetention();

            assertThat(node.ledger.status().get(0).maintenanceFailures()).isZero();
            assertThat(cluster.start().ledger.tables()).containsExactly(TableFixture.NAME);
            cluster.assertDurable();
        }
    }

    private static Cluster withoutCheckpoints() {
        return new Cluster(TableFixture.FILES_OPTIONAL);
    }

    private static Node followerBehind(Cluster cluster, boolean remote) {
        Node a = remote ? cluster.startRemote("a") : cluster.start("a");
        Node b = remote ? cluster.startRemote("b") : cluster.start("b");
        a.append(5);
        b.assertCurrent();
        a.append(20);
        return b;
    }

    /** Deletes the slots that {@code node} would read next, and returns them. */
    private static Map<String, byte[]> loseNext(Cluster cluster, Node node, int count) {
        long last = node.table().log().head().peek().slot();
        Map<String, byte[]> lost = LongStream.rangeClosed(last + 1, last + count)
                .mapToObj(slot -> cluster.logFolder() + cluster.slotName(slot))
                .filter(name -> cluster.store.objects().size(name) >= 0)
                .collect(Collectors.toMap(name -> name, cluster.store.objects()::read));
        cluster.store.objects().delete(List.copyOf(lost.keySet()));
        return lost;
    }
}
