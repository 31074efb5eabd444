package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that is copied into a served store gets no slot that the copy would meet or lack. */
class CopiedFolderTest {
    private static final Duration QUIET = Duration.ofSeconds(1);

    private final Cluster cluster = new Cluster(TableFixture.DEFINITION);
    private MemoryStore backup;
    private List<String> slots;

    @BeforeEach
    void backUp() {
        cluster.store.setClock(cluster.clock::nowMillis);
        Node original = cluster.start("a");
        for (int i = 0; i < 10; i++) {
            original.append(1);
            cluster.clock.advance(Duration.ofSeconds(2));
        }
        backup = cluster.store.durableObjects();
        slots = cluster.objects("log/");
        cluster.store.objects().delete(slots);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aFolderThatIsBeingCopiedInIsNotFencedUnprompted() {
        copyUpTo(8);
        // It has the address that the copied log names.
        Node serving = cluster.start("a");
        serving.version();
        cluster.clock.advance(Duration.ofHours(5));
        serving.ledger.tidy();

        copyUpTo(slots.size());

        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void oneThatGrowsIsNeitherServedNorWrittenToUntilItIsQuiet(boolean remote) {
        copyUpTo(6);
        Node serving = remote ? cluster.startRemote("a") : cluster.start("a");
        cluster.clock.onNextSleepOf(QUIET, () -> copyUpTo(8));

        assertRefused(ErrorCode.BUSY, serving::version).hasMessageContaining("being copied");
        cluster.clock.advance(Duration.ofSeconds(5));
        assertRefused(ErrorCode.BUSY, () -> serving.send(Edit.add("early", 1), CommitOptions.NONE));
        assertThat(serving.ledger.tables()).containsExactly(TableFixture.NAME);

        copyUpTo(slots.size());
        assertRefused(ErrorCode.BUSY, serving::version);
        cluster.clock.advance(Duration.ofSeconds(10));
        serving.append(1);
        cluster.assertDurable();
    }

    @Test
    @KnownBug("half-copied-folder")
    void norIsOneThatHasStalledSinceItWasFirstSeen() {
        copyUpTo(8);
        cluster.clock.advance(Duration.ofSeconds(5));

        assertThatThrownBy(() -> cluster.start("a").send(Edit.add("early", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);
    }

    @ParameterizedTest(name = "{0} s before")
    @ValueSource(ints = {0, 60})
    void norIsOneWhoseRootCameBeforeItsLog(int seconds) {
        copyOnlyARoot();
        cluster.clock.advance(Duration.ofSeconds(seconds));
        copyUpTo(2);
        Node serving = cluster.start("a");
        // It may be refused already.
        Throwable unused = catchThrowable(serving::version);

        copyUpTo(slots.size() - 1);

        assertRefused(ErrorCode.BUSY, serving::version);
        copyUpTo(slots.size());
        cluster.clock.advance(Duration.ofMinutes(1));
        Throwable unusedToo = catchThrowable(serving::version);
        cluster.clock.advance(Duration.ofMinutes(1));
        serving.append(1);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyInNameOrderIsRefusedAtEveryStep(boolean remote) {
        copyOnlyARoot();
        Node serving = remote ? cluster.startRemote("a") : cluster.start("a");

        for (int count = 0; count < slots.size(); count++) {
            copyUpTo(count);
            assertRefused(ErrorCode.BUSY, serving::version).hasMessageContaining("being copied");
            assertRefused(ErrorCode.BUSY, () -> serving.send(Edit.add("early", 1), CommitOptions.NONE));
            serving.ledger.watch();
            cluster.clock.advance(Duration.ofSeconds(4));
        }

        copyUpTo(slots.size());
        assertRefused(ErrorCode.BUSY, serving::version);
        cluster.clock.advance(Duration.ofSeconds(10));
        serving.append(1);
        cluster.assertDurable();
    }

    @Test
    void oneThatStallsBeforeItsRootsSlotIsReadButNotWrittenTo() {
        long rootSlot = copyOnlyARoot();
        copyUpTo(2);
        cluster.clock.advance(Duration.ofSeconds(10));
        Node serving = cluster.start("a");

        assertThat(serving.version()).isEqualTo(10);
        assertRefused(ErrorCode.CORRUPT, () -> serving.send(Edit.add("early", 1), CommitOptions.NONE));

        copyUpTo((int) rootSlot + 1);
        assertRefused(ErrorCode.BUSY, () -> serving.send(Edit.add("early", 1), CommitOptions.NONE));
        cluster.clock.advance(Duration.ofHours(5));
        serving.ledger.watch();
        assertThat(cluster.objects("log/")).hasSize((int) rootSlot + 1);
    }

    @Test
    void aRestoredTableWaitsForNothingAndFailsOverAsEver() {
        copyUpTo(slots.size());
        cluster.clock.advance(QUIET);
        long startNanos = cluster.clock.nanoTime();
        Node a = cluster.start("a");
        Node b = cluster.start("b");

        b.assertCurrent();
        a.append(1);
        b.assertCurrent();

        assertThat(cluster.clock.nanoTime()).isEqualTo(startNanos);
        assertThat(b.table().log().head().mayBeHalfCopied()).isFalse();
    }

    @Test
    void oneThatNobodyWritesToGetsASequencerAfterADay() {
        copyUpTo(slots.size());
        Node serving = cluster.start("a");
        serving.version();
        cluster.clock.advance(Duration.ofDays(1));

        serving.ledger.watch();

        assertThat(cluster.objects("log/")).hasSizeGreaterThan(slots.size());
    }

    @ParameterizedTest(name = "reads first: {0}")
    @ValueSource(booleans = {false, true})
    void aBackupThatReplacesALiveTableUnseenIsServedAndGetsNoHole(boolean readsFirst) {
        copyUpTo(slots.size());
        Node serving = cluster.start("a");
        for (int i = 0; i < 5; i++) {
            serving.send(Edit.add("bad-" + i, 1), CommitOptions.NONE);
        }
        cluster.store.objects().delete(cluster.objects("log/"));
        copyUpTo(slots.size());

        assertThatThrownBy(readsFirst ? serving::version : () -> serving.send(Edit.add("x", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);

        assertThat(cluster.objects("log/")).isEqualTo(slots);
        serving.assertCurrent();
        serving.append(1);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}, {1} commits undone")
    @CsvSource({"false,1", "false,3", "true,1", "true,3"})
    void norDoesOneThatIsRestoredInPlace(boolean remote, int undone) {
        Node serving = sequencerOfUndoneCommits(remote, undone);
        restoreInPlace();
        cluster.clock.advance(Duration.ofSeconds(remote ? 1 : 0));

        assertThatThrownBy(() -> serving.send(Edit.add("x", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);
        assertRefused(ErrorCode.CORRUPT, () -> serving.send(Edit.add("x", 1), CommitOptions.NONE));

        assertThat(cluster.objects("log/")).isEqualTo(slots);
        cluster.start("a").append(1);
        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aSlotThatIsUnderWayDuringARestoreInPlaceIsNotAcknowledged(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote);
        serving.pauseAt(Kind.CREATE.of("log/"), this::restoreInPlace);

        assertThatThrownBy(() -> serving.send(Edit.add("x", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);
    }

    @ParameterizedTest(name = "{0} commits since, reads first: {1}")
    @CsvSource({"1,true", "3,true", "3,false"})
    void aLogThatGoesOnFromARestoreInPlaceIsFollowed(int commits, boolean readsFirst) {
        Node old = sequencerOfUndoneCommits(false);
        restoreInPlace();
        cluster.clock.advance(QUIET);
        cluster.start("b").append(commits);

        assertThatThrownBy(readsFirst ? old::version : () -> old.send(Edit.add("x", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);

        old.assertCurrent();
        cluster.assertDurable();
    }

    @Test
    @KnownBug("replaced-folder-went-unnoticed")
    void aRestoreInPlaceIsNoticedThoughACommitCameBetweenItsListingAndItsDeletes() {
        Node serving = sequencerOfUndoneCommits(false);
        List<String> listed = slotsThatTheBackupLacks();
        serving.send(Edit.add("unlisted", 1), CommitOptions.NONE);
        cluster.store.objects().delete(listed);

        assertThatThrownBy(() -> serving.send(Edit.add("x", 1), CommitOptions.NONE))
                .isInstanceOf(LedgerlineException.class);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    @KnownBug("replaced-folder-went-unnoticed")
    void theVersionsThatARestoreInPlaceUndidAreNotServed(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote);
        restoreInPlace();
        cluster.clock.advance(Duration.ofMinutes(1));
        serving.ledger.watch();

        try {
            serving.assertCurrent();
        } catch (LedgerlineException refusal) {
            assertThat(refusal.code()).isIn(ErrorCode.BUSY, ErrorCode.CORRUPT);
        }
    }

    @Test
    @KnownBug("replaced-folder-went-unnoticed")
    void aBackupInABucketDoesNotGetTheRootOfTheTableThatItReplaced() {
        copyUpTo(slots.size());
        Node serving = cluster.startRemote("a");
        long backedUp = serving.version();
        serving.send(Edit.add("bad", 1), CommitOptions.NONE);
        serving.pauseAt(Kind.CREATE.of("checkpoints/"), () -> {
            cluster.store.objects().delete(cluster.objects("log/"));
            cluster.clock.advance(QUIET);
            copyUpTo(slots.size());
        });

        // The checkpoint itself may fail.
        Throwable unused = catchThrowable(() -> serving.table().checkpoint(false));

        cluster.clock.advance(Duration.ofMinutes(1));
        assertThatCode(() -> assertThat(cluster.start("b").version()).isEqualTo(backedUp))
                .doesNotThrowAnyException();
    }

    @Test
    void aFollowerThatNoLongerCachesItsLastSlotTellsAnotherInItsPlace() {
        copyUpTo(slots.size());
        cluster.start("a").send(Edit.add("bad", 1), CommitOptions.NONE);
        Node follower = cluster.start();
        follower.version();
        long last = follower.table().log().head().peek().slot();
        follower.table().log().log().forget(0, last);
        cluster.store.objects().delete(cluster.objects("log/"));
        cluster.clock.advance(QUIET);
        copyUpTo(slots.size());
        cluster.clock.advance(QUIET);
        Node sequencer = cluster.start("a");
        sequencer.append(1);
        assertThat(sequencer.table().log().head().peek().slot()).isEqualTo(last);

        assertRefused(ErrorCode.BUSY, follower::version);
        follower.assertCurrent();
    }

    @Test
    void newDatesAloneDisturbNothing() {
        copyUpTo(slots.size());
        Node serving = cluster.start("a");
        serving.append(1);
        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.store.touchAll();

        assertThatCode(() -> serving.append(2)).doesNotThrowAnyException();
        serving.assertCurrent();
        cluster.start("b").append(1);
    }

    @Test
    void aFollowerBuildsOnNoUndoneVersionBehindTheFencesOfARestartedSequencer() {
        sequencerOfUndoneCommits(true);
        Node follower = cluster.startRemote("b");
        assertThat(follower.version()).isEqualTo(13);
        List<String> log = cluster.objects("log/");
        cluster.store.objects().delete(log.subList(log.size() - 3, log.size()));
        Table restarted = cluster.startRemote("a").table();
        restarted.router().takeOver(restarted.log().current());

        assertRefused(ErrorCode.BUSY, follower::version);

        follower.assertCurrent();
        follower.append(1);
        cluster.assertDurable();
    }

    /** Returns the root's slot. The backup goes on for four commits behind it. */
    private long copyOnlyARoot() {
        copyUpTo(slots.size());
        Node original = cluster.start("a");
        original.table().checkpoint(false);
        long rootSlot = original.table().log().head().peek().upkeep().checkpointSlot();
        for (int i = 0; i < 4; i++) {
            original.append(1);
            cluster.clock.advance(Duration.ofMillis(1));
        }
        backup = cluster.store.durableObjects();
        slots = cluster.objects("log/");
        cluster.store.objects().delete(slots);
        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.store.touchAll();
        return rootSlot;
    }

    private Node sequencerOfUndoneCommits(boolean remote) {
        return sequencerOfUndoneCommits(remote, 3);
    }

    private Node sequencerOfUndoneCommits(boolean remote, int commits) {
        copyUpTo(slots.size());
        Node serving = remote ? cluster.startRemote("a") : cluster.start("a");
        for (int i = 0; i < commits; i++) {
            serving.send(Edit.add("bad-" + i, 1), CommitOptions.NONE);
        }
        return serving;
    }

    /** As by rsync --delete, which keeps the folder and the slots that the backup has too. */
    private void restoreInPlace() {
        cluster.store.objects().delete(slotsThatTheBackupLacks());
    }

    private List<String> slotsThatTheBackupLacks() {
        return cluster.objects("log/").stream()
                .filter(name -> !slots.contains(name))
                .toList();
    }

    private void copyUpTo(int count) {
        slots.subList(0, count).forEach(name -> cluster.store.create(name, ByteBuffer.wrap(backup.read(name))));
    }
}
