package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hc.client5.http.impl.ConnectionShutdownException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.services.s3.model.S3Exception;

class AttemptsTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final List<Long> timeoutsMillis = new ArrayList<>();
    private final Attempts attempts = new Attempts("read", "s3://bucket/key", 0, nowNanos::get);

    /** What the SDK's HTTP client throws when it is aborted while it waits for a pooled connection, or connects. */
    static Stream<RuntimeException> untranslated() {
        return Stream.of(
                new CancellationException(),
                new ConnectionShutdownException(),
                new NullPointerException("Connection"),
                new IllegalStateException("Endpoint is not connected"));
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

    private String fail(AwsRequestOverrideConfiguration settings, Duration beforeDeadline, RuntimeException failure) {
        Duration timeout = settings.apiCallAttemptTimeout().orElseThrow();
        timeoutsMillis.add(timeout.toMillis());
        nowNanos.addAndGet(timeout.minus(beforeDeadline).toNanos());
        throw failure;
    }
}
