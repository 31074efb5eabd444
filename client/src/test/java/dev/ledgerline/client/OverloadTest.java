package dev.ledgerline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.client.transport.SteppedTransport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aClientWithNothingInFlightSendsNoProbe() throws Exception {
        FakeCoordinator[] both = {answering(version(0)), answering(version(1))};
        SteppedTransport time = new SteppedTransport(both[0].url() + "," + both[1].url());
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            int home = (int) client.table("t").withId("first").commit(ONE_FILE);

            time.pass(Duration.ofSeconds(30));

            assertThat(both[home].pinged.await(1, TimeUnit.SECONDS)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ledgerline-Overloaded", "Ledgerline-Backlog"})
    void aWriteWhoseCoordinatorExplainsItsWaitIsHedgedOnlyOnceThatHasEnded(String header) throws Exception {
        AtomicInteger copies = new AtomicInteger();
        CountDownLatch held = new CountDownLatch(1);
        FakeCoordinator.Script holdsTheFirst = request -> {
            if (copies.incrementAndGet() > 1) {
                return version(1);
            }
            held.countDown();
            return FakeCoordinator.never();
        };
        List<FakeCoordinator> both = List.of(coordinator(holdsTheFirst), coordinator(holdsTheFirst));
        both.forEach(fake -> fake.health = saying(header, fake.health));
        SteppedTransport time =
                new SteppedTransport(both.get(0).url() + "," + both.get(1).url());
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            CompletableFuture<Long> commit = CompletableFuture.supplyAsync(
                    () -> client.table("t").withId("first").commit(ONE_FILE));
            held.await();
            time.passUntilHeard(Duration.ofMillis(400));
            time.passUntilHeard(Duration.ofMillis(1100));
            time.passUntilHeard(Duration.ofMillis(1100));
            assertThat(copies).hasValue(1);

            both.forEach(fake -> fake.health = FakeCoordinator.ok("{}"));
            time.pass(Duration.ofMillis(1100));

            assertThat(commit.join()).isEqualTo(1);
        }
    }

    @Test
    void aCoordinatorThatSaysItIsOverloadedGetsFewRepeats() throws Exception {
        FakeCoordinator fake = answering(saying("Ledgerline-Overloaded", FakeCoordinator.problem(ErrorCode.BUSY)));
        TableClient table = client(Duration.ofMillis(700), fake).table("t").withId("first");

        assertThat(failureOf(() -> table.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.BUSY);

        assertThat(fake.received).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aRepeatSaysForHowLongItsCallerHasTried() throws Exception {
        String refusal = FakeCoordinator.problem(ErrorCode.BUSY).replaceFirst("\r\n", "\r\nRetry-After: 1\r\n");
        FakeCoordinator fake = answering(refusal, version(1));

        table(fake).commit(ONE_FILE);

        assertThat(fake.received.get(0).headers()).doesNotContainKey("ledgerline-waited-ms");
        assertThat(fake.received.get(1).headers().get("ledgerline-waited-ms"))
                .asInt()
                .isGreaterThanOrEqualTo(1000);
    }

    @Test
    void anAvoidedCoordinatorThatHasABacklogIsTestedWithoutARead() throws Exception {
        FakeCoordinator fake = answering(saying("Ledgerline-Backlog", version(1)));
        fake.health = saying("Ledgerline-Backlog", fake.health);
        SteppedTransport time = new SteppedTransport(fake.url());
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            client.table("t").withId("first").commit(ONE_FILE);

            time.markDown(0);

            assertThat(fake.pinged.await(10, TimeUnit.SECONDS)).isTrue();
            assertThat(fake.received).hasSize(1);
        }
    }

    private static String saying(String header, String reply) {
        return reply.replaceFirst("\r\n", "\r\n" + header + ": true\r\n");
    }
}
