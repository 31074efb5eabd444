package dev.ledgerline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class OverloadTest extends Fakes {
    @Test
    void aCoordinatorThatRefusesWhileItHoldsOurRequestsGetsFewRepeats() throws Exception {
        CountDownLatch held = new CountDownLatch(1);
        CountDownLatch released = new CountDownLatch(1);
        FakeCoordinator fake = coordinator(request -> {
            if (held.getCount() == 0) {
                return FakeCoordinator.problem(ErrorCode.BUSY);
            }
            held.countDown();
            released.await();
            return version(1);
        });
        TableClient table = client(Duration.ofMillis(700), fake).table("t").withId("first");
        CompletableFuture<Long> waiting = CompletableFuture.supplyAsync(() -> table.commit(ONE_FILE));
        held.await();

        assertThat(failureOf(() -> table.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.BUSY);

        // The one that is held, the first attempt, the budget's one repeat, and a last try when the time is up.
        assertThat(fake.received).hasSizeLessThanOrEqualTo(4);
        released.countDown();
        assertThat(waiting.join()).isEqualTo(1);
    }
}
