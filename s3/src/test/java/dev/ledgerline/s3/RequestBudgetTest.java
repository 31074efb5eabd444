package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.ManualClock;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A caller that would send a thousand requests a second. */
class RequestBudgetTest {
    private final ManualClock clock = new ManualClock(1);
    private final RequestBudget budget = new RequestBudget(clock);
    private int accepted;
    private int refused;
    private long paidUpMillis;

    @Test
    void readsSettleNearWhatTheStoreAllowsAndRecoverOnceItAllowsMore() {
        send(budget::forRead, 20, () -> admits(200));
        assertThat(accepted).isGreaterThan(20 * 180);
        assertThat(refused).isLessThan(accepted / 8);

        send(budget::forRead, 8, () -> true);
        send(budget::forRead, 1, () -> true);
        assertThat(accepted).isEqualTo(1000);
    }

    @Test
    void strayRefusalsSlowNobody() {
        send(budget::forRead, 10, () -> (accepted + refused) % 100 != 0);

        assertThat(accepted + refused).isEqualTo(10_000);
    }

    @Test
    void noWriteWaitsForReads() {
        send(budget::forRead, 5, () -> admits(50));

        send(() -> budget.forWrite(() -> 0), 1, () -> true);
        assertThat(accepted).isEqualTo(1000);
    }

    @Test
    void aRefusedWriteIsRepeatedAtThePaceAndFallsNoFurtherBehind() {
        send(() -> budget.forWrite(() -> 0), 5, () -> admits(50));
        assertThat(accepted + refused).isLessThan(1000);
        refused = 0;
        long startMillis = clock.nowMillis();

        new Attempts("write", "s3://bucket/slot", 0, clock)
                .within(budget.forWrite(() -> 0))
                .run(settings -> refuse(12));

        assertThat(clock.nowMillis() - startMillis).isBetween(100L, 1000L);
    }

    @Test
    void aLimitMakesTheSchedulerThrifty() {
        IoScheduler scheduler = new IoScheduler(clock);
        send(budget::forRead, 1, () -> admits(50));

        scheduler.once("table", 0, () -> read().run(settings -> true));

        assertThat(scheduler.isScarce()).isTrue();
    }

    @Test
    void anObjectThatIsAlwaysRefusedSlowsNoOther() {
        read().run(settings -> refuse(4));

        send(budget::forRead, 1, () -> true);
        assertThat(accepted).isEqualTo(1000);
    }

    private Attempts read() {
        return new Attempts("read", "s3://bucket/key", 0, clock).within(budget.forRead());
    }

    private boolean refuse(int times) {
        if (refused++ < times) {
            throw S3Exception.builder().statusCode(503).build();
        }
        return true;
    }

    private void send(Supplier<RequestBudget.Account> requests, int seconds, BooleanSupplier store) {
        accepted = 0;
        refused = 0;
        for (long endMillis = clock.nowMillis() + 1000L * seconds; clock.nowMillis() < endMillis; ) {
            RequestBudget.Account account = requests.get();
            account.await(Duration.ofSeconds(1));
            boolean isAccepted = store.getAsBoolean();
            accepted += isAccepted ? 1 : 0;
            refused += isAccepted ? 0 : 1;
            account.answered(!isAccepted);
            clock.advance(Duration.ofMillis(1));
        }
    }

    private boolean admits(int perSecond) {
        paidUpMillis = Math.max(paidUpMillis, clock.nowMillis() - 500);
        boolean isAdmitted = paidUpMillis <= clock.nowMillis();
        paidUpMillis += isAdmitted ? 1000 / perSecond : 0;
        return isAdmitted;
    }
}
