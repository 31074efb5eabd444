package dev.ledgerline.core.runtime;

import dev.ledgerline.core.runtime.Cores.Priority;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** No threads: every job runs on its caller, in order. */
final class InlineCores implements Cores {
    static final InlineCores INSTANCE = new InlineCores();

    private InlineCores() {}

    @Override
    public int count() {
        return 1;
    }

    @Override
    public <T> Future<T> submit(Priority priority, Callable<T> job) {
        FutureTask<T> task = new FutureTask<>(job);
        task.run();
        return task;
    }

    @Override
    public void forEach(Priority priority, int count, IntConsumer job) {
        forEachBlocking(count, job);
    }

    @Override
    public void forEachBlocking(int count, IntConsumer job) {
        for (int index = 0; index < count; index++) {
            job.accept(index);
        }
    }

    @Override
    public <T> Future<T> submitBlocking(Callable<T> job) {
        return submit(Priority.BULK, job);
    }

    @Override
    public <T> T inTurn(Effort effort, Supplier<T> job) {
        return job.get();
    }

    @Override
    public boolean background(Runnable longJob) {
        PooledCores.runLoggingFailure(longJob);
        return true;
    }

    @Override
    public void yieldToUrgent() {}

    @Override
    public void close() {}
}
