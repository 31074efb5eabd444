package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Tenures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One process leads three tables, and others end its terms. */
@Timeout(60)
class TenuresTest {
    private static final List<String> TABLES = List.of(TableFixture.NAME, "u", "v");
    private static final Predicate<StoreStep> RECORD = Kind.CREATE.of(Tenures.FOLDER);
    private static final Predicate<StoreStep> FENCE = Kind.CREATE.of("/fence");

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    private final MemoryStore objects = cluster.store.objects();
    private final Node sequencer = cluster.startRemote("sequencer");
    private final Node heir = cluster.startRemote("heir");
    private List<String> earlierRecords;
    private int files;

    @BeforeEach
    void lead() {
        sequencer.append(2);
        for (String name : List.of("u", "v")) {
            commit(sequencer.ledger.create(name, Cluster.DEFINITION));
        }
        earlierRecords = objects.list(Tenures.FOLDER, "", 100);
    }

    @Test
    void oneRecordEndsAllTermsOfAFailedProcessAndEachTableTakesOneFence() {
        heir.suspects.add("sequencer");
        heir.ledger.members().tend();
        TABLES.forEach(name -> heir.ledger.table(name).describe(At.newest()));
        List<StoreStep> steps = heir.store.recordSteps();

        TABLES.forEach(name -> TableFixture.takeOver(heir.ledger.table(name)));
        heir.ledger.openTables().all().forEach(table -> table.maintenance().recordMilestone());

        assertThat(steps.stream().filter(step -> step.kind() == Kind.CREATE || step.kind() == Kind.DELETE))
                .filteredOn(step -> !step.name().contains("/folder-"))
                .satisfiesExactly(
                        step -> assertThat(step).matches(RECORD),
                        step -> assertThat(step).matches(Kind.CREATE.of(Tenures.MIRRORS)),
                        step -> assertThat(step).matches(FENCE),
                        step -> assertThat(step).matches(FENCE),
                        step -> assertThat(step).matches(FENCE));
        assertThat(objects.names()).noneMatch(name -> name.contains("/terms/") || name.contains("/ended/"));
    }

    @Test
    void soDoesAProcessThatStartsAtItsAddress() {
        TableFixture.takeOver(cluster.startRemote("sequencer").ledger.table("u"));

        assertThat(cluster.isLastTermUnended()).isFalse();
    }

    @Test
    void aCommandEndsOnlyItsTablesTerm() {
        cluster.start().append(1);

        assertThat(commit(sequencer.ledger.table("u"))).isEqualTo(2);
        assertThat(sequencer.ledger.table("u").log().leadership().terms()).isOne();
        sequencer.assertCurrent();
    }

    @Test
    void aTermThatHasResignedNeedsNoRecord() {
        sequencer.ledger.resign();

        heir.append(1);

        assertThat(records()).isEmpty();
        sequencer.assertCurrent();
    }

    @Test
    void ofTwoWhoWantOneRecordTheLoserWritesTheNextAndKeepsTheWinnersTermEnded() {
        heir.pauseAt(RECORD, cluster::endLastTerm);

        TableFixture.takeOver(heir.ledger.table("u"));

        assertThat(records()).hasSize(2);
        assertThat(cluster.isLastTermUnended()).isFalse();
        Entry.Fence ofU = sequencer.ledger.table("u").log().head().peek().sequencer();
        assertThat(sequencer.ledger.table("u").log().head().liveness().lasts(ofU))
                .isFalse();
    }

    /** Whoever has revoked it may have served the slot in flight. */
    @Test
    void aReadDoesNotRestOnTheWordOfARevokedTerm() {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATED.of("/log/"), () -> {
            cluster.endLastTerm();
            served.add(sequencer.table().log().head().current().version());
        });

        sequencer.append(1);

        assertThat(served).containsExactly(3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {Tenures.FOLDER, Tenures.MIRRORS})
    void norIfAReaderHasServedTheSlotInFlightAndEitherOfItsRecordsIsLost(String folder) {
        List<Long> served = new ArrayList<>();
        sequencer.pauseAt(Kind.CREATED.of("/log/"), () -> {
            served.add(cluster.startWithOwnClock().version());
            objects.delete(objects.list(folder, "", 100));
            served.add(sequencer.table().log().head().current().version());
        });

        sequencer.append(1);

        assertThat(served).containsExactly(3L, 3L);
    }

