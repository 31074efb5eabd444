package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commits that a follower passes on many to a call. The test carries each call by hand. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchesTest {
    private static final int CALLS = 16;

    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100));
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");
    private final List<Call> calls = new ArrayList<>();
    private int files;

    private final class Call {
        final byte[] message;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();

        Call(byte[] message) {
            this.message = message;
        }

        byte[] arrive() {
            return sequencer.ledger.receive(TableFixture.NAME, message).finish();
        }

        void answer() {
            reply.complete(arrive());
        }

        void lose() {
            reply.completeExceptionally(new PeerUnreachableException("it was lost"));
        }

        Pending<byte[]> pending() {
            return new Pending<>(reply.handle((bytes, failure) -> failure == null), () -> {
                assertThat(reply).isDone();
                if (reply.isCompletedExceptionally()) {
                    throw new PeerUnreachableException("it was lost");
                }
                return reply.join();
            });
        }
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aBacklogWaitsAtTheFollowerAndGoesManyToACallInOrder() {
        occupyAllCalls();
        List<Pending<CommitResult>> backlog = begin(70);
        assertThat(calls).hasSize(CALLS);

        for (int i = 0; i < calls.size(); i++) {
            calls.get(i).answer();
        }

        assertThat(calls).hasSize(CALLS + 2);
        assertThat(backlog).allMatch(commit -> commit.smooth().getNow(false));
        assertThat(versionsOf(backlog))
                .isEqualTo(
                        LongStream.range(0, 70).map(i -> 3 + CALLS + i).boxed().toList());
    }

    @Test
    void aRefusalInABatchIsItsOwnCommitsAlone() {
        occupyAllCalls();
        Pending<CommitResult> before = begin();
        Pending<CommitResult> refused = begin(Edit.remove("absent"));
        Pending<CommitResult> after = begin();

        releaseBatch().answer();

        assertThat(List.of(before, after)).allMatch(commit -> commit.smooth().getNow(false));
        assertThat(versionsOf(List.of(before, after))).containsExactly(4L, 5L);
        assertRefused(ErrorCode.CONFLICT, refused::finish).hasMessageContaining("absent");
    }

    @Test
    void aBatchThatArrivesTwiceLandsOnce() {
        occupyAllCalls();
        List<Pending<CommitResult>> batch = begin(3);
        Call call = releaseBatch();

        call.arrive();
        call.answer();

        assertThat(versionsOf(batch)).containsExactly(4L, 5L, 6L);
        assertThat(sequencer.version()).isEqualTo(6);
    }

    @Test
    void aBatchThatIsCutShortLandsNothing() {
        occupyAllCalls();
        begin(3);
        byte[] whole = releaseBatch().message;

        assertThatThrownBy(() -> new Call(Arrays.copyOf(whole, whole.length * 2 / 3)).arrive())
                .isInstanceOf(CorruptException.class);

        assertThat(sequencer.version()).isEqualTo(3);
    }

    @Test
    void aBatchWhoseReplyIsLostLandsOnceAndThoseBehindItGoToTheSuccessor() {
        occupyAllCalls();
        List<Pending<CommitResult>> batch = begin(3);
        Call call = releaseBatch();
        Pending<CommitResult> unsent = begin();
        call.arrive();

        call.lose();
        TableFixture.takeOver(follower.table());

        assertThat(calls).last().isSameAs(call);
        assertThat(versionsOf(batch)).containsExactly(4L, 5L, 6L);
        assertThat(unsent.finish().version()).isEqualTo(7);
    }

    @Test
    void aBatchForATermThatHasEndedLandsNothingThoughItsReceiverLeadsAgain() {
        occupyAllCalls();
        List<Pending<CommitResult>> batch = begin(3);
        Call call = releaseBatch();
        TableFixture.takeOver(follower.table());
        TableFixture.takeOver(sequencer.table());

        call.answer();
        assertThat(follower.version()).isEqualTo(3);

        follower.line = null;
        assertThat(versionsOf(batch)).containsExactly(4L, 5L, 6L);
    }

    @Test
    void aCommitThatIsRefusedForItsWaitIsNeverSent() {
        occupyAllCalls();
        Pending<CommitResult> overdue = begin(Edit.add("overdue", 1));
        cluster.clock.advance(Duration.ofSeconds(11));
        begin(2);

        assertRefused(ErrorCode.BUSY, overdue::finish).hasMessageContaining("Nothing was written");
        releaseBatch().answer();

        assertThat(sequencer.files(At.newest())).hasSize(5).doesNotContainKey("overdue");
    }

    @Test
    void aSequencerThatDoesNotAnnounceBatchesGetsEachCommitAlone() {
        follower.link = delivery -> {
            Map<?, ?> reply = Envelope.MESSAGE.open("the reply", delivery.arrive(), Map.class);
            assertThat(reply.remove("takesBatches")).isEqualTo(true);
            return Envelope.MESSAGE.seal(reply);
        };
        occupyAllCalls();

        begin(5);

        assertThat(calls).hasSize(CALLS + 5);
    }

    @Test
    void noCommitIsPreparedWhileTheSerialStepHasEnoughBeforeIt() {
        sequencer.append(1);
        byte[] lines = Edit.add("one too many", 1).jsonLines(true);
        List<Pending<CommitResult>> late = new ArrayList<>();
        sequencer.pauseAt(StoreStep.Kind.CREATE.of("/log/"), () -> {
            IntStream.range(0, 600)
                    .forEach(i -> sequencer.table().log().sequencer().begin(draft -> List.of()));
            late.add(Pending.begin(() -> sequencer.table().beginCommit(lines, lines.length, CommitOptions.NONE)));
        });

        sequencer.append(1);

        assertRefused(ErrorCode.BUSY, late.get(0)::finish).hasMessageContaining("Nothing was written");
        sequencer.assertCurrent();
    }

    /** Leaves the table at version 2. */
    private void occupyAllCalls() {
        sequencer.append(1);
        follower.assertCurrent();
        begin().finish();
        follower.line = message -> {
            Call call = new Call(message);
            calls.add(call);
            return call.pending();
        };
        begin(CALLS);
    }

    /** Leaves the table at version 3. */
    private Call releaseBatch() {
        calls.get(0).answer();
        assertThat(calls).hasSize(CALLS + 1);
        return calls.get(CALLS);
    }

    private List<Pending<CommitResult>> begin(int commits) {
        return IntStream.range(0, commits).mapToObj(i -> begin()).toList();
    }

    private Pending<CommitResult> begin() {
        return begin(Edit.add("batched-" + files++, 1));
    }

    private Pending<CommitResult> begin(Edit edit) {
        byte[] lines = edit.jsonLines(true);
        return follower.table().beginCommit(lines, lines.length, CommitOptions.NONE);
    }

    private static List<Long> versionsOf(List<Pending<CommitResult>> commits) {
        return commits.stream().map(commit -> commit.finish().version()).toList();
    }
}
