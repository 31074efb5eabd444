package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.hc.client5.http.impl.ConnectionShutdownException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.services.s3.model.S3Exception;

class AttemptsTest {
    private final ManualClock clock = new ManualClock(1);
    private final List<Long> timeoutsMillis = new ArrayList<>();
    private final Attempts attempts = new Attempts("read", "s3://bucket/key", 0, clock);

    /** What the SDK's HTTP client throws when it is aborted while it waits for a pooled connection, or connects. */
    static Stream<RuntimeException> untranslated() {
        return Stream.of(
                new CancellationException(),
                new ConnectionShutdownException(),
                new NullPointerException("Connection"),
                new IllegalStateException("Endpoint is not connected"));
    }

    @Test
    void aFileThatSharesTheLinkGetsTheTimeForItsShareOnceTheStoreHasAnswered() {
        assertThatThrownBy(() -> beside(31, () -> file().transferFile(this::timeOut, question -> 0)))
                .isInstanceOf(StoreException.class);

        assertThat(timeoutsMillis).containsExactly(750L + 2_000, 2 * (750L + 64_000), 4 * (750L + 64_000));
    }

    @Test
    void aSilentStoreIsNotWaitedForAsIfFilesWereSharingTheLink() {
        assertThatThrownBy(() -> beside(31, () -> file().transferFile(this::timeOut, this::timeOut)))
                .isInstanceOf(StoreException.class);

        assertThat(timeoutsMillis).containsExactly(750L + 2_000, 1_500L, 3_000L);
    }

    @Test
    void failedTransfersAreRepeatedTwoAtATime() throws InterruptedException {
        AtomicInteger repeating = new AtomicInteger();
        Semaphore link = new Semaphore(0);
        List<Thread> transfers = Stream.generate(() -> new Thread(() -> {
                    Attempts large = new Attempts("create", "s3://bucket/file", 1L << 30, clock);
                    large.transferFile(
                            settings -> {
                                if (!large.isRetry()) {
                                    throw new CancellationException();
                                }
                                repeating.incrementAndGet();
                                link.acquireUninterruptibly();
                                return true;
                            },
                            question -> 0);
                }))
                .limit(6)
                .toList();

        transfers.forEach(Thread::start);
        while (transfers.stream()
                                .filter(thread -> thread.getState() == Thread.State.TIMED_WAITING)
                                .count()
                        + link.getQueueLength()
                < transfers.size()) {
            Thread.sleep(1);
        }
        int atOnce = repeating.get();
        link.release(transfers.size());
        for (Thread transfer : transfers) {
            transfer.join();
        }

        assertThat(atOnce).isLessThanOrEqualTo(2);
        assertThat(repeating).hasValue(transfers.size());
    }

    private Attempts file() {
        return new Attempts("read", "s3://bucket/file", 500_000, clock);
    }

    private long beside(int transfers, LongSupplier work) {
        return transfers == 0
                ? work.getAsLong()
                : file().transferFile(settings -> beside(transfers - 1, work), question -> 0);
    }

    private long timeOut(AwsRequestOverrideConfiguration settings) {
        return fail(settings, Duration.ZERO, new CancellationException()).length();
    }

    @ParameterizedTest
    @MethodSource("untranslated")
    void whateverIsThrownAtTheDeadlineIsATimeout(RuntimeException failure) {
        assertThatThrownBy(() -> attempts.run(settings -> fail(settings, Duration.ZERO, failure)))
                .isInstanceOf(StoreException.class)
                .cause()
                .isSameAs(failure);
        assertThat(timeoutsMillis).containsExactly(750L, 1500L, 3000L);
    }

    @ParameterizedTest
    @MethodSource("untranslated")
    void theNextAttemptKnowsThatItIsARetry(RuntimeException failure) {
        String answer = attempts.run(settings -> attempts.isRetry() ? "read" : fail(settings, Duration.ZERO, failure));

        assertThat(answer).isEqualTo("read");
        assertThat(timeoutsMillis).hasSize(1);
    }

    @Test
    void aCancellationIsATimeoutWhateverTheClockSays() {
        RuntimeException cancelled = new CancellationException();

        assertThatThrownBy(() -> attempts.run(settings -> fail(settings, Duration.ofMillis(1), cancelled)))
                .isInstanceOf(StoreException.class);
        assertThat(timeoutsMillis).containsExactly(750L, 1500L, 3000L);
    }

    @Test
    void aBugBeforeTheDeadlineIsNotHidden() {
        RuntimeException bug = new NullPointerException();

        assertThatThrownBy(() -> attempts.run(settings -> fail(settings, Duration.ofMillis(1), bug)))
                .isSameAs(bug);
        assertThat(timeoutsMillis).hasSize(1);
    }

    @Test
    void ledgerlinesOwnFailureIsPassedOnHoweverLate() {
        RuntimeException own = CorruptException.missing("key");

        assertThatThrownBy(() -> attempts.run(settings -> fail(settings, Duration.ZERO, own)))
                .isSameAs(own);
        assertThat(timeoutsMillis).hasSize(1);
    }

    static Stream<RuntimeException> conclusive() {
        return Stream.of(S3Exception.builder().statusCode(403).build(), AbortedException.create("Interrupted"));
    }

    @ParameterizedTest
    @MethodSource("conclusive")
    void aLateRefusalOrInterruptIsNotRetried(RuntimeException failure) {
        assertThatThrownBy(() -> attempts.run(settings -> fail(settings, Duration.ZERO, failure)))
                .isInstanceOf(StoreException.class)
                .cause()
                .isSameAs(failure);
        assertThat(timeoutsMillis).hasSize(1);
    }

    @Test
    void aMinuteOfThrottlingFailsNoCallAndIsNotMadeWorse() {
        long endMillis = clock.nowMillis() + 60_000;

        String answer = attempts.run(settings -> clock.nowMillis() < endMillis ? slowDown() : "read");

        assertThat(answer).isEqualTo("read");
        assertThat(timeoutsMillis).hasSizeLessThan(60);
    }

    @Test
    void throttlingEndsACallOfTheLogAtItsDeadline() {
        long startMillis = clock.nowMillis();
        Attempts ofLog = IoClass.LOG.call(() -> new Attempts("create", "s3://bucket/slot", 0, clock));

        assertThatThrownBy(() -> ofLog.run(settings -> slowDown())).isInstanceOf(StoreException.class);

        assertThat(clock.nowMillis() - startMillis).isBetween(3000L, 6000L);
    }

    private String slowDown() {
        timeoutsMillis.add(0L);
        throw S3Exception.builder().statusCode(503).build();
    }

    private String fail(AwsRequestOverrideConfiguration settings, Duration beforeDeadline, RuntimeException failure) {
        Duration timeout = settings.apiCallAttemptTimeout().orElseThrow();
        timeoutsMillis.add(timeout.toMillis());
        clock.advance(timeout.minus(beforeDeadline));
        throw failure;
    }
}
