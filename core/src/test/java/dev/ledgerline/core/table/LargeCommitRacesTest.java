package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A large commit that the table overtakes while it is prepared. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeCommitRacesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start("sequencer");
    private final List<Proposal> decided = new ArrayList<>();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void itIsNeverDecidedUnprepared() {
        node.append(1);
        assertRefused(ErrorCode.BUSY, () -> sequencer().submitLarge(needing(Integer.MAX_VALUE, round -> {})));

        assertThat(decided).isEmpty();
        node.append(1);
    }

    @Test
    void compactionsWaitForItWhileSmallCommitsAndCheckpointsGoOn() throws InterruptedException {
        node.append(27);
        Thread compaction = new Thread(node.ledger::compactDue);
        long before = storedRuns();

        sequencer().submitLarge(needing(2, round -> {
            if (round == 2) {
                runUntilItWaits(compaction);
                node.append(3);
                assertThat(storedRuns()).isEqualTo(before + 1);
            }
        }));
        compaction.join();

        assertThat(storedRuns()).isLessThan(before);
        node.assertCurrent();
    }

    @Test
    void anotherLargeCommitWaitsForIt() throws InterruptedException {
        node.append(1);
        Proposal second = needing(1, round -> {});
        Thread other = new Thread(() -> sequencer().submitLarge(second));
        Proposal first = needing(2, round -> {
            if (round == 2) {
                runUntilItWaits(other);
            }
        });

        sequencer().submitLarge(first);
        other.join();

        assertThat(decided).containsExactly(first, second);
    }

    @Test
    void oneThatIsOutrunAgainAndAgainDoesNoLookUpInTheSerialStep() {
        node.append(1);
        Change change = node.stored(large());
        Deque<Change> rivals = new ArrayDeque<>();
        IntStream.range(0, 20).forEach(i -> rivals.add(node.stored(adding(5_000, "-" + i))));
        List<StoreStep> inDraft = new ArrayList<>();
        AtomicReference<RunRef> awaited = new AtomicReference<>(change.adds().get(0));
        node.store.onEveryStep(step -> {
            RunRef run = awaited.get();
            if (run != null
                    && isCalledFrom("PathSet")
                    && step.name().contains(run.id().toString())) {
                if (isCalledFrom("Draft")) {
                    inDraft.add(step);
                } else if (!rivals.isEmpty()) {
                    Change rival = rivals.remove();
                    awaited.set(null);
                    node.table().commit(rival, CommitOptions.NONE);
                    awaited.set(rival.adds().get(0));
                }
            }
        });

        assertThat(node.table().commit(change, CommitOptions.NONE)).isEqualTo(22);
        assertThat(inDraft).isEmpty();
    }

    @Test
    void aSmallCommitThatOneOfManyRunsOvertakesSearchesThemOutsideTheSerialStep() {
        Cluster.Node remote = cluster.startRemote("");
        remote.append(1);
        Change many = Change.concat(IntStream.range(0, 200)
                .mapToObj(i -> remote.stored(adding(2, "-" + i)))
                .toList());
        byte[] lines = Edit.add("f0-small", 1).jsonLines(true);
        List<Pending<CommitResult>> small = new ArrayList<>();
        List<StoreStep> inDraft = new ArrayList<>();
        remote.pauseAt(StoreStep.Kind.CREATE.of("/log/"), () -> {
            remote.resources.resources().cache().clear();
            remote.store.onEveryStep(step -> {
                if (isCalledFrom("PathSet") && isCalledFrom("Draft")) {
                    inDraft.add(step);
                }
            });
            small.add(remote.table().beginCommit(lines, lines.length, CommitOptions.NONE));
        });

        assertThat(remote.table().commit(many, CommitOptions.NONE)).isEqualTo(2);

        assertThat(small.get(0).finish().version()).isEqualTo(3);
        assertThat(inDraft).isEmpty();
    }

    @Test
    void oneWhoseReadHasExpiredIsToldSo() {
        node.outliveRetention();

        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.send(large(), CommitOptions.NONE.withReadVersion(1L)));
    }

    @Test
    void oneWhoseRunsCleanupHasPassedIsToldSo() {
        node.commit(large());
        Change change = node.stored(large());
        node.outliveRetention();
        cluster.clock.advance(Duration.ofDays(2));
        node.outliveRetention();

        assertThatThrownBy(() -> node.table().commit(change, CommitOptions.NONE))
                .hasMessageContaining("last cleanup");
    }

    @Test
    void oneThatAddsAHeldPathIsToldSoThoughAnOlderTombstoneIsUnasked() {
        cluster.store.repeatDeletesWithin(Duration.ofMinutes(40));
        Cluster.Node remote = cluster.startRemote("");
        for (String path : List.of("older", "f7")) {
            cluster.clock.advance(Duration.ofHours(2));
            remote.commit(Edit.add(path, 1));
            remote.commit(Edit.remove(path));
            cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
            assertThat(remote.table().vacuum().run(false, any -> {}).files()).isOne();
        }

        assertRefused(ErrorCode.CONFLICT, () -> remote.send(large(), CommitOptions.NONE))
                .hasMessageContaining("may land again");
    }

    private static Edit large() {
        return adding(40_000, "");
    }

    private static Edit adding(int files, String suffix) {
        return new Edit(
                IntStream.range(0, files).boxed().collect(Collectors.toMap(i -> "f" + i + suffix, i -> 1L)), Set.of());
    }

    private static boolean isCalledFrom(String type) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("." + type)));
    }

    private static void runUntilItWaits(Thread thread) {
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private Proposal needing(int preparations, IntConsumer duringEach) {
        return new Proposal() {
            private int done;

            @Override
            public void prepare(TableState recent) {
                duringEach.accept(++done);
            }

            @Override
            public boolean isPreparedFor(TableState draft) {
                return done >= preparations;
            }

            @Override
            public List<Entry> decide(TableState draft) {
                decided.add(this);
                return List.of();
            }
        };
    }

    private long storedRuns() {
        return node.table().log().head().peek().files().storedRuns();
    }

    private Sequencer sequencer() {
        return node.table().log().sequencer();
    }
}
