package dev.ledgerline.core.log;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For how long the store has left a log's reads unanswered. Thread-safe. */
final class Silence {
    private final Platform platform;

    /** When the oldest read began that no answer from the store has followed. */
    private final AtomicReference<@Nullable Long> sinceNanos = new AtomicReference<>();

    Silence(Platform platform) {
        this.platform = platform;
    }

    <T> T watch(Supplier<T> read) {
        sinceNanos.compareAndSet(null, platform.nanoTime());
        T answer = read.get();
        end();
        return answer;
    }

    void end() {
        sinceNanos.set(null);
    }

    boolean hasLasted(Duration period) {
        Long since = sinceNanos.get();
        return since != null && platform.nanoTime() - since > period.toNanos();
    }
}
