package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static dev.ledgerline.core.table.TableFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.sequence.Head;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write that is repeated, however late, takes effect once and on one table. */
class LateCopiesTest {
    private static final MergeRequest MERGE = MergeRequest.of(null, 1);
    private static final Edit RESULT = Edit.add("merged", 1);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void lead() {
        sequencer.append(2);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void anOpeningThatIsResentAfterATakeoverDoesNotReviveAnAbandonedMerge() {
        Merges elsewhere = sequencer.table().merges();
        loseReplyAfter(() -> elsewhere.abandon(elsewhere.open(MERGE, "key").id()));

        String id = follower.table().merges().open(MERGE, "key").id();
        assertThat(follower.table().merges().list()).isEmpty();
        assertRefused(ErrorCode.NOT_FOUND, () -> follower.table().merges().commit(id));
    }

    @Test
    void anOpeningWithoutAKeyDoesNotReviveItsMergeEither() {
        Merges elsewhere = sequencer.table().merges();
        loseReplyAfter(() -> elsewhere.abandon(elsewhere.list().get(0).id()));

        follower.table().merges().open(MERGE);
        assertThat(follower.table().merges().list()).isEmpty();
    }

    @Test
    void aLateOpeningFindsItsMergeEndedAfterCheckpointsAndARestart() {
        Merges merges = sequencer.table().merges();
        String committed = merges.open(MERGE, "committed").id();
        merges.abandon(merges.open(MERGE, "abandoned").id());
        sequencer.handIn(committed, 0, RESULT);
        long version = merges.commit(committed);
        cluster.model.apply(RESULT);
        sequencer.append(7);

        Merges later = cluster.start().table().merges();
        assertThat(later.open(MERGE, "committed"))
                .returns(committed, MergeInfo::id)
                .returns(version, MergeInfo::version);
        assertRefused(ErrorCode.NOT_FOUND, () -> later.open(MERGE, "abandoned"));
        assertThat(later.list()).isEmpty();
        cluster.assertDurable();
    }

    @Test
    void anOpeningThatIsHeldUpUntilItsTwinsPlanIsCleanedUpReportsNoDamage() {
        follower.pauseAt(Kind.CREATE.of(".plan"), () -> {
            String merge = sequencer.table().merges().open(MERGE, "twin").id();
            follower.pauseAt(Kind.CREATED.of(".plan"), () -> {
                sequencer.table().merges().abandon(merge);
                for (int round = 0; round < 5; round++) {
                    sequencer.outliveRetention();
                }
                assertThat(cluster.objects("runs/")).noneMatch(name -> name.endsWith(".plan"));
            });
        });

        assertRefused(ErrorCode.NOT_FOUND, () -> follower.table().merges().open(MERGE, "twin"));
    }

    @Test
    void theKeyOfAnOpeningSurvivesACheckpointOfTheVersionBeforeIt() {
        sequencer.commit(Edit.add("third", 1));
        Merges merges = sequencer.table().merges();
        merges.abandon(merges.open(MERGE, "key").id());
        assertThat(sequencer.ledger.checkpointDue()).isTrue();

        assertRefused(
                ErrorCode.NOT_FOUND, () -> cluster.start().table().merges().open(MERGE, "key"));
    }

    @Test
    void aCreateWhoseRecordIsConfirmedLateDoesNotReviveADroppedTable() {
        sequencer.table().drop();
        follower.pauseAt(Kind.CREATED.of(Catalog.nameOf(NAME, 2)), () -> {
            sequencer.send(Edit.add("a", 1), CommitOptions.NONE);
            sequencer.table().drop();
        });

        follower.ledger.create(NAME, Cluster.DEFINITION);
        assertRefused(ErrorCode.NOT_FOUND, follower::version);
    }

    @Test
    void aLateCreateAndALateDropLeaveTheNextTableAlone() {
        sequencer.table().drop("first drop");
        String second =
                sequencer.ledger.create(NAME, Cluster.DEFINITION, "create").id();
        sequencer.table().drop();
        assertThat(follower.ledger.create(NAME, Cluster.DEFINITION, "create").id())
                .isEqualTo(second);
        assertRefused(ErrorCode.NOT_FOUND, follower::version);

        String third = sequencer.ledger.create(NAME, Cluster.DEFINITION).id();
        sequencer.table().checkpoint(false);
        cluster.start().table().drop("first drop");
        assertThat(follower.table().id()).isEqualTo(third);
    }

    @Test
    void aRequestThatNamesADroppedTableNeverReachesTheNext() {
        String id = follower.table().id();
        recreate();
        byte[] lines = Edit.add("late", 1).jsonLines(true);

        List<Consumer<Table>> requests = List.of(
                table -> table.commitLines(lines, lines.length, CommitOptions.NONE),
                table -> TableFixture.commit(table, Edit.add("late", 1), true, CommitOptions.NONE),
                table -> table.alter(new TableChange(List.of(), Duration.ofDays(1))),
                table -> table.restore(0, CommitOptions.NONE),
                table -> table.merges().open(MERGE),
                table -> table.vacuum().run(false, path -> {}),
                table -> table.describe(At.newest()),
                Table::drop);
        requests.forEach(
                request -> assertRefused(ErrorCode.NOT_FOUND, () -> request.accept(follower.ledger.table(NAME, id))));
        assertThat(follower.version()).isZero();
        assertThat(follower.table().merges().list()).isEmpty();
    }

    @Test
    void aCommitWhoseTableIsDroppedWhileItIsInDoubtDoesNotGoOnToTheNext() {
        follower.version();
        loseReplyAfter(this::recreate);
        byte[] lines = Edit.add("once", 1).jsonLines(true);

        assertRefused(
                ErrorCode.OUTCOME_UNKNOWN, () -> follower.table().commitLines(lines, lines.length, CommitOptions.NONE));
        assertThat(follower.version()).isZero();
    }

    @Test
    void anAbandonmentThatADropOvertakesDoesNotCallACommittedMergeAbandoned() {
        Merges merges = sequencer.table().merges();
        String merge = merges.open(MergeRequest.of(null, 1)).id();
        merges.putResult(merge, 0, Change.EMPTY);
        merges.commit(merge);
        follower.link = delivery -> {
            recreate();
            return delivery.arrive();
        };

        assertRefused(ErrorCode.NOT_FOUND, () -> follower.table().merges().abandon(merge));
    }

    @Test
    void aPlanThatADropOvertakesKeepsTheIdOfItsFiles() {
        Table table = follower.table();
        View planned = table.reading(At.newest(), view -> {
            recreate();
            follower.version();
            return view;
        });
        assertThat(table.id())
                .isEqualTo(planned.tableId())
                .isNotEqualTo(follower.table().id());
    }

    @Test
    void aResultWhoseReplyTheStoreLosesIsNotCalledUnwritten() {
        String merge = sequencer.table().merges().open(MERGE).id();
        sequencer.store.failAt(Kind.CREATED.of("result-0"));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.handIn(merge, 0, RESULT));
    }

