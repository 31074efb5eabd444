package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each slot has a copy in the catalog. Either may land alone, late or twice, and the store may lose the slot. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlotCopiesTest {
    private static final Predicate<StoreStep> SLOT = Kind.CREATE.of("/log/");
    private static final Predicate<StoreStep> COPY = Kind.CREATE.of(TableFixture.SLOT_COPY);
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");

    @AutoClose
    private final Cluster cluster = new Cluster(TableFixture.DEFINITION.withCheckpointInterval(10_000));

    private final MemoryStore objects = cluster.store.objects();

    @Test
    void aCommitWritesItsSlotAndItsCopyAndThenOnlyLooks() {
        Node node = cluster.startRemote("a");
        node.append(2);
        List<StoreStep> steps = node.store.recordSteps();

        node.append(1);

        List<String> written = steps.stream()
                .filter(step -> step.kind() == Kind.CREATE)
                .map(StoreStep::name)
                .toList();
        assertThat(written).containsExactly(lastSlot(), cluster.copies().get(0));
        assertThat(objects.read(written.get(1))).isEqualTo(objects.read(written.get(0)));
        assertThat(steps.stream().dropWhile(COPY.negate())).anyMatch(Cluster.LOOK_AT_TERM);
    }

    @Test
    void anOldStoreGetsNeitherCopiesNorAFeature() {
        try (Cluster old = new Cluster(TableFixture.DEFINITION, true)) {
            Node node = old.startRemote("a");
            node.append(2);

            assertThat(old.copies()).isEmpty();
            assertThat(node.table().log().current().features().readers()).isEmpty();
            assertThat(node.table()
                            .log()
                            .log()
                            .milestones()
                            .newest()
                            .orElseThrow()
                            .version())
                    .isEqualTo(2);
        }
    }

    @Test
    void norDoesOneThatOnlyCommandsHaveWritten() {
        objects.delete(List.of("_catalog/_format-5"));

        Table later = cluster.start().ledger.create("later", TableFixture.DEFINITION);

        assertThat(later.log().current().hasTenure()).isFalse();
    }

    @ParameterizedTest(name = "remote: {0}, a milestone states it: {1}, it is first written to: {2}")
    @CsvSource({
        "false,false,false", "false,false,true", "false,true,false", "false,true,true",
        "true,false,false", "true,false,true", "true,true,false", "true,true,true"
    })
    void aLostLastSlotIsPutBack(boolean remote, boolean isStated, boolean writesFirst) {
        Node first = start("a", remote);
        first.append(3);
        if (isStated) {
            first.ledger.tidy();
        }
        first.store.crash();
        String lost = loseLastSlot();

        Node restarted = start("a", remote);
        restarted.append(writesFirst ? 1 : 0);
        restarted.assertCurrent();

        assertThat(objects.names()).contains(lost);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "lost-slot-before-a-fence", failsWith = "it is missing")
    void soIsOneThatOnlyAFenceFollows(boolean remote) {
        Node first = start("a", remote);
        first.append(3);
        Node heir = start("b", remote);
        heir.assertCurrent();
        first.store.crash();
        String lost = lastSlot();
        heir.table().log().takeover().inherit(heir.table().log().head().peek(), "b");
        heir.store.crash();
        assertThat(lastSlot()).endsWith("/fence");
        objects.delete(List.of(lost));

        assertThatCode(start("c", remote)::assertCurrent).doesNotThrowAnyException();

        assertThat(objects.names()).contains(lost);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void itsOwnSequencerPutsItBackToo(boolean remote) {
        Node node = start("a", remote);
        node.append(3);

        loseLastSlot();
        node.assertCurrent();
        Table table = node.table();
        String lost = loseLastSlot();
        table.log().sequencer().submit(draft -> List.of(new Entry.ColumnsAdopted(List.of())));

        assertThat(objects.names()).contains(lost);
        cluster.assertDurable();
    }

    @Test
    void aReaderPutsItBackThoughACopyByHandHasOnlyJustBroughtTheOneBefore() {
        Node first = cluster.startRemote("a");
        first.append(3);
        first.store.crash();
        loseLastSlot();
        byte[] bytes = objects.read(lastSlot());
        String late = loseLastSlot();
        Node reader = cluster.startRemote("b");
        reader.pauseAt(Kind.LIST.of("-reached-"), () -> objects.create(late, ByteBuffer.wrap(bytes)));

        assertThat(reader.table().log().head().probe().version()).isEqualTo(3);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void anHeirThatHadNotSeenItFencesBehindIt(boolean remote) {
        Node first = start("a", remote);
        first.append(2);
        Node heir = start("b", remote);
        heir.assertCurrent();
        first.append(1);
        first.store.crash();
        loseLastSlot();

        heir.table().log().takeover().inherit(heir.table().log().head().peek(), "b");

        assertThat(heir.table().log().head().peek().version()).isEqualTo(3);
        cluster.assertDurable();
    }

    @Test
    void soDoesOneThatFindsItPutBackByAnother() {
        Node first = cluster.startRemote("a");
        first.append(2);
        Node heir = cluster.startRemote("b");
        heir.assertCurrent();
        first.append(1);
        first.store.crash();
        byte[] bytes = objects.read(lastSlot());
        String lost = loseLastSlot();
        heir.pauseAt(Kind.LIST.of("-reached-"), () -> objects.create(lost, ByteBuffer.wrap(bytes)));

        heir.table().log().takeover().inherit(heir.table().log().head().peek(), "b");

        assertThat(heir.table().log().head().peek().version()).isEqualTo(3);
    }

    @Test
    void soDoesOneWhoseSecondReadingEndsAtAnotherLostSlot() {
        Node first = cluster.startRemote("a");
        first.append(2);
        Node heir = cluster.startRemote("b");
        heir.assertCurrent();
        long next = first.table().log().current().slot() + 1;
        String held = cluster.slotName(next);
        // Two slots overtake the first, so that each has a copy which no other makes needless.
        first.pauseAt(Kind.CREATE.of(held), () -> List.of("file-1", "file-2")
                .forEach(path -> assertRefused(
                        ErrorCode.OUTCOME_UNKNOWN, () -> first.send(Edit.remove(path), CommitOptions.NONE))));
        first.append(1);
        first.store.crash();
        MemoryStore whole = cluster.store.durableObjects();
        List<String> late = List.of(
                cluster.copies().get(1),
                cluster.objects(cluster.slotName(next + 1)).get(0));
        loseLastSlot();
        objects.delete(late);
        objects.delete(cluster.objects(held));
        heir.pauseAt(
                Kind.CREATE.of(held),
                () -> late.forEach(name -> objects.create(name, ByteBuffer.wrap(whole.read(name)))));

        heir.table().log().takeover().inherit(heir.table().log().head().peek(), "b");

        assertThat(heir.table().log().head().peek().version()).isEqualTo(5);
    }

    @Test
    void aReaderWhoseCopyIsPrunedUnderItServesNoShorterLog() {
        Node first = cluster.startRemote("a");
        first.append(3);
        byte[] bytes = objects.read(lastSlot());
        String lost = loseLastSlot();
        Node reader = cluster.startRemote("b");
        reader.feedLink = cutOff -> new byte[0];
        reader.pauseAt(Kind.READ.of(TableFixture.SLOT_COPY), () -> {
            objects.create(lost, ByteBuffer.wrap(bytes));
            first.append(1);
            first.ledger.tidy();
            loseLastSlot();
            objects.delete(List.of(lost));
        });

        assertRefused(ErrorCode.CORRUPT, reader::version);
    }

    @Test
    void inAnOldStoreALostSlotShowsThoughTheLastWasInFlightWithIt() {
        try (Cluster old = new Cluster(TableFixture.FILES_OPTIONAL, true)) {
            Node first = old.startRemote("a");
            first.append(2);
            String overtaken = old.slotName(first.table().log().current().slot() + 1);
            first.pauseAt(
                    Kind.CREATE.of(overtaken),
                    () -> assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(Edit.add("second", 1), KEYED)));
            first.append(1);
            first.store.crash();
            old.store.objects().delete(old.objects(overtaken));

            assertRefused(ErrorCode.CORRUPT, old.startRemote("a")::version);
        }
    }

    @Test
    void aVacantTermBeginsBehindItToo() {
        Node first = cluster.startRemote("a");
        first.append(3);
        first.store.crash();
        cluster.endLastTerm();
        Node reader = cluster.startRemote("b");
        List<String> lost = new ArrayList<>();
        // The wait for a successor's fence.
        cluster.clock.onNextSleepOf(Duration.ofMillis(25), () -> lost.add(loseLastSlot()));

        reader.assertCurrent();

        assertThat(lost).hasSize(1);
        cluster.assertDurable();
    }

    @ParameterizedTest
    @ValueSource(strings = {"file", "run", "copy"})
    void itStaysOutIfMoreIsLostOrDamaged(String what) {
        Node first = cluster.start("a");
        first.append(2);
        objects.create(cluster.dataFile("last"), ByteBuffer.allocate(1));
        first.table().commit(first.stored(Edit.add("last", 1)), CommitOptions.NONE);
        first.store.crash();
        String lost = loseLastSlot();
        switch (what) {
            case "file" -> objects.delete(List.of(cluster.dataFile("last")));
            case "run" -> objects.delete(cluster.objects("runs/"));
            default -> objects.flipBit(cluster.copies().get(0), 20);
        }

        Node restarted = cluster.start("a");
        assertRefused(ErrorCode.CORRUPT, restarted::version).hasMessageContaining("recover");
        assertRefused(ErrorCode.CORRUPT, () -> restarted.append(1));

        assertThat(objects.names()).doesNotContain(lost);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void itIsPutBackUnderARootOfItsOwn(boolean remote) {
        Node first = start("a", remote);
        first.append(2);
        first.table().log().roots().write(first.table().log().current());
        first.store.crash();
        loseLastSlot();

        start("a", remote).assertCurrent();
    }

    @Test
    void verifyReportsADamagedCopyUntilALaterOneReplacesIt() {
        Node node = cluster.start("a");
        node.append(2);
        cluster.damageCopies();

        assertThat(node.table().verify().problems()).singleElement().asString().contains("copy", "checkpoint --full");
        node.table().checkpoint(true);
        assertThat(node.table().verify().problems()).isEmpty();
    }

    @Test
    void aTableOfEntriesAloneNeedsNoFiles() {
        Node first = cluster.start("a");
        first.send(Edit.add("one", 1), CommitOptions.NONE);
        first.send(Edit.add("two", 2), CommitOptions.NONE);
        first.store.crash();
        loseLastSlot();

        assertThat(cluster.start("a").version()).isEqualTo(2);
    }

    @ParameterizedTest(name = "live files of {0} bytes, and an entry of {1} without one")
    @CsvSource({"100,1", "1,100"})
    void aCopyThatLandedAloneNeedsNoFileThatItsCommitDidNot(int liveBytes, int size) {
        Node first = cluster.startRemote("a");
        objects.create(cluster.dataFile("live"), ByteBuffer.allocate(liveBytes));
        first.send(Edit.add("live", 100), CommitOptions.NONE);
        landOnlyTheCopy(first, () -> first.send(Edit.add("alone", size), KEYED));

        assertThat(cluster.startRemote("a").send(Edit.add("alone", size), KEYED))
                .isEqualTo(2);
    }

    @Test
    void norDoesThatOfARestore() {
        Node first = cluster.startRemote("a");
        first.send(Edit.add("alone", 100), CommitOptions.NONE);
        objects.create(cluster.dataFile("live"), ByteBuffer.allocate(100));
        first.send(Edit.add("live", 100), CommitOptions.NONE);
        first.send(Edit.remove("alone"), CommitOptions.NONE);
        landOnlyTheCopy(first, () -> first.table().restore(2, KEYED));

        assertThat(cluster.startRemote("a").version()).isEqualTo(4);
    }

    @Test
    void norThatOfACommitWhichMetAnEmptyTable() {
        Node first = cluster.startRemote("a");
        TableFixture.takeOver(first.table());
        objects.create(cluster.dataFile("live"), ByteBuffer.allocate(100));
        first.pauseAt(
                SLOT, () -> assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(Edit.add("alone", 100), KEYED)));
        first.send(Edit.add("live", 100), CommitOptions.NONE);
        first.store.crash();
        loseLastSlot();

        assertThat(catchThrowable(cluster.startRemote("a")::version))
                .as("a read after the crash")
                .isNull();
    }

    @Test
    void oneThatItsCommitNeededKeepsItOutOfABucketToo() {
        Node first = cluster.startRemote("a");
        for (String path : List.of("live", "last")) {
            objects.create(cluster.dataFile(path), ByteBuffer.allocate(100));
            first.send(Edit.add(path, 100), CommitOptions.NONE);
        }
        first.store.crash();
        loseLastSlot();
        objects.delete(List.of(cluster.dataFile("last")));

        Node restarted = cluster.startRemote("a");
        assertRefused(ErrorCode.CORRUPT, restarted::version);
        objects.create(cluster.dataFile("last"), ByteBuffer.allocate(1));
        assertThat(restarted.version()).isEqualTo(2);
    }

    @Test
    void aSequencerStoresAStandInBeforeItsNextSlot() {
        Node node = cluster.startRemote("a");
        node.append(3);
        String lost = loseLastSlot();
        node.store.onEveryStep(step -> {
            if (step.kind() == Kind.CREATE) {
                throw new StoreException("No space left on device");
            }
        });
        node.assertCurrent();
        node.store.heal();

        node.append(2);
        node.ledger.tidy();

        cluster.assertDurable();
        assertThat(objects.names()).contains(lost);
    }

    @Test
    void aFullStoreIsReadFromTheCopyAndGetsTheSlotBeforeAFence() {
        Node first = cluster.startRemote("a");
        first.append(3);
        first.store.crash();
        String lost = loseLastSlot();
        Node restarted = cluster.startRemote("a");
        restarted.store.onEveryStep(step -> {
            if (step.kind() == Kind.CREATE) {
                throw new StoreException("No space left on device");
            }
        });

        restarted.assertCurrent();
        assertThat(objects.names()).doesNotContain(lost);
        restarted.store.heal();
        restarted.append(1);

        assertThat(objects.names()).contains(lost);
        cluster.assertDurable();
    }

    @Test
    void aReadNeedsNoWriteWhileASlotIsLaterThanItsCopy() {
        Node node = cluster.startRemote("a");
        node.append(2);
        holdSlotBack(node);

        assertThat(catchThrowable(node::version))
                .as("a read while the slot is late")
                .isNull();
    }

    @Test
    void norDoesAFollowersWhichLeavesTheTermAlone() {
        Node sequencer = cluster.startRemote("a");
        Node follower = cluster.startRemote("b");
        sequencer.append(2);
        follower.assertCurrent();
        holdSlotBack(sequencer);
        follower.store.failAlways(Kind.CREATE.of("").or(Kind.DELETE.of("")));
        long startNanos = cluster.clock.nanoTime();

        assertThat(follower.version()).isEqualTo(3);

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(20));
        assertThat(cluster.isLastTermUnended()).isTrue();
    }

    @Test
    void aSequencerThatWasToldOfASlotInFlightGivesNoOlderWord() {
        Node sequencer = cluster.startRemote("a");
        Node follower = cluster.startRemote("b");
        sequencer.append(2);
        follower.assertCurrent();
        // So it answers while an earlier slot is late.
        follower.feedLink = stalled -> new byte[1];
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(COPY, () -> served.addAll(List.of(follower.version(), sequencer.version())));

        sequencer.append(1);

        assertThat(served).containsExactly(3L, 3L);
        assertThat(sequencer.table().log().leadership().terms()).isOne();
    }

    @Test
    void aRepeatARootAndAMilestoneWaitForTheLateSlot() {
        Node node = cluster.startRemote("a");
        node.append(2);
        String late = holdSlotBack(node);
        TableLog log = node.table().log();
        TableState served = log.current();

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> log.head().requireMilestoneOf(3, served));
        assertRefused(ErrorCode.BUSY, () -> log.roots().write(served));
        log.takeover().recordMilestone();
        assertThat(log.log().milestones().newest().orElseThrow().version()).isEqualTo(2);

        node.store.heal();
        log.head().audit();
        assertThat(objects.names()).contains(late);
        assertThat(node.send(Edit.remove("file-1"), KEYED)).isEqualTo(3);
    }

    @Test
    void aVersionsRetentionDoesNotBeginBeforeTheLateSlotIsStored() {
        Node node = cluster.startRemote("a");
        node.append(2);
        holdSlotBack(node);
        cluster.clock.advance(
                node.table().log().head().peek().definition().retention().plusMinutes(1));

        assertThat(node.version()).isEqualTo(3);
        assertThat(node.files(At.version(2))).isEqualTo(cluster.model.newest());
    }

    @Test
    @KnownBug(value = "late-slot-lengthens-a-retention", failsWith = "a read after the retention")
    void itBeginsOnceTheCopyHasBeenServed() {
        Node node = cluster.startRemote("a");
        node.append(2);
        holdSlotBack(node);
        assertThat(node.version()).isEqualTo(3);

        cluster.clock.advance(
                node.table().log().head().peek().definition().retention().plusMinutes(1));

        assertThat(catchThrowable(() -> node.files(At.version(2))))
                .as("a read after the retention")
                .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
    }

    /** Version 3 is in flight for over a second, and only its copy has landed. Returns the slot's name. */
    private String holdSlotBack(Node sequencer) {
        sequencer.store.failAlways(Kind.CREATED.of(TableFixture.SLOT_COPY));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.remove("file-1"), KEYED));
        String late = loseLastSlot();
        sequencer.store.heal();
        sequencer.store.failAlways(SLOT);
        return late;
    }

    @Test
    void aCopyThatLandedAloneBecomesTheCommitOfItsRepeat() {
        Node first = cluster.startRemote("a");
        first.append(2);
        objects.create(cluster.dataFile("x"), ByteBuffer.allocate(1));
        first.store.failAlways(Kind.CREATED.of(TableFixture.SLOT_COPY));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(Edit.add("x", 1), KEYED));
        first.store.crash();
        loseLastSlot();

        assertThat(cluster.startRemote("a").send(Edit.add("x", 1), KEYED))
                .isEqualTo(cluster.model.apply(Edit.add("x", 1)));
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "its slot lands too: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyOfASlotThatAFenceLeftOutIsNeitherTakenNorStopsTheTable(boolean slotLands) {
        Node deposed = cluster.startRemote("a");
        deposed.append(2);
        objects.create(cluster.dataFile("left-out"), ByteBuffer.allocate(1));
        String leftOut = cluster.logFolder()
                + cluster.slotName(deposed.table().log().current().slot() + 1);
        Node heir = cluster.startRemote("b");
        deposed.pauseAt(SLOT, () -> TableFixture.takeOver(heir.table()));
        deposed.store.crashAt(0, Kind.CREATED.of(TableFixture.SLOT_COPY));
        Throwable unused = catchThrowable(() -> deposed.send(Edit.add("left-out", 1), KEYED));
        String copy = cluster.copies().get(0);
        assertThat(objects.read(copy)).isEqualTo(objects.read(leftOut));
        objects.delete(slotLands ? List.of() : List.of(leftOut, cluster.dataFile("left-out")));

        cluster.startRemote("c").assertCurrent();
        cluster.assertDurable();
        heir.append(2);
        heir.ledger.tidy();

        cluster.assertDurable();
        assertThat(cluster.copies()).hasSize(1).doesNotContain(copy);
    }

    @Test
    void anHeirThatWakesAfterADropPutsNothingIntoTheRemovedFolder() {
        Node first = cluster.startRemote("a");
        first.append(2);
        Node heir = cluster.startRemote("b");
        heir.assertCurrent();
        String folder = cluster.logFolder();
        heir.pauseAt(Kind.LIST.of("-reached-"), () -> {
            first.append(1);
            first.table().drop();
            objects.delete(objects.list(folder, "", Integer.MAX_VALUE));
        });

        Throwable unused = catchThrowable(() -> TableFixture.takeOver(heir.table()));

        assertRefused(ErrorCode.NOT_FOUND, () -> heir.send(Edit.remove("file-1"), KEYED));
        assertThat(objects.list(folder + "log/", "", 1)).isEmpty();
    }

    @Test
    void copiesAndTheirDeletesThatLandAgainChangeNothing() {
        Node node = cluster.startRemote("a");
        node.store.doubleWrites(step -> step.name().contains("-reached-"));
        node.outliveRetention();
        node.table().checkpoint(false);
        node.ledger.tidy();

        for (var again : cluster.store.takeCopies()) {
            again.landing().run();
            cluster.assertDurable();
        }
        node.append(1);
        node.ledger.tidy();

        assertThat(cluster.copies()).hasSize(1);
    }

    @Test
    void theyDoNotPileUpWithoutBackgroundWork() {
        Node command = cluster.start();

        command.append(600);

        assertThat(cluster.copies()).hasSizeLessThan(500);
    }

    @Test
    void aBusyLogIsPrunedAndGetsItsMilestoneOnceItIsQuiet() {
        Node node = cluster.startRemote("a");
        node.append(40);
        List<StoreStep> steps = node.store.recordSteps();

        node.table().maintenance().tendMilestones();
        assertThat(cluster.copies()).hasSize(1);
        assertThat(steps).noneMatch(step -> step.kind() == Kind.CREATE);

        cluster.clock.advance(Duration.ofMillis(250));
        node.table().maintenance().tendMilestones();
        assertThat(node.table().log().log().milestones().newest().orElseThrow().version())
                .isEqualTo(40);
        assertThat(cluster.copies()).hasSize(1);
    }

    @Test
    void aLoneCommitsCopyIsPrunedOnlyAfterFiveQuietSeconds() {
        Node node = cluster.startRemote("a");
        node.append(2);
        List<StoreStep> steps = node.store.recordSteps();

        cluster.clock.advance(Duration.ofSeconds(1));
        node.table().maintenance().tendMilestones();
        assertThat(steps).anyMatch(step -> step.kind() == Kind.CREATE).noneMatch(step -> step.kind() == Kind.LIST);

        cluster.clock.advance(Duration.ofSeconds(4));
        node.table().maintenance().tendMilestones();
        assertThat(cluster.copies()).hasSize(1);
    }

    @Test
    void aDropLeavesOnlyTheCopyOfItsSeal() {
        Node node = cluster.start("a");
        node.append(3);
        String seal = cluster.logFolder()
                + cluster.slotName(node.table().log().current().slot() + 1);

        node.table().drop();

        assertThat(cluster.copies()).hasSize(1);
        assertThat(objects.read(cluster.copies().get(0))).isEqualTo(objects.read(seal));
    }

    @Test
    void aRenamedTableIsRepairedFromTheCopiesUnderItsFirstName() {
        Node node = cluster.start("a");
        node.append(2);
        String folder = cluster.logFolder();
        node.table().renameTo("u", null);
        TableFixture.commit(node.ledger.table("u"), Edit.remove("file-1"), true, CommitOptions.NONE);
        node.store.crash();
        List<String> slots = objects.list(folder + "log/", "", Integer.MAX_VALUE);
        objects.delete(slots.subList(slots.size() - 1, slots.size()));

        assertThat(cluster.start("a").ledger.table("u").log().current().version())
                .isEqualTo(3);
    }

    private Node start(String address, boolean remote) {
        return remote ? cluster.startRemote(address) : cluster.start(address);
    }

    /** Leaves the store as a sequencer does that dies while its slot is on the way. */
    private void landOnlyTheCopy(Node sequencer, Runnable write) {
        sequencer.store.failAlways(Kind.CREATED.of(TableFixture.SLOT_COPY));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, write::run);
        sequencer.store.crash();
        loseLastSlot();
    }

    private String lastSlot() {
        List<String> slots = cluster.objects("log/");
        return slots.get(slots.size() - 1);
    }

    private String loseLastSlot() {
        String name = lastSlot();
        objects.delete(List.of(name));
        return name;
    }
}
