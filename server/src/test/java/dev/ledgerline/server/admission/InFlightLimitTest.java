package dev.ledgerline.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private final InFlightLimit inFlight = new InFlightLimit(100);

    private static final class Request implements Evictable {
        long stalledNanos;
        boolean wasCutOff;

        @Override
        public long stalledNanos() {
            return stalledNanos;
        }

        @Override
        public void cutOff() {
            wasCutOff = true;
        }
    }

    private List<Runnable> flood(String route) {
        List<Runnable> admitted = new ArrayList<>();
        assertThatThrownBy(() -> {
                    for (int i = 0; i <= inFlight.capacity(); i++) {
                        admitted.add(inFlight.enter(route, new Request()));
                    }
                })
                .isInstanceOf(LedgerlineException.class);
        return admitted;
    }

    @Test
    void aFloodLeavesRoomOnOtherRoutesAndGivesAllBack() {
        List<Runnable> commits = flood("commit");
        List<Runnable> plans = flood("plan");

        assertThat(commits).hasSize(75);
        assertThat(plans).hasSize(19);
        inFlight.enter("health", new Request()).run();

        commits.forEach(Runnable::run);
        plans.forEach(Runnable::run);
        assertThat(flood("plan")).hasSize(75);
    }

    @Test
    void aStalledClientMakesWayOnce() {
        Request stalled = new Request();
        Runnable leave = inFlight.enter("commit", stalled);
        flood("commit");
        stalled.stalledNanos = 2 * SlowClientPolicy.GRACE.toNanos();

        assertThat(flood("commit")).hasSize(1);
        assertThat(stalled.wasCutOff).isTrue();
        leave.run();
        assertThat(flood("commit")).isEmpty();
    }
}
