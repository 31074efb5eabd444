package dev.ledgerline.client.transport;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the coordinators. A client that asks little keeps to one, its home, and so needs one connection, which
 * stays warm. Homes are drawn at random, so a crowd of such clients spreads evenly. What a client asks beyond that goes
 * to all that are in good standing. A home is not a busy table's sequencer if another will do: when that one freezes, the
 * others notice at once, and a quiet client only with its next request. Thread-safe.
 */
final class Endpoints {
    /** A home gets two requests a second, and ten in a row after a pause. */
    private static final long HOME_PACE_NANOS = Duration.ofMillis(500).toNanos();

    private static final long HOME_BURST_NANOS = 10 * HOME_PACE_NANOS;

    /** On average. Homes are drawn again so that a coordinator that was away gets its share back. */
    private static final long STAY_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long IN_USE_NANOS = Duration.ofMinutes(1).toNanos();

    /** Less than a takeover takes. */
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    // What counts against a coordinator. Each outweighs all below it.
    private static final int LOST = 64;
    private static final int DOWN = 32;
    private static final int TRIED = 16;
    private static final int UNREADY = 8;
    private static final int SPARED = 4;
    private static final int SLOW = 2;
    private static final int SEQUENCES = 1;

    private final List<Endpoint> all;
    private final TransportSettings settings;
    private final LongSupplier clock;

    // Guarded by this.
    private Endpoint home;
    private @Nullable Endpoint nextHome;
    private long movesAtNanos;
    private long homeBookedUntilNanos;
    private long inUseUntilNanos;
    private boolean used;

    Endpoints(TransportSettings settings, LongSupplier clock) {
        this.clock = clock;
        this.settings = settings;
        all = settings.coordinators().stream()
                .map(address -> new Endpoint(address, null, settings, clock))
                .collect(Collectors.toCollection(CopyOnWriteArrayList::new));
        home = least(endpoint -> 0);
        long now = clock.getAsLong();
        movesAtNanos = endOfStay(now);
        homeBookedUntilNanos = now;
        inUseUntilNanos = now;
    }

    List<Endpoint> all() {
        return List.copyOf(all);
    }

    long nowNanos() {
        return clock.getAsLong();
    }

    /** A listed member, which gets no requests until it is {@linkplain #add added}. */
    Endpoint candidate(URI address, String member) {
        return new Endpoint(address, member, settings, clock);
    }

    void add(Endpoint learned) {
        all.add(learned);
    }

    /** Drops the learned coordinators that are down and out of use. Returns whether there were any. */
    synchronized boolean forgetLost() {
        List<Endpoint> lost = all.stream()
                .filter(each -> each.isLost()
                        && !each.wasUsedLately()
                        && each.inFlight().isEmpty())
                .toList();
        lost.forEach(Endpoint::close);
        return all.removeAll(lost);
    }

    /** Where a caller's next attempt goes. */
    synchronized Endpoint next(Set<Endpoint> tried) {
        long now = clock.getAsLong();
        used = true;
        inUseUntilNanos = now + IN_USE_NANOS;
        long bookedNanos = Math.max(0, homeBookedUntilNanos - now);
        Endpoint chosen = home(tried);
        if (bookedNanos < HOME_BURST_NANOS && !chosen.hasCallers()) {
            homeBookedUntilNanos = now + bookedNanos + HOME_PACE_NANOS;
        } else {
            chosen = choose(tried);
        }
        chosen.noteUse();
        return chosen;
    }

    /** Whether a caller has made an attempt since this last returned true. */
    synchronized boolean takeUse() {
        boolean was = used;
        used = false;
        return was;
    }

    /** The one that will be the home once it has answered. Null if no move is due, or the client has fallen idle. */
    synchronized @Nullable Endpoint nextHome() {
        if (all.size() == 1 || clock.getAsLong() - inUseUntilNanos >= 0) {
            return null;
        }
        home(Set.of());
        return nextHome;
    }

