package dev.ledgerline.core.simulation;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Cores.Priority;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs a takeover's calls to the store side by side, so that its fences land in any order, and all else in turn. */
final class SimulatedCores implements Cores {
    private final Cores inline = Cores.inline();
    private final Platform platform;

    SimulatedCores(Platform platform) {
        this.platform = platform;
    }

    @Override
    public void forEachBlocking(int count, IntConsumer job) {
        if (IoClass.current() != IoClass.LOG || count < 2) {
            inline.forEachBlocking(count, job);
            return;
        }
        Semaphore ended = new Semaphore(0);
        List<RuntimeException> failures = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int index = i;
            platform.start(() -> {
                try {
                    IoClass.LOG.run(() -> job.accept(index));
                } catch (RuntimeException e) {
                    failures.add(e);
                } finally {
                    ended.release();
                }
            });
        }
        for (int left = count; left > 0; ) {
            left -= platform.acquire(ended, Scheduler.FOR_EVER) ? 1 : 0;
        }
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
    }

    @Override
    public int count() {
        return inline.count();
    }

    @Override
    public <T> Future<T> submit(Priority priority, Callable<T> job) {
        return inline.submit(priority, job);
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer job) {
        inline.forEach(priority, count, job);
    }

    @Override
    public <T> T inTurn(Effort effort, Supplier<T> job) {
        return job.get();
    }

    @Override
    public <T> Future<T> submitBlocking(Callable<T> job) {
        CompletableFuture<T> outcome = new CompletableFuture<>() {
            /** A real wait would stop the whole simulation. */
            @Override
            public T get() throws InterruptedException, ExecutionException {
                while (!isDone()) {
                    platform.sleep(Duration.ofMillis(1));
                }
                return super.get();
            }
        };
        IoClass ioClass = IoClass.current();
        platform.start(() -> ioClass.run(() -> {
            try {
                outcome.complete(job.call());
            } catch (Exception e) {
                outcome.completeExceptionally(e);
            }
        }));
        return outcome;
    }

    @Override
    public boolean background(Runnable longJob) {
        return inline.background(longJob);
    }

    @Override
    public void yieldToUrgent() {}

    @Override
    public void close() {}
}
