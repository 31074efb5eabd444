package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A path that was removed, and comes back at each moment of a vacuum. */
class VacuumRacesTest {
    private static final Edit REVIVE = Edit.add("file-1", 7);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node vacuum = cluster.start();
    private final Cluster.Node writer = cluster.start();

    @BeforeEach
    void expireARemoval() {
        writer.append(2);
        writer.commit(new Edit(Map.of(), Set.of("file-1", "file-2")));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private static List<String> deletedBy(Cluster.Node node) {
        List<String> deleted = new ArrayList<>();
        node.table().vacuum().run(false, deleted::add);
        return deleted;
    }

    @Test
    void onlyAPathsLatestRemovalCounts() {
        writer.commit(REVIVE);
        writer.commit(Edit.remove("file-1"));

        assertThat(deletedBy(vacuum)).containsExactly("file-2");
    }

    private void log(Entry entry) {
        writer.table().log().sequencer().submit(draft -> List.of(entry));
    }

    /** As format 1 allowed, and as the release after it saw such a table. */
    private void claimWhatIsLive(Claim.Status status) {
        TableLog log = writer.table().log();
        TableState state = log.current();
        RunRef live = log.storage().merge(log.storage().open(state.files()), state.slot(), Cores.Priority.BULK);
        log(new Entry.Claimed(List.of(), List.of(new Claim(live, status)), 0));
    }

    @Test
    void aLeftClaimTakesNoFileThatARetainedVersionLists() {
        writer.append(2);
        claimWhatIsLive(Claim.Status.OWNED);
        writer.commit(Edit.remove("file-4"));

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");
    }

    @Test
    void aSpentClaimOnLiveFilesDoesNotStopTheNextLastingOne() {
        writer.append(2);
        claimWhatIsLive(Claim.Status.SPENT);
        TableLog log = writer.table().log();
        Store folder = cluster.store.objects().under(TableFixture.NAME);
        new WriteNotes(folder, cluster.clock).write(log.current().id(), List.of("orphan"));
        folder.create("orphan");
        cluster.clock.advance(WriteNotes.PATIENCE.plusMinutes(1));

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2", "orphan");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedOrLostClaimIsPutBackFromItsCopy(boolean isLost) {
        Store folder = cluster.store.objects().under(TableFixture.NAME);
        new WriteNotes(folder, cluster.clock).write(writer.table().id(), List.of("orphan"));
        cluster.clock.advance(WriteNotes.PATIENCE.plusMinutes(1));
        deletedBy(vacuum);
        RunRef claim = vacuum.table().log().current().layout().claims().get(0).ref();
        String name = cluster.logFolder() + claim.objectNames().get(0);
        if (isLost) {
            cluster.store.objects().delete(List.of(name));
        } else {
            cluster.store.objects().truncate(name, 5);
        }

        Cluster.Node restarted = cluster.start();
        restarted.commit(Edit.add("new", 1));
        assertRefused(ErrorCode.CONFLICT, () -> restarted.send(Edit.add("orphan", 1), CommitOptions.NONE));
    }

    @Test
    void aDropOfFormatOneEndsTheClaims() {
        writer.append(2);
        claimWhatIsLive(Claim.Status.OWNED);
        TableLog log = writer.table().log();

        log(new Entry.Dropped(null));

        assertThat(log.head().current().layout().claims()).isEmpty();
    }

    @Test
    void aFileThatMayNotBeDeletedHoldsUpNoLaterOne() {
        vacuum.store.onEveryStep(step -> {
            if (Kind.DELETE.of("file-1").test(step)) {
                throw StoreException.failed("delete", "file-1", new AccessDeniedException("file-1"));
            }
        });
        assertRefused(ErrorCode.FORBIDDEN, () -> deletedBy(vacuum));
        writer.commit(Edit.add("later", 1));
        writer.commit(Edit.remove("later"));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));

        assertRefused(ErrorCode.FORBIDDEN, () -> deletedBy(vacuum));

        assertThat(cluster.hasDataFile("later")).isFalse();
        assertThat(deletedBy(writer)).contains("file-1");
    }

    @Test
    void aPathThatComesBackBeforeTheClaimIsSpared() {
        vacuum.pauseAt(Kind.CREATE.of("runs/"), () -> writer.commit(REVIVE));

        assertThat(deletedBy(vacuum)).containsExactly("file-2");
        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @Test
    void aClaimWhoseRunCleanupHasDeletedIsRefusedAndNotCorrupt() {
        Cluster.Node sequencer = cluster.start("sequencer");
        Cluster.Node paused = cluster.start("paused");
        sequencer.table().router().takeOver(sequencer.table().log().current());
        paused.link = delivery -> {
            for (int i = 0; i < 5; i++) {
                sequencer.outliveRetention();
            }
            return delivery.arrive();
        };

        assertRefused(ErrorCode.BUSY, () -> deletedBy(paused));

        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @Test
    void aClaimedPathCannotBeAddedUntilItsFileIsGone() {
        vacuum.pauseAt(
                Kind.DELETE.of("file-1"),
                () -> assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE)));

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");

        writer.commit(REVIVE);
    }

    @Test
    void aPathStaysClaimedWhileADeleteThatWasRetriedMayStillLand() {
        vacuum.pauseAt(Kind.DELETE.of("file-1"), () -> {
            throw new FaultyStore.LateWrite();
        });

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");

        writer.outliveRetention();
        assertThat(deletedBy(writer)).isEmpty();
        assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE));
    }

    @Test
    void onlyTheBatchThatWasRetriedStaysClaimed() {
        Map<String, Long> many = new TreeMap<>();
        IntStream.range(10_000, 19_500).forEach(i -> many.put("many-" + i, 1L));
        writer.commit(new Edit(many, Set.of()));
        writer.commit(new Edit(Map.of(), many.keySet()));
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        vacuum.pauseAt(Kind.DELETE.of("many-18500"), () -> {
            throw new FaultyStore.LateWrite();
        });

        assertThat(deletedBy(vacuum)).hasSize(9502);

        assertRefused(ErrorCode.CONFLICT, () -> writer.send(Edit.add("many-18500", 2), CommitOptions.NONE));
        writer.commit(new Edit(Map.of("many-10500", 2L, "many-19499", 2L), Set.of()));
    }

    @Test
    void aPathStaysClaimedWhileAVacuumThatWasOvertakenMayStillDeleteIt() {
        vacuum.pauseAt(Kind.DELETE.of("file-1"), () -> {
            assertThat(deletedBy(writer)).containsExactly("file-1", "file-2");
            assertRefused(ErrorCode.CONFLICT, () -> writer.send(REVIVE, CommitOptions.NONE));
        });

        assertThat(deletedBy(vacuum)).containsExactly("file-1", "file-2");
    }
}
