package dev.ledgerline.client;

import static dev.ledgerline.client.FakeCoordinator.never;
import static dev.ledgerline.client.FakeCoordinator.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.FakeCoordinator.Received;
import dev.ledgerline.client.FakeCoordinator.Script;
import dev.ledgerline.client.transport.SteppedTransport;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends Fakes {
    @Test
    void requestsSpreadOverAllCoordinators() throws IOException {
        FakeCoordinator[] all = {answering(version(1)), answering(version(1)), answering(version(1))};
        TableClient table = table(all);

        IntStream.range(0, 200).forEach(i -> table.commit(ONE_FILE));

        assertThat(all).allMatch(fake -> !fake.received.isEmpty());
    }

    @Test
    void aDeadCoordinatorIsPassedOverWithoutAnyWaitingTime() throws IOException {
        FakeCoordinator dead = answering(version(0));
        dead.close();
        TableClient table = client(Duration.ZERO, dead, answering(version(1))).table("t");

        assertThat(IntStream.range(0, 20).mapToLong(i -> table.commit(ONE_FILE)))
                .containsOnly(1L);
    }

    /** The clock stands still between the steps, so each bound is exact. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6, 20})
    void aQuietWriterLeavesAFrozenCoordinatorWithinAQuarterOfASecondAndForGood(int quietSeconds) throws Exception {
        FakeCoordinator[] both = {answering(version(0)), answering(version(1))};
        SteppedTransport time = new SteppedTransport(both[0].url() + "," + both[1].url());
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            TableClient table = client.table("t").withId("first");
            int home = (int) table.commit(ONE_FILE);
            both[home].frozen = true;
            time.pass(Duration.ofSeconds(quietSeconds));

            CompletableFuture<Long> next = CompletableFuture.supplyAsync(() -> table.commit(ONE_FILE));
            while (both[home].received.size() < 2) {
                Thread.sleep(1);
            }
            time.pass(Duration.ofMillis(125));
            both[home].pings.acquire();
            time.pass(Duration.ofMillis(125));

            assertThat(next.get(10, TimeUnit.SECONDS)).isEqualTo(1 - home);
            FakeCoordinator.Received held = both[home].received.get(1);
            assertThat(both[1 - home].received).singleElement().satisfies(copy -> {
                assertThat(copy.key()).isNotNull().isEqualTo(held.key());
                assertThat(copy.body()).isEqualTo(held.body());
            });
            for (int commit = 0; commit < 20; commit++) {
                time.pass(Duration.ofSeconds(6));
                assertThat(table.commit(ONE_FILE)).isEqualTo(1 - home);
                Thread.sleep(20);
            }
            assertThat(both[home].received)
                    .filteredOn(request -> request.method().equals("POST"))
                    .hasSize(2);
        }
    }

    /** The clock stops short of the 10 s for which a coordinator with no alternative is waited for. */
    @Test
    void aCallerAtAFrozenCoordinatorFindsOneThatHasComeBackUnnoticed() throws Exception {
        FakeCoordinator frozen = answering(version(0));
        frozen.frozen = true;
        FakeCoordinator back =
                coordinator(request -> request.method().equals("GET") ? problem(ErrorCode.BUSY) : version(1));
        SteppedTransport time = new SteppedTransport(frozen.url() + "," + back.url());
        time.markDown(1);
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            FutureTask<Long> checkpoint =
                    new FutureTask<>(() -> client.table("t").withId("first").checkpoint(true));
            new Thread(checkpoint).start();
            while (frozen.received.isEmpty() || back.received.isEmpty()) {
                Thread.sleep(1);
            }
            for (int step = 0; step < 18 && !checkpoint.isDone(); step++) {
                time.pass(Duration.ofMillis(500));
                Thread.sleep(20L * step * step);
            }

            assertThat(checkpoint.get(10, TimeUnit.SECONDS)).isEqualTo(1);
        }
    }

    @Test
    void aCorruptTableDoesNotKeepACoordinatorAvoided() throws Exception {
        FakeCoordinator back =
                coordinator(request -> request.method().equals("GET") ? problem(ErrorCode.CORRUPT) : version(2));
        SteppedTransport time = new SteppedTransport(answering(version(1)).url() + "," + back.url());
        time.markDown(1);
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            TableClient sound = client.table("sound").withId("first");
            TableClient unused = client.table("corrupt");

            assertThat(LongStream.generate(() -> sound.commit(ONE_FILE)).anyMatch(version -> version == 2))
                    .isTrue();
        }
    }

    @Test
    void aCoordinatorThatSaysItIsBusySequencingIsLeftAlone() throws IOException {
        FakeCoordinator sequencer =
                answering(version(1).replaceFirst("\r\n", "\r\nLedgerline-Sequencing: 500/500\r\n"));
        TableClient table = table(sequencer, answering(version(1)), answering(version(1)));
        while (sequencer.received.isEmpty()) {
            table.commit(ONE_FILE);
        }

        IntStream.range(0, 50).forEach(i -> table.commit(ONE_FILE));

        assertThat(sequencer.received).hasSize(1);
    }

    @Test
    void aReplyThatHasArrivedOutlivesItsCoordinatorAndOneThatHasNotFails() throws Exception {
        String lines =
                "{\"add\":{\"path\":\"a\",\"size\":1}}\n".repeat(1000) + "{\"end\":{\"version\":1,\"files\":1000}}\n";
        String whole = FakeCoordinator.plan(1, lines);
        for (String sent : List.of(whole, whole.substring(0, whole.length() - 100))) {
            FakeCoordinator[] both = {answering(sent), answering(sent)};
            SteppedTransport time = new SteppedTransport(both[0].url() + "," + both[1].url());
            try (LedgerlineClient client = new LedgerlineClient(time.transport);
                    InputStream plan = client.table("t")
                            .withId("first")
                            .planBytes(PlanRequest.where(null), PlanFormat.JSON_LINES)) {
                int home = both[0].received.isEmpty() ? 1 : 0;
                both[home].frozen = true;
                leaveAProbeUnanswered(both[home], time);
                while (!time.isDown(home)) {
                    Thread.sleep(1);
                }

                if (sent.equals(whole)) {
                    leaveAProbeUnanswered(both[home], time);
                    both[home].pings.acquire();
                    assertThat(plan.readAllBytes()).hasSize(lines.length());
                } else {
                    FutureTask<byte[]> rest = new FutureTask<>(plan::readAllBytes);
                    new Thread(rest).start();
                    while (!time.hasWaitingCaller(home)) {
                        Thread.sleep(1);
                    }
                    leaveAProbeUnanswered(both[home], time);
                    assertThatThrownBy(() -> rest.get(10, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
                }
            }
        }
    }

    @Test
    void evenLongWorkLeavesAFrozenCoordinator() throws IOException {
        FakeCoordinator frozen = answering(version(0));
        frozen.frozen = true;
        TableClient table = table(frozen, answering(version(1)));

        while (frozen.received.isEmpty()) {
            assertThat(table.checkpoint(true)).isEqualTo(1);
        }
    }

    @Test
    void andOneThatHasLostItsStore() throws IOException {
        FakeCoordinator cutOff = coordinator(request -> never());
        cutOff.health =
                FakeCoordinator.problem(ErrorCode.BUSY).replaceFirst("\r\n", "\r\nLedgerline-Store: unreachable\r\n");
        FakeCoordinator sound = answering(version(1));

        while (cutOff.received.isEmpty()) {
            assertThat(table(cutOff, sound).checkpoint(true)).isEqualTo(1);
        }
    }

    @Test
    void aCommitStuckAtAHealthyLookingCoordinatorIsServedByAnotherUnderTheSameKey() throws IOException {
        FakeCoordinator stuck = coordinator(request -> never());
        FakeCoordinator sound = answering(version(1));
        TableClient table = table(stuck, sound);

        while (stuck.received.isEmpty()) {
            assertThat(table.commit(ONE_FILE)).isEqualTo(1);
        }
        IntStream.range(0, 50).forEach(i -> table.commit(ONE_FILE));

        assertThat(sound.received)
                .extracting(Received::key)
                .contains(stuck.received.get(0).key());
        assertThat(stuck.received)
                .filteredOn(request -> request.method().equals("POST"))
                .hasSize(1);
    }

    @Test
    void anIdleClientDoesNotKeepTestingACoordinatorThatItAvoids() throws Exception {
        AtomicInteger attempts = new AtomicInteger();
        AtomicBoolean holdsNextCommit = new AtomicBoolean();
        Semaphore tests = new Semaphore(0);
        Script overloaded = request -> {
            if (request.method().equals("POST")) {
                return holdsNextCommit.getAndSet(false) ? never() : version(1);
            }
            tests.release();
            return never();
        };
        try (LedgerlineClient client = LedgerlineClient.builder(coordinator(overloaded)
                                .url() + "," + coordinator(overloaded).url())
                .token(null)
                .onSetback(setback -> attempts.incrementAndGet())
                .connect()) {
            // One round does it, unless the machine is so slow that the test is given up before it arrives.
            do {
                attempts.incrementAndGet();
                holdsNextCommit.set(true);
                client.table("t").withId("first").commit(ONE_FILE);
            } while (!tests.tryAcquire(10, TimeUnit.SECONDS));

            // Long enough for two more tests, if each failed one led to another.
            assertThat(tests.tryAcquire(attempts.get(), 5, TimeUnit.SECONDS))
                    .as("more tests than attempts")
                    .isFalse();
        }
    }

    @Test
    void longWorkAtALiveCoordinatorIsNeitherAbandonedNorRepeated() throws Exception {
        CountDownLatch begun = new CountDownLatch(1);
        CountDownLatch done = new CountDownLatch(1);
        Script slow = request -> {
            begun.countDown();
            done.await();
            return version(5);
        };
        FakeCoordinator first = coordinator(slow);
        FakeCoordinator second = coordinator(slow);
        SteppedTransport time = new SteppedTransport(first.url() + "," + second.url());
        try (LedgerlineClient client = new LedgerlineClient(time.transport)) {
            FutureTask<Long> checkpoint =
                    new FutureTask<>(() -> client.table("t").withId("first").checkpoint(true));
            new Thread(checkpoint).start();
            begun.await();
            for (int seconds = 0; seconds < 3; seconds++) {
                time.passUntilHeard(Duration.ofSeconds(1));
            }
            // A limit in real time, such as one left on the socket, must not end it either.
            Thread.sleep(3000);
            done.countDown();

            assertThat(checkpoint.get()).isEqualTo(5);
        }
        assertThat(first.received.size() + second.received.size()).isEqualTo(1);
    }

    @Test
    void aCoordinatorThatRecoversIsUsedAgain() throws IOException {
        AtomicBoolean broken = new AtomicBoolean(true);
        FakeCoordinator flaky = coordinator(request -> broken.get() ? null : version(2));
        TableClient table = table(flaky, answering(version(1)));
        while (flaky.received.isEmpty()) {
            table.commit(ONE_FILE);
        }

        broken.set(false);

        assertThat(LongStream.generate(() -> table.commit(ONE_FILE)).anyMatch(version -> version == 2))
                .isTrue();
    }

    @Test
    void aConnectionThatWasClosedWhileIdleCostsTheCallerNothing() throws IOException {
        FakeCoordinator fake = answering(version(1), version(2));
        TableClient table = client(Duration.ofSeconds(30), fake).table("t");
        table.commit(ONE_FILE);

        fake.dropConnections();

        assertThat(table.commit(ONE_FILE)).isEqualTo(2);
    }

    @Test
    void anInterruptEndsAWaitingCall() throws IOException {
        Thread caller = Thread.currentThread();
        TableClient table = table(coordinator(request -> {
            caller.interrupt();
            return never();
        }));

        assertThat(failureOf(() -> table.commit(ONE_FILE)).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(Thread.interrupted()).isTrue();
    }

    /** Takes 1.5 s of the client's time. */
    private static void leaveAProbeUnanswered(FakeCoordinator frozen, SteppedTransport time)
            throws InterruptedException {
        time.pass(Duration.ofMillis(400));
        frozen.pings.acquire();
        time.pass(Duration.ofMillis(1100));
    }
}
