package dev.ledgerline.check.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Threads that each repeat one step, with random pauses, until they are stopped. */
public final class Crowd {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final List<Future<?>> members = new ArrayList<>();

    public interface Step {
        void run() throws IOException, InterruptedException;
    }

    public void add(long meanPauseMillis, Step step) {
        members.add(threads.submit(() -> {
            while (!stopped.await(
                    ThreadLocalRandom.current().nextLong(2 * meanPauseMillis + 1), TimeUnit.MILLISECONDS)) {
                step.run();
            }
            return Boolean.TRUE;
        }));
    }

    public void addOnce(Step step) {
        members.add(threads.submit(() -> {
            step.run();
            return Boolean.TRUE;
        }));
    }

    /** Lets no new step begin. */
    public void dismiss() {
        stopped.countDown();
        threads.shutdown();
    }

    /** Lets the steps in progress end, and throws if any step has failed. */
    public void stop() throws InterruptedException {
        dismiss();
        for (Future<?> member : members) {
            try {
                member.get();
            } catch (ExecutionException e) {
                throw new IllegalStateException("The check itself failed: " + e.getCause(), e);
            }
        }
    }
}
