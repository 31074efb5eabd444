package dev.ledgerline.server.admission;

import dev.ledgerline.api.LedgerlineException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the requests in flight, whatever they wait for: a place, their body or a new version. Each holds a few
 * kilobytes that are too small to charge one by one. A route may hold a multiple of what is still free, so a flood on
 * some routes always leaves room on the others. Thread-safe.
 */
public final class Lobby {
    /** One route alone gets three quarters, which is more than a lane's queue, so that fairness is the lane's job. */
    private static final int HELD_PER_FREE = 3;

    private final int capacity;
    private final Map<String, Set<Holder>> byRoute = new HashMap<>();
    private int size;

    Lobby(int capacity) {
        this.capacity = capacity;
    }

    public int capacity() {
        return capacity;
    }

    /** Lets a request in until the result is run, if need be instead of one whose client has stalled. */
    public Runnable enter(String route, Holder request) {
        Holder stalled = null;
        synchronized (this) {
            Set<Holder> present = byRoute.computeIfAbsent(route, unused -> new HashSet<>());
            if (present.size() >= HELD_PER_FREE * (capacity - size)) {
                stalled = Stalls.worst(present, holder -> holder);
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

    private synchronized void leave(String route, Holder request) {
        size -= byRoute.getOrDefault(route, new HashSet<>()).remove(request) ? 1 : 0;
    }
}
