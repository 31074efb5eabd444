package dev.ledgerline.check.load;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Repeats requests at one coordinator after another, and leaves the earlier copies open. Thread-safe. */
public final class Attempts {
    static final Duration GIVE_UP = Duration.ofMinutes(2);
    static final int RETRY_PAUSE_MILLIS = 100;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final int coordinators;

    public interface Attempt<R> {
        R at(int coordinator) throws InterruptedException;
    }

    public Attempts(int coordinators) {
        this.coordinators = coordinators;
    }

    /** Moves on to the next coordinator after a failure or a silence, and takes the first settled reply of any. */
    public <R> Optional<R> untilSettled(Attempt<R> send, int firstCoordinator, Duration patience, Predicate<R> settled)
            throws InterruptedException {
        CompletionService<R> replies = new ExecutorCompletionService<>(threads);
        long deadline = System.nanoTime() + GIVE_UP.toNanos();
        for (int attempt = 0; System.nanoTime() < deadline; attempt++) {
            int coordinator = firstCoordinator + attempt;
            Future<R> unused = replies.submit(() -> send.at(coordinator));
            // Once everyone has been asked, waiting longer keeps retries from piling up.
            int round = attempt / coordinators + 1;
            Future<R> done = replies.poll(patience.toMillis() * Math.min(round, 4), TimeUnit.MILLISECONDS);
            for (;
                    done != null;
                    done = replies.poll(Math.min(round, 5) * (long) RETRY_PAUSE_MILLIS, TimeUnit.MILLISECONDS)) {
                R reply = result(done);
                if (settled.test(reply)) {
                    return Optional.of(reply);
                }
            }
        }
        return Optional.empty();
    }

    /** Sends one copy in the background, after a delay. */
    public <R> void late(Attempt<R> send, int coordinator, long delayMillis) {
        Future<R> unused = threads.submit(() -> {
            Thread.sleep(delayMillis);
            return send.at(coordinator);
        });
    }

    /** Waits for the attempts that were overtaken, so that the record holds them all. */
    public void finish() throws InterruptedException {
        threads.shutdown();
        if (!threads.awaitTermination(GIVE_UP.toSeconds(), TimeUnit.SECONDS)) {
            throw new IllegalStateException("Some requests never ended, so the record is incomplete.");
        }
    }

    private static <R> R result(Future<R> done) throws InterruptedException {
        try {
            return done.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }
}