    @Test
    void aCreateAndAnOpeningAreAnsweredThoughTheStoreFailsRightAfterThem() {
        Head head = sequencer.table().log().head();
        failAfterNextSlot();
        assertThat(sequencer.table().merges().open(MERGE, "key").state()).isEqualTo(MergeInfo.OPEN);
        assertRefused(ErrorCode.BUSY, head::probe);

        sequencer.store.heal();
        sequencer.table().drop();
        sequencer.store.at(0, Kind.CREATED.of(Catalog.nameOf(NAME, 2)), this::failFromNowOn);
        assertThat(sequencer.ledger.create(NAME, Cluster.DEFINITION).id())
                .isEqualTo(follower.table().id());
        assertRefused(ErrorCode.BUSY, sequencer::version);
    }

    @Test
    void theAuditCopiesARecordWhosePublisherCouldNot() {
        sequencer.table().drop();
        String record = Catalog.nameOf(NAME, 2);
        sequencer.store.at(0, Kind.CREATED.of(record), this::failFromNowOn);
        String id = sequencer.ledger.create(NAME, Cluster.DEFINITION).id();
        sequencer.store.heal();
        assertThat(sequencer.store.size(record + "-copy")).isNegative();

        cluster.clock.advance(Duration.ofMinutes(1));
        sequencer.ledger.tidy();
        sequencer.store.delete(List.of(record));

        assertThat(cluster.start("later").table().id()).isEqualTo(id);
    }

    @Test
    void ifItFailsBeforeTheirSlotsAreConfirmedTheirRepeatsAreAnswered() {
        Runnable failAtOnce =
                () -> sequencer.store.at(0, Kind.CREATED.of("log/"), () -> sequencer.store.failAlways(step -> true));
        Merges merges = sequencer.table().merges();
        failAtOnce.run();
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> merges.open(MERGE, "key"));
        sequencer.store.heal();
        String merge = merges.open(MERGE, "key").id();
        assertThat(follower.table().merges().list()).extracting(MergeInfo::id).containsExactly(merge);

        sequencer.table().drop();
        sequencer.store.failAt(Kind.CREATED.of(Catalog.nameOf(NAME, 2)));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.ledger.create(NAME, Cluster.DEFINITION, "create"));
        sequencer.store.heal();
        String created = follower.table().id();
        assertThat(sequencer.ledger.create(NAME, Cluster.DEFINITION, "create").id())
                .isEqualTo(created);
    }

    @Test
    void anInterruptBetweenTwoSendsOfASlotLeavesTheOutcomeUnknown() {
        sequencer.store.failAt(Kind.CREATED.of("log/"));
        cluster.clock.onNextSleepOf(Duration.ofMillis(50), () -> {
            throw LedgerlineException.busy("The work was interrupted.");
        });
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.add("a", 1), CommitOptions.NONE));
    }

    /** The catalog is the last that a sequencer asks. */
    private void failAfterNextSlot() {
        sequencer.store.at(
                0,
                Kind.CREATED.of("log/"),
                () -> sequencer.store.at(0, Kind.ANSWER.of(Catalog.nameOf(NAME, 1)), this::failFromNowOn));
    }

    private void failFromNowOn() {
        sequencer.store.failAlways(step -> true);
    }

    private void recreate() {
        sequencer.table().drop();
        sequencer.ledger.create(NAME, Cluster.DEFINITION);
    }

    /** The follower's next write takes effect, then {@code meanwhile} happens, and the follower takes over. */
    private void loseReplyAfter(Runnable meanwhile) {
        follower.link = delivery -> {
            delivery.arrive();
            meanwhile.run();
            throw new PeerUnreachableException("The reply was lost.");
        };
    }
}
