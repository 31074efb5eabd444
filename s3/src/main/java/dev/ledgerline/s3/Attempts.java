package dev.ledgerline.s3;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The attempts at one request. The first deadline is short, because a stalled request is far more often one bad
 * connection than a slow store, and a takeover has three seconds in all. Each timeout doubles it. A store that
 * asks to slow down is working, and is asked at its {@link Pace} until the deadline of the call's {@link IoClass}.
 */
final class Attempts {
    private static final long FIRST_TIMEOUT_MILLIS = 750;
    private static final int MOST_TIMEOUTS = 3;
    private static final int MOST_ATTEMPTS = 7;
    private static final long FIRST_BACKOFF_MILLIS = 20;
    private static final int MOST_DOUBLINGS = 7;

    /** The slowest transfer that the first attempt waits for: 250 kB a second. */
    private static final long BYTES_PER_MILLI = 250;

    /** The data files that this process is sending or fetching, all over one link. */
    private static final AtomicInteger FILE_TRANSFERS = new AtomicInteger();

    /**
     * Failed transfers are repeated a few at a time. An upload counts as silent while it waits in its socket's buffer,
     * so on a slow link dozens would fail together again.
     */
    private static final Semaphore TURNS_TO_REPEAT = new Semaphore(2, true);

    private static final Duration THROTTLED_FOR = Duration.ofSeconds(1);

    /** When any request of this process last met a SlowDown. */
    private static volatile @Nullable Long slowedDownNanos;

    private final String action;
    private final String location;
    private final Platform platform;
    private final long deadlineNanos;
    private long bytes;
    private boolean isFileTransfer;
    private RequestBudget.@Nullable Account account;
    private int slowDowns;
    private int failures;
    private int timeouts;
    private int throttled;
    private int deadConnections;

    /** @param bytes how much the request is expected to carry, either way */
    Attempts(String action, String location, long bytes) {
        this(action, location, bytes, Platform.system());
    }

    Attempts(String action, String location, long bytes, Platform platform) {
        this.action = action;
        this.location = location;
        this.bytes = bytes;
        this.platform = platform;
        this.deadlineNanos = platform.nanoTime() + IoClass.current().deadline().toNanos();
    }

    /** Each attempt waits until it is affordable, and throttling cuts the budget. */
    Attempts within(RequestBudget.Account budget) {
        account = budget;
        return this;
    }

    /**
     * Runs the transfer of a data file, of which there may be dozens at once. If it times out and the store then answers
     * the question, it gets the time that its share of the link needs.
     */
    <T> T transferFile(
            Function<AwsRequestOverrideConfiguration, T> request,
            ToLongFunction<AwsRequestOverrideConfiguration> question) {
        isFileTransfer = true;
        FILE_TRANSFERS.incrementAndGet();
        try {
            return run(request, question);
        } finally {
            FILE_TRANSFERS.decrementAndGet();
        }
    }

    /** Repeats {@code request}, which must be safe to repeat, until it returns or fails for good. */
    <T> T run(Function<AwsRequestOverrideConfiguration, T> request) {
        return run(request, null);
    }

    /**
     * The same, but the first timeout is followed by a small question in the request's place. So a silent store is not
     * waited for as if it were sending much, and a slow one gets the time that the true size needs.
     *
     * @param question returns how many bytes the request will carry, as far as it tells
     */
    <T> T run(
            Function<AwsRequestOverrideConfiguration, T> request,
            @Nullable ToLongFunction<AwsRequestOverrideConfiguration> question) {
        ToLongFunction<AwsRequestOverrideConfiguration> unasked = question;
        while (true) {
            awaitBudget();
            ToLongFunction<AwsRequestOverrideConfiguration> due = timeouts > 0 ? unasked : null;
            long carried = due == null ? bytes : 0;
            Duration timeout = Duration.ofMillis((FIRST_TIMEOUT_MILLIS + carried / BYTES_PER_MILLI) << timeouts);
            boolean hasTurn = isFileTransfer && failures > 0 && due == null && awaitTurn(timeout);
            long startNanos = platform.nanoTime();
            try (Trace.Span unused = Trace.enter(Phase.STORE)) {
                AwsRequestOverrideConfiguration settings = AwsRequestOverrideConfiguration.builder()
                        .apiCallAttemptTimeout(timeout)
                        .build();
                if (due == null) {
                    T answer = request.apply(settings);
                    noteAnswer(false);
                    return answer;
                }
                bytes = Math.max(bytes, due.applyAsLong(settings)) * (isFileTransfer ? FILE_TRANSFERS.get() : 1);
                unasked = null;
            } catch (LedgerlineException own) {
                throw own;
            } catch (RuntimeException failure) {
                prepareRetry(failure, platform.nanoTime() - startNanos >= timeout.toNanos());
            } finally {
                if (hasTurn) {
                    TURNS_TO_REPEAT.release();
                }
            }
        }
    }

    private void noteAnswer(boolean isThrottled) {
        if (account != null) {
            account.answered(isThrottled);
        }
    }

    private void awaitBudget() {
        if (account == null) {
            return;
        }
        try (Trace.Span unused = Trace.enter(Phase.STORE)) {
            account.await(Duration.ofNanos(Math.max(0, deadlineNanos - platform.nanoTime())));
        } catch (LedgerlineException interrupted) {
            throw StoreException.failed(action, location, interrupted);
        }
    }

