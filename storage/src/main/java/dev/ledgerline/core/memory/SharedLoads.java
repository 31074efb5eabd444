package dev.ledgerline.core.memory;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets threads that want the same immutable value at the same time share one load, and its failure. Thread-safe. */
public final class SharedLoads {
    /** Its loader holds the lock until it has set the outcome. */
    private static final class Load {
        final Lock running;

        @Nullable
        Object value;

        @Nullable
        RuntimeException failure;

        Load(Lock running) {
            this.running = running;
        }
    }

    private final Platform platform;
    private final Map<Object, Load> loads = new ConcurrentHashMap<>();

    public SharedLoads(Platform platform) {
        this.platform = platform;
    }

    @SuppressWarnings("unchecked")
    public <T> T get(Object key, Supplier<T> loader) {
        while (true) {
            Load load = runOrJoin(key, loader);
            long startNanos = Trace.nowNanos();
            load.running.lock();
            try {
                Trace.waitedSince(startNanos, Phase.STORE);
                if (load.failure != null) {
                    throw load.failure;
                } else if (load.value != null) {
                    return (T) load.value;
                }
                // Its loader died of an Error, which is not this thread's to report.
            } finally {
                load.running.unlock();
            }
        }
    }

    private Load runOrJoin(Object key, Supplier<?> loader) {
        Load own = new Load(platform.newLock());
        own.running.lock();
        try {
            Load earlier = loads.putIfAbsent(key, own);
            if (earlier != null) {
                StoreWaits.announce();
                return earlier;
            }
            own.value = loader.get();
        } catch (RuntimeException e) {
            own.failure = e;
        } finally {
            loads.remove(key, own);
            own.running.unlock();
        }
        return own;
    }
}
