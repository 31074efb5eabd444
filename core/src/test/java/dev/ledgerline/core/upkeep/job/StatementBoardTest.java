package dev.ledgerline.core.upkeep.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementBoardTest {
    private final StatementBoard board = new StatementBoard();
    private final List<String> events = new ArrayList<>();

    private void post(String id) {
        board.post(new Statement(id, "t", "1", "{}"), new StatementBoard.Writer() {
            @Override
            public void stillWaiting() {}

            @Override
            public void answer(byte[] outcome) {
                events.add(id + " is " + new String(outcome, UTF_8));
            }

            @Override
            public void fail(StatementBoard.Failure failure) {
                events.add(id + " " + failure);
            }
        });
    }

    private void listen(String worker) {
        board.listen(worker, given -> events.add(worker + " gets " + (given == null ? "none" : given.id())));
    }

    private void pass(Duration time) {
        for (long tick = 0; tick < time.dividedBy(StatementBoard.TICK); tick++) {
            board.tick();
        }
    }

    @Test
    void statementsGoOutInOrderAndTheFirstOutcomeCounts() {
        listen("w");
        post("a");
        post("b");
        post("gone");
        post("c");
        board.withdraw("gone");
        assertThat(board.queued()).isEqualTo(2);
        listen("w");
        listen("x");
        listen("x");
        pass(Statement.LONGEST_WAIT);

        assertThat(board.finish("a", "done".getBytes(UTF_8))).isTrue();
        assertThat(board.finish("a", "again".getBytes(UTF_8))).isFalse();
        assertThat(board.renew("gone", "w")).isFalse();
        assertThat(events).containsExactly("w gets a", "w gets b", "x gets c", "x gets none", "a is done");
    }

    @Test
    void aWriterWaitsOnlyWhileAWorkerMayCome() {
        post("early");
        assertThat(events).isEmpty();
        pass(Lease.DURATION);
        post("alone");
        assertThat(events).containsExactly("early NO_WORKER", "alone NO_WORKER");

        events.clear();
        board.notePresence("full");
        post("queued");
        for (int report = 0; report < 100; report++) {
            board.notePresence("full");
            pass(Lease.DURATION);
        }
        assertThat(events).isEmpty();
        assertThat(board.workers()).isOne();
        board.tick();
        assertThat(events).containsExactly("queued NO_WORKER");
        assertThat(board.workers()).isZero();
    }

    @Test
    void aStatementOutlivesTwoWorkersButNotThree() {
        listen("silent");
        post("a");
        pass(Lease.DURATION.dividedBy(2));
        assertThat(board.renew("a", "silent")).isTrue();
        pass(Lease.DURATION.minus(StatementBoard.TICK));
        listen("killed");
        assertThat(events).containsExactly("silent gets a");

        board.tick();
        listen("third");
        board.lose("killed");
        board.lose("third");
        assertThat(events).containsExactly("silent gets a", "killed gets a", "third gets a", "a WORKERS_LOST");
    }

    @Test
    void aBoardThatStopsKeepsNobodyWaiting() {
        listen("w");
        listen("w");
        post("a");
        board.stop();
        post("b");

        assertThat(events).containsExactly("w gets a", "a STOPPING", "w gets none", "b STOPPING");
    }
}
