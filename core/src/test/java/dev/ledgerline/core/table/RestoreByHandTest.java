package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is put back over a table that is being served, as by rsync --delete or by setting a bucket back. */
class RestoreByHandTest {
    @AutoClose
    private final Cluster cluster = new Cluster(TableFixture.FILES_OPTIONAL);

    private boolean isRemote;
    private MemoryStore backup;

    @ParameterizedTest(name = "remote: {0}, {1} commits undone")
    @CsvSource({"false,1", "false,3", "true,1", "true,3"})
    void theNextCommitStopsTheTableAndNamesTheRemedy(boolean remote, int undone) {
        Node serving = sequencerOfUndoneCommits(remote, undone);
        putBack(backup);

        assertRefused(remote ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.CORRUPT, () -> send(serving, "x"))
                .hasMessageContaining("recover");

        assertStopped(() -> send(serving, "y"));
        assertStopped(start("a")::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void noCoordinatorServesAnUndoneVersion(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        Node follower = start("b");
        assertThat(follower.version()).isEqualTo(8);
        putBack(backup);

        assertStopped(follower::version);
        assertStopped(serving::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesAFollowerThatFirstHearsOfItFromTheSequencer(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 0);
        Node follower = start("b");
        assertThat(follower.version()).isEqualTo(5);
        assertThat(follower.version()).isEqualTo(5);
        send(serving, "undone");
        // A whole copy would put the slot back.
        cluster.damageCopies();
        putBack(backup);

        assertRefused(ErrorCode.CORRUPT, follower::version);
    }

    @ParameterizedTest(name = "remote: {0}, the table was dropped: {1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aMarkerThatIsCopiedBackGetsItsSequencerNoRead(boolean remote, boolean isDropped) {
        Node deposed = sequencerOfUndoneCommits(remote, 0);
        Table table = deposed.table();
        assertThat(table.log().current().version()).isEqualTo(5);
        Node successor = start("b");
        TableFixture.takeOver(successor.table());
        send(successor, "later");
        if (isDropped) {
            successor.table().drop();
            cluster.store
                    .objects()
                    .delete(lackingIn(backup).stream()
                            .filter(name -> !name.startsWith("_catalog/"))
                            .toList());
        }
        backup.names().forEach(name -> cluster.store.objects().create(name, ByteBuffer.wrap(backup.read(name))));

        if (isDropped) {
            assertThatThrownBy(() -> table.log().current()).isInstanceOf(TableEndedException.class);
        } else {
            assertThat(table.log().current().version()).isEqualTo(6);
        }
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesARefusalRestOnOne(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        Table table = serving.table();
        putBack(backup);

        assertStopped(() -> table.log().sequencer().submit(draft -> {
            throw LedgerlineException.badRequest("Refused at version " + draft.version());
        }));
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aCoordinatorThatNeverSawThemTakesNothingOverOnceAnotherHasMissedThem(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        putBack(backup);
        Node unaware = start("");
        unaware.assertCurrent();

        assertStopped(serving::version);

        assertStopped(() -> send(unaware, "x"));
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void theTableGoesOnOnceTheSlotsAreBack(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        MemoryStore whole = cluster.store.durableObjects();
        putBack(backup);
        assertStopped(serving::version);

        whole.names().forEach(name -> cluster.store.objects().create(name, ByteBuffer.wrap(whole.read(name))));

        assertThat(send(serving, "x")).isEqualTo(9);
        assertThat(start("b").version()).isEqualTo(9);
        assertThat(cluster.objects("lost/")).isEmpty();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aRestoreThatNoCoordinatorOutlivedIsServed(boolean remote) {
        sequencerOfUndoneCommits(remote, 3);
        putBack(backup);

        start("a").append(2);

        cluster.assertDurable();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aSlotThatIsUnderWayIsNotAcknowledged(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        serving.pauseAt(Kind.CREATE.of("log/"), () -> putBack(backup));

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> send(serving, "x"));
    }

    @ParameterizedTest(name = "remote: {0}, {1} commits since, reads first: {2}")
    @CsvSource({"false,1,true", "false,2,true", "false,9,true", "false,2,false", "true,2,true", "true,40,false"})
    void aLogThatHasGoneAnotherWayIsNotSplicedAndStops(boolean remote, int commits, boolean readsFirst) {
        Node old = sequencerOfUndoneCommits(remote, 3);
        putBack(backup);
        Node other = start("b");
        other.feedLink = cutOff -> new byte[0];
        TableFixture.takeOver(other.table());
        other.append(commits);

        assertThatThrownBy(readsFirst ? old::version : () -> send(old, "x")).hasMessageContaining("recover");

        audit(other);
        assertStopped(() -> send(other, "y"));
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aTermThatWasUndoneOverwritesNoSlotOfTheOneInItsPlace(boolean remote) {
        Node undone = sequencerOfATermAfterTheBackup(remote);
        setWholeStoreBack();
        cluster.clock.advance(Duration.ofSeconds(1));
        startCutOff().append(2);
        MemoryStore confirmed = cluster.store.durableObjects();

        assertThatThrownBy(() -> send(undone, "x")).hasMessageContaining("recover");

        assertHasSlotsOf(confirmed);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesItsSlotThatWasUnderWay(boolean remote) {
        Node undone = sequencerOfATermAfterTheBackup(remote);
        AtomicReference<MemoryStore> confirmed = new AtomicReference<>();
        undone.pauseAt(Kind.CREATE.of("log/"), () -> {
            setWholeStoreBack();
            startCutOff().append(3);
            confirmed.set(cluster.store.durableObjects());
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> send(undone, "x"));

        assertHasSlotsOf(confirmed.get());
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void lateSlotsOfAnUndoneTermArePassedOverAndCleanedUp(boolean remote) {
        Node undone = sequencerOfATermAfterTheBackup(remote);
        for (int i = 0; i < 40; i++) {
            send(undone, "late-" + i);
        }
        MemoryStore before = cluster.store.durableObjects();
        List<String> late = lackingIn(backup).stream()
                .filter(name -> name.contains("/log/") && !name.endsWith("/fence"))
                .toList();
        setWholeStoreBack();
        startCutOff().append(3);

        late.forEach(name -> overwrite(name, before));

        Node next = startCutOff();
        next.assertCurrent();
        next.append(2);
        assertThat(next.table().verify().problems()).isEmpty();
        for (int i = 0; i < 4; i++) {
            cluster.clock.advance(Duration.ofDays(60));
            next.table().checkpoint(false);
            next.append(2);
        }
        next.ledger.clean();
        assertThat(cluster.objects("log/")).doesNotContainAnyElementsOf(late);
        startCutOff().assertCurrent();
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aProcessThatKnowsOnlyTheUndoneFenceDoesNotPassOverTheNewTerm(boolean remote) {
        sequencerOfUndoneCommits(remote, 0);
        Node follower = startCutOff();
        TableLog followed = follower.table().log();
        follower.assertCurrent();
        TableFixture.takeOver(start("b").table());
        assertThat(followed.log().terms().findLater()).isTrue();
        setWholeStoreBack();
        startCutOff().append(3);

        assertStopped(follower::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesOneThatLoadsALateRootOfTheUndoneTerm(boolean remote) {
        sequencerOfATermAfterTheBackup(remote).table().checkpoint(false);
        MemoryStore before = cluster.store.durableObjects();
        List<String> late = lackingIn(backup).stream()
                .filter(name -> !name.contains("/terms/") && !name.endsWith("/fence"))
                .toList();
        setWholeStoreBack();
        startCutOff().append(1);

        late.forEach(name -> overwrite(name, before));

        assertStopped(startCutOff()::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aTermWhoseFenceIsOverwrittenByACopyConfirmsNoMore(boolean remote) {
        sequencerOfATermAfterTheBackup(remote);
        MemoryStore later = cluster.store.durableObjects();
        setWholeStoreBack();
        Node serving = startCutOff();
        serving.append(1);

        later.names().forEach(name -> overwrite(name, later));

        assertThatThrownBy(() -> send(serving, "x")).hasMessageContaining("recover");
        assertStopped(startCutOff()::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aCommitBetweenTheListingAndTheDeletesIsTheLast(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 3);
        List<String> listed = lackingIn(backup);
        send(serving, "unlisted");
        cluster.store.objects().delete(listed);

        assertThatThrownBy(() -> send(serving, "x")).hasMessageContaining("recover");
    }

    @ParameterizedTest(name = "remote: {0}, a root has passed the hole: {1}")
    @CsvSource({"false,false", "true,false", "false,true"})
    void theAuditFindsTheHoleBehindMoreSuchCommits(boolean remote, boolean checkpoints) {
        Node serving = sequencerOfUndoneCommits(remote, 1);
        audit(serving);
        send(serving, "undone-too");
        List<String> listed = lackingIn(backup);
        for (int i = 0; i < 5; i++) {
            send(serving, "unlisted-" + i);
        }
        if (checkpoints) {
            serving.table().checkpoint(false);
        }
        cluster.store.objects().delete(listed);

        audit(serving);

        assertStopped(() -> send(serving, "x"));
        assertStopped(serving::version);
    }

    @ParameterizedTest(name = "remote: {0}")
    @ValueSource(booleans = {false, true})
    void aRootThatLandsLateInTheBackupIsNotServed(boolean remote) {
        Node serving = sequencerOfUndoneCommits(remote, 1);
        serving.pauseAt(Kind.CREATE.of("checkpoints/"), () -> putBack(backup));
        // The checkpoint itself may fail.
        Throwable unused = catchThrowable(() -> serving.table().checkpoint(false));
        cluster.store.objects().delete(cluster.objects("lost/"));
        cluster.store
                .objects()
                .delete(lackingIn(backup).stream()
                        .filter(name -> name.contains("/log/"))
                        .toList());

        assertStopped(start("b")::version);
    }

    @Test
    void aFollowerBuildsOnNoUndoneVersionBehindTheFencesOfARestartedSequencer() {
        sequencerOfUndoneCommits(true, 3);
        Node follower = start("b");
        assertThat(follower.version()).isEqualTo(8);
        putBack(backup);
        Node restarted = start("a");
        restarted.feedLink = cutOff -> new byte[0];
        TableFixture.takeOver(restarted.table());

        assertStopped(follower::version);
    }

    @Test
    void newDatesAloneDisturbNothing() {
        cluster.store.setClock(cluster.clock::nowMillis);
        Node serving = start("a");
        serving.append(1);

        cluster.clock.advance(Duration.ofMinutes(1));
        cluster.store.touchAll();

        serving.append(2);
        start("b").append(1);
        cluster.assertDurable();
    }

    /** The backup is of version 5, in the sequencer's term, so it has that term's marker too. */
    private Node sequencerOfUndoneCommits(boolean remote, int commits) {
        isRemote = remote;
        Node serving = start("a");
        serving.append(5);
        backup = cluster.store.durableObjects();
        for (int i = 0; i < commits; i++) {
            send(serving, "undone-" + i);
        }
        cluster.loseMilestones();
        return serving;
    }

    private Node sequencerOfATermAfterTheBackup(boolean remote) {
        sequencerOfUndoneCommits(remote, 0);
        Node undone = start("b");
        TableFixture.takeOver(undone.table());
        send(undone, "undone");
        return undone;
    }

    /** With the catalog, where an undone term's milestone would stop the table at once. */
    private void setWholeStoreBack() {
        MemoryStore objects = cluster.store.objects();
        objects.delete(List.copyOf(objects.names()));
        backup.names().forEach(name -> overwrite(name, backup));
    }

    private void overwrite(String name, MemoryStore copy) {
        cluster.store.objects().delete(List.of(name));
        cluster.store.objects().create(name, ByteBuffer.wrap(copy.read(name)));
    }

    private void assertHasSlotsOf(MemoryStore copy) {
        assertThat(copy.list(cluster.logFolder() + "log/", "", Integer.MAX_VALUE))
                .isNotEmpty()
                .allSatisfy(
                        name -> assertThat(cluster.store.objects().read(name)).isEqualTo(copy.read(name)));
    }

    private Node startCutOff() {
        Node node = start("");
        node.feedLink = cutOff -> new byte[0];
        node.hearsPings = false;
        return node;
    }

    private Node start(String address) {
        return isRemote ? cluster.startRemote(address) : cluster.start(address);
    }

    private static long send(Node node, String path) {
        byte[] lines = Edit.add(path, 1).jsonLines(true);
        return node.table().commitLines(lines, lines.length, CommitOptions.NONE).version();
    }

    private void audit(Node node) {
        cluster.clock.advance(Duration.ofMinutes(1));
        node.ledger.tidy();
    }

    private void putBack(MemoryStore copy) {
        cluster.store.objects().delete(lackingIn(copy));
    }

    private List<String> lackingIn(MemoryStore copy) {
        return cluster.objects("").stream().filter(name -> copy.size(name) < 0).toList();
    }

    private static void assertStopped(ThrowingCallable request) {
        assertRefused(ErrorCode.CORRUPT, request).hasMessageContaining("recover");
    }
}
