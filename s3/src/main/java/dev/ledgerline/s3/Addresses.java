package dev.ledgerline.s3;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one host, and which of them answer. An address that keeps calls waiting and answers none is doubted: it
 * gets a probe in place of new calls. It is silent if that too goes unanswered while another address answers, and its calls
 * are then given up. Any answer clears it. Time is counted in ticks, so a pause of this process accuses nobody. Thread-safe.
 */
final class Addresses {
    static final int TICKS_TO_DOUBT = 3;
    static final int LEAST_TICKS_OF_DOUBT = 6;
    static final int TICKS_BETWEEN_PROBES = 20;

    /** On a congested link all addresses are slow. The doubted one gets this many times as long as another has taken. */
    private static final int PATIENCE = 4;

    /** Amazon names other addresses in each look-up, and the earlier ones have the open connections. */
    private static final long KEPT_NANOS = 60_000_000_000L;

    private static final int NEVER = -1;

    private static final class Address {
        final InetAddress ip;
        final Set<Call> waiting = new HashSet<>();
        long namedNanos;
        long heardTick;
        long probedTick = -TICKS_BETWEEN_PROBES;
        int muteTicks;
        long doubtedTick = NEVER;
        long anotherHeardTick = NEVER;
        boolean isSilent;

        Address(InetAddress ip) {
            this.ip = ip;
        }

        boolean isDoubted() {
            return doubtedTick != NEVER;
        }

        int rank() {
            return isDoubted() ? S3Clients.MOST_CONNECTIONS + waiting.size() : waiting.size();
        }
    }

    /** One request's use of an address. */
    final class Call {
        private final Address address;
        private final Runnable abort;
        private final long startTick = tick;
        private volatile boolean isGivenUp;

        private Call(Address address, Runnable abort) {
            this.address = address;
            this.abort = abort;
        }

        InetAddress ip() {
            return address.ip;
        }

        boolean isGivenUp() {
            return isGivenUp;
        }

        void beginWait() {
            synchronized (Addresses.this) {
                address.waiting.add(this);
            }
        }

        void endWait(boolean isAnswered) {
            synchronized (Addresses.this) {
                address.waiting.remove(this);
                if (isAnswered) {
                    heard(address);
                }
            }
        }

        /** No connection could be opened, which needs no second opinion. */
        void refused() {
            synchronized (Addresses.this) {
                address.isSilent = true;
                address.probedTick = tick;
            }
        }
    }

    private final List<Address> known = new ArrayList<>();
    private final Consumer<InetAddress> prober;
    private long tick;

    /** @param prober begins a request whose answer it reports to {@link #heardFrom} */
    Addresses(Consumer<InetAddress> prober) {
        this.prober = prober;
    }

    /** Takes the answer to a look-up. */
    synchronized void named(Collection<InetAddress> ips, long nowNanos) {
        for (InetAddress ip : ips) {
            Address address = find(ip);
            if (address == null) {
                address = new Address(ip);
                known.add(address);
            }
            address.namedNanos = nowNanos;
        }
        known.removeIf(address -> nowNanos - address.namedNanos > KEPT_NANOS && address.waiting.isEmpty());
    }

    /**
     * Begins a call's wait at the address that has the fewest, and of those at the first, whose connections a quiet
     * process so keeps open. Null if there is no choice: the host has one address, or all are silent.
     */
    synchronized @Nullable Call begin(Runnable abort) {
        Address best = known.size() < 2 ? null : best();
        if (best == null) {
            return null;
        }
        Call call = new Call(best, abort);
        call.beginWait();
        return call;
    }

    synchronized void heardFrom(InetAddress ip) {
        Address address = find(ip);
        if (address != null) {
            heard(address);
        }
    }

    synchronized boolean areAllSilent() {
        return !known.isEmpty() && best() == null;
    }

    /** Whether {@link #tick} has nothing to watch. */
    synchronized boolean isIdle() {
        return known.stream().allMatch(address -> address.waiting.isEmpty() && !isUndecided(address));
    }

    void tick() {
        List<Runnable> due = new ArrayList<>();
        synchronized (this) {
            tick++;
            known.forEach(address -> judge(address, due));
        }
        due.forEach(Runnable::run);
    }

    private boolean isUndecided(Address address) {
        return address.isDoubted() && !address.isSilent && tick - address.doubtedTick <= LEAST_TICKS_OF_DOUBT;
    }

    private void judge(Address address, List<Runnable> due) {
        address.muteTicks += address.waiting.isEmpty() && !address.isDoubted() ? 0 : 1;
        if (!address.isDoubted() && address.muteTicks >= TICKS_TO_DOUBT) {
            address.doubtedTick = tick;
            probe(address, due);
        } else if ((address.isDoubted() || address.isSilent) && tick - address.probedTick >= TICKS_BETWEEN_PROBES) {
            probe(address, due);
        }
        if (address.isDoubted() && !address.isSilent) {
            compareWithAnother(address, due);
        }
        if (address.isDoubted() && address.isSilent) {
            // A long transfer is waited for as long as it would take to repeat.
            for (Call call : address.waiting) {
                if (!call.isGivenUp && address.muteTicks >= address.heardTick - call.startTick) {
                    call.isGivenUp = true;
                    due.add(call.abort);
                }
            }
        }
    }

    private void compareWithAnother(Address address, List<Runnable> due) {
        if (address.anotherHeardTick != NEVER) {
            long patience = PATIENCE * (address.anotherHeardTick - address.doubtedTick);
            address.isSilent = tick - address.doubtedTick >= Math.max(LEAST_TICKS_OF_DOUBT, patience);
            return;
        }
        Address another = best();
        if (another != null
                && !another.isDoubted()
                && another.waiting.isEmpty()
                && another.probedTick < address.doubtedTick) {
            probe(another, due);
        }
    }

    private void probe(Address address, List<Runnable> due) {
        address.probedTick = tick;
        due.add(() -> prober.accept(address.ip));
    }

    private void heard(Address address) {
        address.heardTick = tick;
        address.muteTicks = 0;
        address.doubtedTick = NEVER;
        address.anotherHeardTick = NEVER;
        address.isSilent = false;
        for (Address other : known) {
            if (other.isDoubted() && other.anotherHeardTick == NEVER) {
                other.anotherHeardTick = tick;
            }
        }
    }

    private @Nullable Address best() {
        Address best = null;
        for (Address address : known) {
            if (!address.isSilent && (best == null || address.rank() < best.rank())) {
                best = address;
            }
        }
        return best;
    }

    private @Nullable Address find(InetAddress ip) {
        return known.stream().filter(address -> address.ip.equals(ip)).findAny().orElse(null);
    }
}
