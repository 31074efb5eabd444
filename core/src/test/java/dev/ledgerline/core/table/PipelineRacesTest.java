package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Slots that are in flight together, and land in any order or not at all. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass(name = "in format 4: {0}")
@ValueSource(booleans = {false, true})
class PipelineRacesTest {
    private final Cluster cluster;
    private final Cluster.Node sequencer;

    PipelineRacesTest(boolean isOldStore) {
        this.cluster = new Cluster(Cluster.DEFINITION, isOldStore);
        this.sequencer = cluster.start("sequencer");
    }

    @BeforeEach
    void lead() {
        sequencer.store.moveFarAway();
        sequencer.append(3);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aSlotThatOvertakesAnotherIsNotAcknowledgedOrServedBeforeIt() {
        long first = nextSlot();
        sequencer.pauseAt(Kind.CREATE.of(cluster.slotName(first)), () -> {
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.add("second", 2), key("second")));
            assertThat(cluster.objects(cluster.slotName(first + 1))).hasSize(1);
            assertThat(cluster.start().version()).isEqualTo(3);
        });
        sequencer.commit(Edit.add("first", 1));

        assertThat(sequencer.send(Edit.add("second", 2), key("second")))
                .isEqualTo(cluster.model.apply(Edit.add("second", 2)));
        cluster.assertDurable();
    }

    @Test
    void aProbeMakesEverySlotInFlightDurableBeforeItServesTheLast() {
        long first = nextSlot();
        sequencer.store.showObjectsEarly();
        sequencer.pauseAt(Kind.SYNC.of(cluster.slotName(first)), () -> {
            sendInVain(Edit.add("second", 2));
            assertThat(cluster.objects("log/")).anyMatch(slot -> !cluster.store.isDurable(slot));
            assertThat(cluster.start().version()).isEqualTo(5);
            assertThat(cluster.objects("log/")).allMatch(cluster.store::isDurable);
        });
        sequencer.commit(Edit.add("first", 1));
    }

    @Test
    void aMissingSlotThatALaterOneConfirmsIsDamageAndNoGap() {
        long first = nextSlot();
        sequencer.append(2);
        cluster.store.objects().delete(cluster.objects(cluster.slotName(first)));

        assertRefused(ErrorCode.CORRUPT, cluster.start()::version);
    }

    @Test
    void aResendThatMeetsItsOwnBytesKeepsItsTerm() {
        sequencer.store.failAt(Kind.CREATED.of("log/"));
        sequencer.append(1);

        assertThat(sequencer.ledger.status().get(0).takeovers()).isOne();
    }

    @Test
    void aCommitWhoseCheckReadsTheLogWaitsUntilNothingIsInFlight() {
        CommitOptions checked = CommitOptions.NONE.withReadVersion(3L);
        sequencer.pauseAt(
                Kind.CREATE.of("log/"),
                () -> assertRefused(ErrorCode.BUSY, () -> sequencer.send(Edit.add("checked", 1), checked)));
        sequencer.append(1);

        assertThat(sequencer.send(Edit.add("checked", 1), checked)).isEqualTo(5);
    }

    @Test
    void aProposalThatOpensItsSlotDoesNotJoinAnEmptyDraftBehindOneInFlight() {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        List<Long> unconfirmed = new ArrayList<>();
        Proposal opener = new Proposal() {
            @Override
            public List<Entry> decide(TableState draft) {
                unconfirmed.add(draft.slot() - nextSlot());
                return List.of();
            }

            @Override
            public boolean opensSlot() {
                return true;
            }
        };
        sequencer.pauseAt(
                Kind.CREATE.of("log/"),
                () -> term.begin(draft -> {
                    term.begin(opener);
                    return List.of();
                }));
        sequencer.append(1);

        assertThat(unconfirmed).containsExactly(0L);
    }

    @Test
    void slotsBehindAFenceAreVoidForEveryReader() {
        Cluster.Node successor = cluster.start();
        loseSlotBefore(
                () -> {
                    for (int i = 0; i < 3; i++) {
                        sendInVain(Edit.add("void-" + i, 1));
                    }
                },
                () -> successor.append(1));
        long beforeMillis = cluster.clock.nowMillis();
        cluster.clock.advance(Duration.ofSeconds(1));
        successor.append(8);

        Cluster.Node reader = cluster.start();
        for (long version = 1; version <= cluster.model.version(); version++) {
            assertThat(reader.files(At.version(version))).isEqualTo(cluster.model.at(version));
        }
        assertHistoryFrom(1);
        assertThat(reader.table().history(Long.MAX_VALUE, 100))
                .extracting(CommitInfo::author)
                .containsOnlyNulls();
        assertThat(reader.table()
                        .describe(At.timestamp(Instant.ofEpochMilli(beforeMillis)))
                        .version())
                .isEqualTo(4);
        cluster.assertDurable();
    }

    @Test
    void cleanupReleasesNothingThatAVoidSlotReleased() {
        Change change = sequencer.stored(Edit.add("kept", 1));
        RunId run = change.adds().get(0).id();
        Cluster.Node successor = cluster.start();
        loseSlotBefore(() -> releaseInVain(run), () -> successor.append(1));
        successor.outliveRetention();

        assertThat(successor
                        .table()
                        .commit(
                                successor.table().accept(change.toBytes()),
                                CommitOptions.NONE.withIdempotencyKey("kept")))
                .isEqualTo(cluster.model.apply(Edit.add("kept", 1)));
        cluster.assertDurable();
    }

    @Test
    void aVoidSlotNeverBecomesTheFloor() {
        sequencer.append(1);
        Cluster.Node successor = cluster.start();
        loseSlotBefore(
                () -> {
                    for (int i = 1; i < Log.MAX_IN_FLIGHT; i++) {
                        sendInVain(Edit.add("void-" + i, 1));
                    }
                },
                () -> successor.table().checkpoint(false));
        successor.append(1);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        successor.append(9);
        successor.ledger.clean();

        assertThat(successor.table().log().current().firstSlot()).isGreaterThan(1);
        assertHistoryFrom(5);
    }

    @Test
    void cleanupGoesOnPastADamagedSlotThatALaterOneOverlapped() {
        RunId run = sequencer.stored(Edit.add("unused", 1)).adds().get(0).id();
        long first = nextSlot();
        sequencer.pauseAt(Kind.CREATE.of(cluster.slotName(first)), () -> releaseInVain(run));
        sequencer.append(6);
        String damaged = cluster.objects(cluster.slotName(first)).get(0);
        cluster.store.objects().delete(List.of(damaged));
        cluster.store.objects().create(damaged, ByteBuffer.allocate(20));

        cluster.start().outliveRetention();
        assertThat(cluster.objects(cluster.slotName(first + 1))).isEmpty();
    }

    @Test
    void aRefusalThatRestsOnASlotInFlightIsNotPassedOn() {
        Cluster.Node successor = cluster.start();
        sequencer.pauseAt(Kind.CREATE.of(cluster.slotName(nextSlot())), () -> {
            // The draft has no such file, but the log will never say so.
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.remove("file-1"), key("second")));
            successor.append(1);
            sequencer.ledger.resign();
        });
        assertRefused(ErrorCode.BUSY, () -> sequencer.send(Edit.remove("file-1"), key("first")));
        cluster.assertDurable();
    }

    @Test
    void aRepeatedRestoreFindsItsUnconfirmedFirstCopyThoughItsVersionHasExpired() {
        sequencer.store.failAlways(Kind.CREATED.of("log/"));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.table().restore(1, key("restore")));
        sequencer.store.heal();
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));

        assertThat(sequencer.table().restore(1, key("restore"))).isEqualTo(4);
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> sequencer.table().restore(1, key("another")));
    }

    @Test
    void noCheckpointIsWrittenOfAVersionInFlight() {
        sequencer.append(2);
        Cluster.Node successor = cluster.start();
        loseSlotBefore(() -> assertThat(sequencer.ledger.checkpointDue()).isFalse(), () -> successor.append(1));
        cluster.assertDurable();
    }

    @Test
    void aSlotThatIsStillOnItsWayCannotLandBehindTheSuccessorsWrites() {
        Cluster.Node successor = cluster.start();
        String late = cluster.slotName(nextSlot() + 1);
        sequencer.store.onEveryStep(step -> {
            if (Kind.CREATE.of(late).test(step)) {
                throw new FaultyStore.LateWrite();
            }
        });
        loseSlotBefore(() -> sendInVain(Edit.add("void", 1)), () -> {
            successor.pauseAt(Kind.CREATED.of("/fence"), cluster.store::landLateWrites);
            successor.append(2);
        });
        assertThat(cluster.objects(late)).hasSize(1);
        assertThat(successor.ledger.status().get(0).takeovers()).isOne();
        cluster.assertDurable();
    }

    @Test
    void aSequencerThatHasMissedItsMarkerSendsNoMoreSlotsInThatTerm() {
        cluster.loseMilestones();
        cluster.start().version();
        sequencer.assertCurrent();
        String unsent = cluster.slotName(nextSlot());

        sequencer.append(2);

        assertThat(cluster.objects(unsent)).isEmpty();
        cluster.assertDurable();
    }

    @Test
    void aSuccessorCatchesUpWithASequencerThatGoesOnUntilItsTermIsEnded() {
        Cluster.Node successor = cluster.startRemote("successor");
        successor.pauseAt(Cluster.END_OF_TERM, () -> {
            for (int i = 0; i < Log.MAX_IN_FLIGHT + 3; i++) {
                sequencer.commit(Edit.add("won-" + i, 1));
            }
        });
        TableFixture.takeOver(successor.table());

        assertThat(cluster.model.version()).isGreaterThan(Log.MAX_IN_FLIGHT);
        assertThat(successor.ledger.status().get(0).takeovers()).isOne();
        successor.append(1);
        cluster.assertDurable();
    }

    /** The sequencer's next slot is held up while {@code behindIt} and {@code takeover} happen, and so meets a fence. */
    private void loseSlotBefore(Runnable behindIt, Runnable takeover) {
        sequencer.pauseAt(Kind.CREATE.of(cluster.slotName(nextSlot())), () -> {
            behindIt.run();
            takeover.run();
            sequencer.ledger.resign();
        });
        assertRefused(ErrorCode.BUSY, () -> sequencer.send(Edit.add("lost", 1), key("lost")));
    }

    private void sendInVain(Edit edit) {
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(edit, CommitOptions.NONE.withAuthor("void")));
    }

    private void releaseInVain(RunId run) {
        Sequencer term = sequencer.table().log().leadership().sequencer();
        assertRefused(
                ErrorCode.OUTCOME_UNKNOWN,
                () -> term.submit(draft -> List.of(new Entry.FilesRewritten(List.of(), List.of(), List.of(run)))));
    }

    private void assertHistoryFrom(long first) {
        Table table = cluster.start().table();
        for (long version = first; version <= cluster.model.version(); version++) {
            EntryCursor added = table.commitAt(version).adds().get(0).entries();
            assertThat(added.advance()).isTrue();
            assertThat(added.path()).isEqualTo("file-" + version);
        }
    }

    private long nextSlot() {
        return sequencer.table().log().head().peek().slot() + 1;
    }

    private static CommitOptions key(String key) {
        return CommitOptions.NONE.withIdempotencyKey(key);
    }
}