    @Test
    void aQuietTableOfAnEndedTenureIsReadAtOnceAndWithoutAWrite() {
        sequencer.ledger.tidy();
        heir.suspects.add("sequencer");
        TableFixture.takeOver(heir.ledger.table("u"));
        Node reader = cluster.startRemote("");
        List<StoreStep> steps = reader.store.recordSteps();
        long startNanos = cluster.clock.nanoTime();

        reader.assertCurrent();

        assertThat(steps).noneMatch(Kind.CREATE.of(""));
        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(20));
    }

    @Test
    void aProcessThatStartsAtItsAddressWaitsForNoOtherSuccessor() {
        Node restarted = cluster.startRemote("sequencer");
        TableFixture.takeOver(restarted.ledger.table("u"));
        long startNanos = cluster.clock.nanoTime();

        restarted.assertCurrent();

        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aProcessWhoseTenureWasEndedUnawaresTakesItsNextTableInAnother() {
        commit(heir.ledger.create("w", Cluster.DEFINITION));
        Table other = sequencer.ledger.table("w");
        other.describe(At.newest());
        heir.suspects.add("sequencer");
        TableFixture.takeOver(heir.table());

        TableFixture.takeOver(other);
        commit(other);

        assertThat(other.log().leadership().terms()).isOne();
    }

    @Test
    void anHeirThatWakesAfterADropTakesNoCommit() {
        String folder = cluster.logFolder();
        Table table = heir.table();
        table.describe(At.newest());
        heir.pauseAt(FENCE, () -> {
            cluster.start().table().drop(null);
            objects.delete(objects.list(folder, "", 1000));
        });
        var unused = catchThrowable(() -> TableFixture.takeOver(table));
        Sequencer term = table.log().leadership().sequencer();

        assertThat(objects.list(folder, "", 1000)).as("its fence").isNotEmpty();
        assertThatThrownBy(() -> submitUpkeep(term)).isInstanceOf(LedgerlineException.class);
    }

    @Test
    void aLossThatIsFoundJustBeforeTheFenceStopsTheHeir() {
        TableState known = heir.table().log().current();
        SlotId unseen = new SlotId(known.slot() + 5, null);
        heir.pauseAt(FENCE, () -> sequencer.table().log().log().notices().leave(unseen));

        var unused = catchThrowable(() -> TableFixture.takeOver(heir.table()));

        assertRefused(ErrorCode.CORRUPT, () -> heir.send(Edit.add("a", 1), CommitOptions.NONE));
    }

    @Test
    void aLostRecordIsPutBackByItsProcess() {
        commit(cluster.start().ledger.table("u"));
        sequencer.append(1);
        List<String> lost = records();
        objects.delete(lost);

        cluster.clock.advance(Duration.ofSeconds(2));
        sequencer.table().log().head().audit();

        assertThat(records()).isEqualTo(lost).hasSize(1);
    }

    @Test
    void aRivalsRecordInThePlaceOfALostOneEndsTheTenure() {
        commit(cluster.start().ledger.table("u"));
        sequencer.append(1);
        objects.delete(records());
        cluster.endLastTerm();

        cluster.clock.advance(Duration.ofSeconds(2));
        sequencer.table().log().head().audit();

        assertThat(sequencer.table().log().head().liveness().isGone(fenceOf(sequencer)))
                .isTrue();
    }

    @Test
    void aDamagedRecordEndsNothingThatItsProcessWouldMiss() {
        commit(cluster.start().ledger.table("u"));
        sequencer.append(1);
        objects.truncate(records().get(0), 10);
        List<Boolean> lasts = new ArrayList<>();
        heir.pauseAt(
                FENCE, () -> lasts.add(sequencer.table().log().head().liveness().lasts(fenceOf(sequencer))));

        TableFixture.takeOver(heir.table());

        assertThat(lasts).containsExactly(false);
        heir.append(1);
        cluster.assertDurable();
    }

    @Test
    void aSequencerThatFindsADamagedRecordWaitsForNoSuccessor() {
        long tenure = Objects.requireNonNull(fenceOf(sequencer).tenure());
        objects.create(
                Tenures.FOLDER + HexFormat.of().toHexDigits(tenure) + "/" + Ordinals.descending(0),
                ByteBuffer.allocate(7));
        long startNanos = cluster.clock.nanoTime();

        sequencer.append(1);

        assertThat(fenceOf(sequencer).tenure()).isNotEqualTo(tenure);
        assertThat(Duration.ofNanos(cluster.clock.nanoTime() - startNanos)).isLessThan(Duration.ofMillis(500));
        cluster.assertDurable();
    }

    @Test
    void onlyFencesAndRootsAreSealedSoThatRelease04RefusesThem() {
        sequencer.append(3);

        assertThat(cluster.objects("checkpoints/")).isNotEmpty().allMatch(name -> formatOf(name) == 5);
        assertThat(cluster.objects("log/"))
                .allMatch(name -> (formatOf(name) == 5) == (name.endsWith("/fence") || name.endsWith("/000000000000")));
    }

    private int formatOf(String name) {
        return Envelope.formatOf(objects.read(name));
    }

    private List<String> records() {
        return objects.list(Tenures.FOLDER, "", 100).stream()
                .filter(name -> !earlierRecords.contains(name))
                .toList();
    }

    private long commit(Table table) {
        return TableFixture.commit(table, Edit.add("other-" + files++, 1), true, CommitOptions.NONE);
    }

    private static Entry.Fence fenceOf(Node node) {
        return node.table().log().head().peek().sequencer();
    }

    private static void submitUpkeep(Sequencer term) {
        term.submit(draft -> List.of(new Entry.FilesRewritten(List.of(), List.of(), List.of())));
    }
}
