package dev.ledgerline.client.transport;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Spreads requests over the coordinators that are in good standing. Thread-safe. */
final class Endpoints {
    private final List<Endpoint> all;
    private final AtomicBoolean used = new AtomicBoolean();

    Endpoints(TransportSettings settings) {
        all = settings.coordinators().stream()
                .map(address -> new Endpoint(address, settings))
                .toList();
    }

    List<Endpoint> all() {
        return all;
    }

    void noteUse() {
        used.set(true);
    }

    /** Whether a caller has made an attempt since this last returned true. */
    boolean takeUse() {
        return used.getAndSet(false);
    }

    /** Prefers a coordinator that is not down, then one not in {@code tried}, then one that is not slow. */
    Endpoint choose(Set<Endpoint> tried) {
        int start = ThreadLocalRandom.current().nextInt(all.size());
        Endpoint best = all.get(start);
        for (int i = 1; i < all.size(); i++) {
            Endpoint other = all.get((start + i) % all.size());
            if (burden(other, tried) < burden(best, tried)) {
                best = other;
            }
        }
        return best;
    }

    /** A slow coordinator collects requests in flight, so counting them steers new ones away from it. */
    private static long burden(Endpoint endpoint, Set<Endpoint> tried) {
        Standing standing = endpoint.standing();
        int rank = (standing == Standing.DOWN ? 4 : 0)
                + (tried.contains(endpoint) ? 2 : 0)
                + (standing == Standing.SLOW ? 1 : 0);
        return (long) rank << Integer.SIZE | endpoint.inFlight().size();
    }

    /** A coordinator that is neither down nor in {@code tried}. */
    @Nullable
    Endpoint alternativeTo(Set<Endpoint> tried) {
        Endpoint best = choose(tried);
        return best.standing() == Standing.DOWN || tried.contains(best) ? null : best;
    }
}
