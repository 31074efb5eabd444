package dev.ledgerline.server.admission;

import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests in flight, whatever they wait for: a place, their body or a new version. Each holds a few
 * kilobytes that are too small to charge one by one. A route may hold a multiple of what is still free, so a flood on
 * some routes always leaves room on the others. Thread-safe.
 */
public final class InFlightLimit {
    /** One route alone gets three quarters, which is more than a lane's queue, so that fairness is the lane's job. */
    private static final int HELD_PER_FREE = 3;

    private static final int CROWD = 256;
    private static final Duration SEARCHES_APART = Duration.ofMillis(50);

    private final int capacity;
    private final Map<String, Set<Evictable>> byRoute = new HashMap<>();
    private final Map<String, Long> searchedInVainNanos = new HashMap<>();
    private int size;

    InFlightLimit(int capacity) {
        this.capacity = capacity;
    }

    public int capacity() {
        return capacity;
    }

    /** Lets a request in until the result is run, if need be instead of one whose client has stalled. */
    public Runnable enter(String route, Evictable request) {
        Evictable stalled = null;
        synchronized (this) {
            Set<Evictable> present = byRoute.computeIfAbsent(route, unused -> new HashSet<>());
            if (present.size() >= HELD_PER_FREE * (capacity - size)) {
                stalled = findStalled(route, present);
                if (stalled == null) {
                    throw LedgerlineException.busy("The coordinator is overloaded: " + present.size()
                            + " such requests are in flight. Nothing was written. Try again, or use another"
                            + " coordinator.");
                }
                leave(route, stalled);
            }
            present.add(request);
            size++;
        }
        if (stalled != null) {
            stalled.cutOff();
        }
        return () -> leave(route, request);
    }

    /** Asking thousands for every newcomer would keep all other requests waiting for the lock. */
    private @Nullable Evictable findStalled(String route, Set<Evictable> present) {
        Long searchedNanos = searchedInVainNanos.get(route);
        if (present.size() > CROWD
                && searchedNanos != null
                && System.nanoTime() - searchedNanos < SEARCHES_APART.toNanos()) {
            return null;
        }
        Evictable stalled = SlowClientPolicy.worst(present, holder -> holder);
        if (stalled == null) {
            searchedInVainNanos.put(route, System.nanoTime());
        }
        return stalled;
    }

    private synchronized void leave(String route, Evictable request) {
        size -= byRoute.getOrDefault(route, new HashSet<>()).remove(request) ? 1 : 0;
    }
}
