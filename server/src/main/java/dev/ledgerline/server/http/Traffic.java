package dev.ledgerline.server.http;

import dev.ledgerline.server.admission.Admission;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** The requests in flight, and what they share. Thread-safe. */
final class Traffic {
    /** How long a client may take over 64 KiB while nobody else needs what it holds. */
    static final Duration MAX_STALL = Duration.ofSeconds(60);

    private final Admission admission;
    private final Executor threads;
    private final Observer observer;
    private final Set<Exchange> exchanges = ConcurrentHashMap.newKeySet();
    private final Set<String> damagedPaths = ConcurrentHashMap.newKeySet();
    private volatile boolean isShedding;
    private volatile boolean hasBacklog;

    Traffic(Admission admission, Executor threads, Observer observer) {
        this.admission = admission;
        this.threads = threads;
        this.observer = observer;
    }

    Admission admission() {
        return admission;
    }

    Executor threads() {
        return threads;
    }

    Observer observer() {
        return observer;
    }

    /** The paths whose last long reply met damage. */
    Set<String> damagedPaths() {
        return damagedPaths;
    }

    /** As of a moment ago, so that no probe waits for a lane's lock. */
    boolean isShedding() {
        return isShedding;
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    void add(Exchange exchange) {
        exchanges.add(exchange);
    }

    void remove(Exchange exchange) {
        exchanges.remove(exchange);
    }

    /** The requests that are in flight at this moment. */
    Set<Exchange> snapshot() {
        return Set.copyOf(exchanges);
    }

    boolean isInFlight(Exchange exchange) {
        return exchanges.contains(exchange);
    }

    void enforceDeadlines() {
        admission.enforceDeadlines();
        isShedding = admission.isShedding();
        hasBacklog = admission.commits().isDraining();
        for (Exchange exchange : exchanges) {
            if (exchange.stalledNanos() > MAX_STALL.toNanos()) {
                exchange.cutOff();
            }
        }
    }
}
