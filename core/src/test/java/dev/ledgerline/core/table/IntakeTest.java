package dev.ledgerline.core.table;

import static dev.ledgerline.core.store.StoreStep.Kind.CREATE;
import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Backlog;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.upkeep.checkpoint.Checkpointer;
import dev.ledgerline.core.upkeep.checkpoint.Previews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Writes that come faster than they are drafted. All of it runs on one thread, so no write that waits holds one. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IntakeTest {
    private static final int WINDOW = 128;
    private static final int CROWD = 3 * WINDOW;

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start("sequencer");
    private final List<Integer> prepared = new ArrayList<>();
    private final List<Integer> decided = new ArrayList<>();
    private final List<Pending<Proposal>> crowd = new ArrayList<>();
    private Sequencer sequencer;

    @BeforeEach
    void lead() {
        node.append(1);
        sequencer = node.table().log().sequencer();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void writesArePreparedOnlyAsFastAsTheyAreDraftedAndInOrder() {
        duringADraft(() -> assertThat(prepared).hasSize(WINDOW));
        assertThat(crowd.get(2 * WINDOW - 1).smooth()).isCompletedWithValue(false);
        assertThat(crowd.get(2 * WINDOW).smooth()).isNotDone();

        crowd.forEach(Pending::finish);
        assertThat(decided).isEqualTo(numbers(CROWD)).isEqualTo(prepared);
    }

    @Test
    void anOverdueWriteIsDroppedOnlyIfItHasNotBeenPrepared() {
        duringADraft(() -> cluster.clock.advance(Duration.ofSeconds(11)));

        crowd.subList(0, WINDOW).forEach(Pending::finish);
        crowd.subList(WINDOW, CROWD).forEach(write -> assertRefused(ErrorCode.BUSY, write::finish));
        assertThat(decided).isEqualTo(numbers(WINDOW)).isEqualTo(prepared);
        node.append(1);
    }

    @Test
    void aWriteThatBlocksAThreadDoesNotWaitForThoseThatLackOne() {
        duringADraft(() -> {});

        crowd.get(CROWD - 1).finish();
        assertThat(decided).hasSize(WINDOW + 1).endsWith(CROWD - 1);
    }

    @Test
    void writesWaitForOneFoldTogetherWhileOthersPass() {
        numbers(24).forEach(number -> node.commit(Model.Edit.add("unfolded-" + number, 1)));
        Backlog checkpoints =
                new Checkpointer(node.table().log(), () -> 1 << 20, new Previews(cluster.clock)).backlogFor(0);
        assertThat(checkpoints.holdsBackIn(node.table().log().head().peek())).isTrue();
        node.pauseAt(CREATE.of("runs/"), () -> {
            IntStream.range(1, 10).forEach(number -> crowd.add(sequencer.begin(write(number, checkpoints))));
            sequencer.submit(write(-1, Backlog.NONE));
            assertThat(prepared).containsExactly(-1);
            assertThat(crowd).noneMatch(write -> write.smooth().isDone());
        });
        sequencer.submit(write(0, checkpoints));

        crowd.forEach(Pending::finish);
        assertThat(decided).containsExactly(-1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    private void duringADraft(Runnable whenAllHaveCome) {
        sequencer.submit(draft -> {
            numbers(CROWD).forEach(number -> crowd.add(sequencer.begin(write(number, Backlog.NONE))));
            whenAllHaveCome.run();
            return List.of();
        });
    }

    private Proposal write(int number, Backlog backlog) {
        return new Proposal() {
            @Override
            public Backlog backlog() {
                return backlog;
            }

            @Override
            public void prepare(TableState recent) {
                prepared.add(number);
            }

            @Override
            public List<Entry> decide(TableState draft) {
                decided.add(number);
                return List.of();
            }
        };
    }

    private static List<Integer> numbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