    /** A home that is still good is left only once the next has answered, so that no caller tries that one out. */
    private Endpoint home(Set<Endpoint> tried) {
        long now = clock.getAsLong();
        ToLongFunction<Endpoint> rank = rankAsHome(tried);
        Endpoint drawn = least(rank);
        if (rank.applyAsLong(drawn) < rank.applyAsLong(home)) {
            leave(drawn, rank, now);
        } else if (nextHome != null && rank.applyAsLong(nextHome) > rank.applyAsLong(home)) {
            moveTo(home, now);
        } else if (nextHome != null && nextHome.lastHeardNanos() - movesAtNanos >= 0) {
            moveTo(nextHome, now);
        } else if (nextHome == null && now - movesAtNanos >= 0) {
            nextHome = drawn;
            movesAtNanos = now;
        }
        return home;
    }

    /** A home that is only to be spared may have just taken over from a frozen one, which must not be tried blind. */
    private void leave(Endpoint better, ToLongFunction<Endpoint> rank, long now) {
        long own = rank.applyAsLong(home);
        if (own >= TRIED || ((own & SPARED) == 0 && own != SEQUENCES) || now - better.lastHeardNanos() < FRESH_NANOS) {
            moveTo(better, now);
        } else if (nextHome == null || rank.applyAsLong(nextHome) >= own) {
            nextHome = better;
            movesAtNanos = now;
        } else if (nextHome.lastHeardNanos() - movesAtNanos >= 0) {
            moveTo(nextHome, now);
        }
    }

    private void moveTo(Endpoint endpoint, long now) {
        home = endpoint;
        nextHome = null;
        movesAtNanos = endOfStay(now);
    }

    private static long endOfStay(long now) {
        return now + ThreadLocalRandom.current().nextLong(STAY_NANOS / 2, STAY_NANOS * 3 / 2);
    }

    /** A slow coordinator collects requests in flight, so counting them steers new ones away from it. */
    Endpoint choose(Set<Endpoint> tried) {
        ToLongFunction<Endpoint> rank = rank(tried);
        return least(endpoint ->
                rank.applyAsLong(endpoint) << Integer.SIZE | endpoint.inFlight().size());
    }

    /** A coordinator that is neither down nor in {@code tried}. */
    @Nullable
    Endpoint alternativeTo(Set<Endpoint> tried) {
        Endpoint best = choose(tried);
        return best.standing() == Standing.DOWN || tried.contains(best) ? null : best;
    }

    /**
     * Lower is better. A busy sequencer comes after the slow ones: when it is overloaded they all look slow, and their
     * clients must not gather at it.
     */
    private ToLongFunction<Endpoint> rank(Set<Endpoint> tried) {
        int alive = alive();
        return endpoint -> (endpoint.standing() == Standing.DOWN ? DOWN : 0)
                + (endpoint.isLost() ? LOST : 0)
                + (tried.contains(endpoint) ? TRIED : 0)
                + (endpoint.asksToBeAvoided() ? UNREADY : 0)
                + (endpoint.deservesSparingAmong(alive) ? SPARED : 0)
                + (endpoint.standing() == Standing.SLOW ? SLOW : 0);
    }

    private ToLongFunction<Endpoint> rankAsHome(Set<Endpoint> tried) {
        ToLongFunction<Endpoint> rank = rank(tried);
        int alive = alive();
        return endpoint -> rank.applyAsLong(endpoint) + (endpoint.sequencing().standsOutAmong(alive) ? SEQUENCES : 0);
    }

    private int alive() {
        return (int)
                all.stream().filter(each -> each.standing() != Standing.DOWN).count();
    }

    /** Each of several equals is as likely, so that the neighbour of a bad one does not get a double share. */
    private Endpoint least(ToLongFunction<Endpoint> burden) {
        Endpoint best = all.get(0);
        long least = Long.MAX_VALUE;
        int equals = 0;
        for (Endpoint endpoint : all) {
            long its = burden.applyAsLong(endpoint);
            if (its < least) {
                least = its;
                equals = 0;
            }
            if (its == least && ThreadLocalRandom.current().nextInt(++equals) == 0) {
                best = endpoint;
            }
        }
        return best;
    }
}
