package dev.ledgerline.core.upkeep.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.core.log.state.TableState;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PackingTurnTest {
    private final AtomicLong nanos = new AtomicLong();
    private final PackingTurn turn = new PackingTurn(nanos::get);

    @Test
    void writersGetTheTableForAsLongAsTheyWaited() {
        assertThat(turn.take("a")).isTrue();
        assertThat(turn.admitsHold(TableState.BLANK)).isFalse();
        pass(5);
        assertThat(turn.take("b")).isFalse();

        turn.end("a");
        pass(4);
        assertThat(turn.take("b")).isFalse();
        assertThat(turn.admitsHold(TableState.BLANK)).isTrue();
        pass(1);
        assertThat(turn.take("b")).isTrue();
    }

    @Test
    void theTurnOfADeadPackerLapses() {
        turn.take("a");
        pass(Lease.DURATION.toSeconds() + 1);

        assertThat(turn.admitsHold(TableState.BLANK)).isTrue();
    }

    @Test
    void aSlowPackerCannotKeepAWriterWaiting() {
        long seconds = 0;
        for (turn.take("a"); !turn.admitsHold(TableState.BLANK) && seconds < 1000; seconds++) {
            pass(1);
            turn.take("a");
        }

        assertThat(seconds).isEqualTo(TurnInfo.LONGEST_WAIT.toSeconds());
    }

    private void pass(long seconds) {
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
    }
}
