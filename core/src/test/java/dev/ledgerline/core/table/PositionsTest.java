package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.PositionException;
import dev.ledgerline.api.PositionException.Reason;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionsTest {
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");

    private final Cluster cluster =
            new Cluster(TableFixture.FILES_OPTIONAL.withCheckpointInterval(1000).withRetention(Duration.ofDays(100)));
    private Node sequencer;
    private Node follower;

    @BeforeEach
    void lead() {
        sequencer = cluster.start("sequencer");
        follower = cluster.start("follower");
        sequencer.append(2);
        follower.assertCurrent();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "restore", "alter", "open"})
    void aCopyThatOutlivesItsKeyIsNotAppliedByAnyProcess(String kind) {
        Position seen = position(follower);
        write(kind, after(seen, follower));
        sequencer.send(Edit.add("between", 1), CommitOptions.NONE);
        sequencer.table().merges().list().forEach(merge -> sequencer
                .table()
                .merges()
                .abandon(merge.id()));
        forgetKeys();
        long version = sequencer.version();

        // The follower has not seen the keys being forgotten, and the last process has only the root.
        assertRefusedAs(Reason.STALE, () -> write(kind, after(seen, follower)));
        assertRefusedAs(Reason.STALE, () -> write(kind, after(seen, sequencer)));
        sequencer.table().checkpoint(false);
        assertRefusedAs(Reason.STALE, () -> write(kind, after(seen, cluster.start())));

        assertThat(sequencer.version()).isEqualTo(version);
        assertThat(sequencer.table().merges().list()).isEmpty();
    }

    @Test
    void norIsOneThatIsHeldUpOnItsWayToTheSequencer() {
        Position seen = position(follower);
        follower.link = delivery -> {
            follower.link = Cluster.Delivery::arrive;
            add(after(seen, sequencer), KEYED);
            sequencer.send(Edit.remove("a"), CommitOptions.NONE);
            forgetKeys();
            return delivery.arrive();
        };

        assertRefusedAs(Reason.STALE, () -> add(after(seen, follower), KEYED));
        assertThat(sequencer.files(At.newest())).doesNotContainKey("a");
    }

    @Test
    void norIsOneWhoseRefusalWasForgotten() {
        Position seen = position(follower);
        assertRefused(ErrorCode.CONFLICT, () -> add(after(seen, follower), KEYED.withVersion(4)));
        forgetKeys();
        sequencer.append(1);

        assertRefusedAs(Reason.STALE, () -> add(after(seen, follower), KEYED.withVersion(4)));
    }

    @Test
    void aCoordinatorWhoseOwnCopyMayHaveLandedInvitesNoRenewal() {
        Position seen = position(follower);
        follower.link = delivery -> {
            delivery.arrive();
            forgetKeys();
            throw new PeerUnreachableException("the reply is lost", null);
        };

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> add(after(seen, follower), KEYED))
                .isNotInstanceOf(PositionException.class);
    }

    @Test
    void theLastWriterOfAQuietTableMayComeBackAfterAnyTime() {
        Table first = after(position(follower), follower);
        add(first, KEYED);
        forgetKeys();

        assertThat(add(after(first.position(), follower), KEYED.withIdempotencyKey("next")))
                .isEqualTo(4);
    }

    @Test
    void aWriteWithoutAKeyAndAReadMayHaveAnyAge() {
        Position seen = position(follower);
        sequencer.append(1);
        forgetKeys();

        assertThat(add(after(seen, follower), CommitOptions.NONE)).isEqualTo(4);
        assertThat(after(seen, follower).describe(At.newest()).version()).isEqualTo(4);
    }

    @Test
    void aRepeatIsAnsweredAcrossTakeovers() {
        Position seen = position(follower);
        long version = add(after(seen, follower), KEYED);
        cluster.start().send(Edit.add("b", 1), CommitOptions.NONE);

        assertThat(add(after(seen, cluster.start()), KEYED)).isEqualTo(version);
    }

    @Test
    void aFollowerThatLagsBehindItsClientAsksTheStoreNothing() {
        add(follower.table(), CommitOptions.NONE);
        Table ahead = sequencer.table();
        add(ahead, CommitOptions.NONE);
        AtomicInteger steps = new AtomicInteger();
        follower.pauseAt(step -> true, steps::incrementAndGet);

        Table lagging = after(ahead.position(), follower);
        add(lagging, KEYED);

        assertThat(steps).hasValue(0);
        assertThat(lagging.position()).isEqualTo(position(sequencer));
    }

    @ParameterizedTest
    @CsvSource({"0,false", "5,false", "0,true", "5,true"})
    void aLostTailFailsTheRequestsOfWhoeverSawItAndNoOthers(int commitsInItsPlace, boolean forwarded) {
        Table witness = sequencer.table();
        add(witness, CommitOptions.NONE);
        Position lost = witness.position();
        try (Cluster later = cluster.fork()) {
            later.store.objects().delete(List.of(later.logFolder() + cluster.slotName(lost.slot())));
            later.loseMilestones();
            Node leader = later.start("sequencer");
            Node node = forwarded ? later.start("follower") : leader;
            if (forwarded || commitsInItsPlace > 0) {
                TableFixture.takeOver(leader.table());
            }
            leader.append(commitsInItsPlace);
            List<String> slots = later.objects("log/");

            assertRefusedAs(Reason.UNKNOWN, () -> after(lost, node).describe(At.newest()));
            assertRefusedAs(Reason.UNKNOWN, () -> after(lost, node).describe(At.version(3)));
            assertRefusedAs(Reason.UNKNOWN, () -> add(after(lost, node), KEYED));

            assertThat(later.objects("log/")).isEqualTo(slots);
            node.append(1);
            node.assertCurrent();
        }
    }

    @Test
    void aPositionOfADroppedTableServesReadsOfTheNextButDatesNoWrite() {
        Position seen = position(follower);
        sequencer.table().drop();
        sequencer.ledger.create(TableFixture.NAME, Cluster.DEFINITION);

        assertRefusedAs(Reason.STALE, () -> add(after(seen, follower), KEYED));
        Table reader = after(seen, follower);
        assertThat(reader.describe(At.newest()).version()).isZero();
        assertThat(add(after(reader.position(), follower), KEYED)).isOne();
    }

    private void forgetKeys() {
        sequencer.table().checkpoint(false);
        cluster.clock.advance(Cluster.DEFINITION.keyRetention().multipliedBy(2));
        sequencer.ledger.compactDue(Compactor.Size.SMALL);
        assertThat(States.newestOf(sequencer.table()).layout().keys()).isEmpty();
    }

    private static void write(String kind, Table table) {
        switch (kind) {
            case "commit" -> add(table, KEYED);
            case "restore" -> table.restore(1, KEYED);
            case "alter" -> table.alter(new TableChange(List.of(), Duration.ofDays(200)), KEYED);
            default -> table.merges().open(MergeRequest.of(null, 1), "key");
        }
    }

    private static long add(Table table, CommitOptions options) {
        byte[] lines = Edit.add("a", 1).jsonLines(true);
        return table.commitLines(lines, lines.length, options).version();
    }

    private static Table after(Position seen, Node node) {
        return node.table().forRequestAfter(seen);
    }

    private static Position position(Node node) {
        Table table = node.table();
        table.describe(At.newest());
        return table.position();
    }

    private static void assertRefusedAs(Reason reason, ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(PositionException.class, refusal -> assertThat(refusal.reason())
                        .isEqualTo(reason));
    }
}