    /** Goes without one in the end, so that transfers which hang cannot stop all others. */
    private boolean awaitTurn(Duration patience) {
        try {
            return TURNS_TO_REPEAT.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw StoreException.failed(action, location, e);
        }
    }

    /** Whether an earlier attempt failed, and so may have taken effect unseen. */
    boolean isRetry() {
        return failures + throttled + deadConnections > 0;
    }

    /** Whether an earlier attempt may yet take effect. */
    boolean mayLandLate() {
        return failures + throttled + deadConnections > slowDowns;
    }

    /** S3's own word that it has turned a request away. Any other 503 may be a proxy's, which has passed it on. */
    static boolean isSlowDown(RuntimeException failure) {
        return failure instanceof S3Exception refusal && Bucket.hasCode(refusal, "SlowDown");
    }

    static boolean wasJustSlowedDown() {
        Long last = slowedDownNanos;
        return last != null && Platform.system().nanoTime() - last < THROTTLED_FOR.toNanos();
    }

    private static void noteSlowDown() {
        slowedDownNanos = Platform.system().nanoTime();
    }

    private static boolean isThrottling(RuntimeException failure) {
        return failure instanceof S3Exception refusal
                && (refusal.statusCode() == 503
                        || refusal.isThrottlingException()
                        || Bucket.hasCode(refusal, "KMS.ThrottlingException"));
    }

    private void prepareRetry(RuntimeException failure, boolean isLate) {
        // The SDK wraps what a body's reader throws, once or twice.
        for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
            if (cause instanceof LedgerlineException own) {
                throw own;
            }
        }
        // At the deadline the SDK aborts its HTTP client, which then throws almost anything if it was waiting for a
        // pooled connection or connecting. The server's own answer keeps its meaning, however late it comes.
        boolean timedOut = failure instanceof ApiCallAttemptTimeoutException
                || failure instanceof CancellationException
                || (isLate && !(failure instanceof S3Exception));
        if (!timedOut && !(failure instanceof SdkException || stemsFromIo(failure))) {
            throw failure;
        }
        if (!timedOut && isDeadConnection(failure) && deadConnections < S3Clients.MOST_CONNECTIONS) {
            deadConnections++;
            return;
        }
        boolean isThrottled = isThrottling(failure);
        if (isThrottled) {
            noteAnswer(true);
        }
        if (isSlowDown(failure)) {
            slowDowns++;
            noteSlowDown();
        }
        throttled += isThrottled ? 1 : 0;
        failures += isThrottled ? 0 : 1;
        timeouts += timedOut ? 1 : 0;
        if (!mayPass(failure)
                || failures == MOST_ATTEMPTS
                || timeouts == MOST_TIMEOUTS
                || (timedOut && !IoScheduler.awaitTurnToRetry())
                || (isThrottled && platform.nanoTime() - deadlineNanos >= 0)) {
            throw Refusals.explain(action, location, failure);
        }
        if (isThrottled ? account == null || !account.isPaced() : !timedOut && failures > 1) {
            backOff(failure, isThrottled ? throttled : failures - 1);
        }
    }

    /** The SDK's signer wraps the failure to read a body from the local disk in a plain exception. */
    private static boolean stemsFromIo(@Nullable Throwable failure) {
        return failure != null && (failure instanceof IOException || stemsFromIo(failure.getCause()));
    }

    private void backOff(RuntimeException failure, int doublings) {
        long half = (FIRST_BACKOFF_MILLIS << Math.min(doublings, MOST_DOUBLINGS)) / 2;
        try {
            platform.sleep(Duration.ofMillis(half + Math.floorMod(platform.randomLong(), half)));
        } catch (LedgerlineException interrupted) {
            throw StoreException.failed(action, location, failure);
        }
    }

    /**
     * The pool may be full of connections that the server has closed: it restarted, or, like MinIO, it hangs up after
     * refusing a write. Each costs no time to try and says nothing about the store, so it does not count as an attempt.
     */
    private static boolean isDeadConnection(RuntimeException failure) {
        Throwable cause = failure.getCause();
        return cause instanceof NoHttpResponseException || (cause != null && cause.getClass() == SocketException.class);
    }

    /**
     * 409 is S3's answer to conditional writes that overlap in time, and decides nothing. Nor does a body damaged on its
     * way, or a refusal that was cut off before its code.
     */
    static boolean mayPass(RuntimeException failure) {
        if (failure instanceof S3Exception refusal) {
            int status = refusal.statusCode();
            return (status >= 500 && status != 501 && status != 507)
                    || status == 408
                    || status == 409
                    || ((status == 400 || status == 404)
                            && Refusals.codeOf(refusal).isEmpty())
                    || isThrottling(refusal)
                    || refusal.isClockSkewException()
                    || Bucket.hasCode(refusal, "RequestTimeout")
                    || Bucket.hasCode(refusal, "IncompleteBody")
                    || Bucket.hasCode(refusal, "BadDigest")
                    || Bucket.hasCode(refusal, "XAmzContentSHA256Mismatch");
        }
        return !(failure instanceof AbortedException);
    }
}
