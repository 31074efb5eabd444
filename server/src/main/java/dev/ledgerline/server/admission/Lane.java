package dev.ledgerline.server.admission;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of places for one kind of work, with a bounded, fair queue in front. A request that holds a place
 * may use one thread; a request that waits uses none. Thread-safe, and never calls out while it holds its lock.
 *
 * <p>A fair queue is no help once slow requests hold every place. So what a table or a kind of request may hold is a
 * multiple of what is still free: however many of them turn slow, they crowd each other and leave room for the rest.
 * A kind that keeps proving quick is spared that, or a busy lane would serve every kind equally often, however seldom asked for.
 *
 * <p>Each client's requests are served in order, unless the lane is {@linkplain OverloadDetector overloaded}. Then its
 * oldest would be given up while they ran, so the newest go first, and the oldest are refused early.
 *
 * <p>Writes that go on without their places hold new ones of their kind back, through a {@link WriteWindow}.
 */
public final class Lane {
    /** One table alone gets seven eighths of the places. */
    private static final int HELD_PER_FREE_BY_TABLE = 7;

    /** A kind is quick for this long after one of its requests has held a place for less than this. */
    private static final long QUICK_NANOS = Duration.ofMillis(150).toNanos();

    /** Fewer may be waiting for one slow reply of the store. */
    private static final int BEHIND_FROM = 16;

    private final String name;
    private final int places;
    private final boolean limitsKinds;
    private final boolean takesGuest;
    private final int maxWaiting;
    private final Duration maxWait;
    private final Limits inOverload;
    private final LongSupplier nanoClock;

    private final FairQueue<Waiter> waiting = new FairQueue<>();
    private final FairQueue<Waiter> returning = new FairQueue<>();
    private final OverloadDetector overload;
    private final Set<Place> taken = new HashSet<>();
    private final Map<String, Integer> takenByTable = new HashMap<>();
    private final Map<Kind, Integer> takenByKind = new HashMap<>();
    private final Map<Kind, Long> provedQuickNanos = new HashMap<>();
    private final Map<Kind, WriteWindow> windows = new HashMap<>();
    private long shedsFromNanos;
    private boolean holdsBulkBack;

    /** How many may wait, and for how long. */
    record Limits(int maxWaiting, Duration maxWait) {}

    Lane(String name, int places, int maxWaiting, Duration maxWait) {
        this(name, places, maxWaiting, maxWait, new Limits(maxWaiting, maxWait), false, System::nanoTime);
    }

    Lane(
            String name,
            int places,
            int maxWaiting,
            Duration maxWait,
            Limits inOverload,
            boolean limitsKinds,
            LongSupplier nanoClock) {
        this(name, places, maxWaiting, maxWait, inOverload, limitsKinds, false, nanoClock);
    }

    Lane(
            String name,
            int places,
            int maxWaiting,
            Duration maxWait,
            Limits inOverload,
            boolean limitsKinds,
            boolean takesGuest,
            LongSupplier nanoClock) {
        this.takesGuest = takesGuest;
        this.name = name;
        this.places = places;
        this.limitsKinds = limitsKinds;
        this.maxWaiting = maxWaiting;
        this.maxWait = maxWait;
        this.inOverload = inOverload;
        this.nanoClock = nanoClock;
        this.shedsFromNanos = nanoClock.getAsLong();
        this.overload = new OverloadDetector(nanoClock.getAsLong());
    }

    /** A lane like this, in which one kind of request alone gets half of the places. */
    Lane limitingKinds() {
        return new Lane(name, places, maxWaiting, maxWait, inOverload, true, takesGuest, nanoClock);
    }

    /** A lane like this, which refuses sooner while it is overloaded. */
    Lane sheddingBeyond(int count, Duration wait) {
        return new Lane(name, places, maxWaiting, maxWait, new Limits(count, wait), limitsKinds, takesGuest, nanoClock);
    }

    /** A lane like this, for so few places that one table may need them all. While it has, another table gets one more. */
    Lane takingGuest() {
        return new Lane(name, places, maxWaiting, maxWait, inOverload, limitsKinds, true, nanoClock);
    }

    public String name() {
        return name;
    }

    public int places() {
        return places;
    }

    public synchronized int running() {
        return taken.size();
    }

    public synchronized int waiting() {
        return waiting.size() + returning.size();
    }

    public synchronized boolean isOverloaded() {
        return overload.isOverloaded();
    }

    /** Keeps the usual limits for so long, even in an overload, in which the newest still go first. Clients that leave meanwhile begin none. */
    public synchronized void suspendShedding(Duration period) {
        shedsFromNanos = nanoClock.getAsLong() + period.toNanos();
    }

    synchronized boolean isShedding() {
        return overload.isOverloaded() && nanoClock.getAsLong() - shedsFromNanos >= 0;
    }

    /** Whether it is working a backlog of writes off. */
    public synchronized boolean isDraining() {
        long now = nanoClock.getAsLong();
        return windows.values().stream().anyMatch(window -> window.isDraining(waiting.size() > 0, now));
    }

    /** Answers {@code busy} to new work that has waited so long. That is no sign of an overload. */
    public void turnAway(Duration waited, String detail) {
        long now = nanoClock.getAsLong();
        List<Waiter> overdue;
        synchronized (this) {
            overdue = waiting.removeOverdue(waiter -> now - waiter.sinceNanos > waited.toNanos());
            endOverloadIfEmpty();
        }
        overdue.forEach(waiter -> waiter.caller.refuse(new Refusal(detail)));
    }

    /** Notes that a request got its place only after its client had given up. */
    public synchronized void noteAbandoned() {
        if (overload.isOverloaded() || nanoClock.getAsLong() - shedsFromNanos >= 0) {
            noteLost(1);
        }
    }

    /** Notes the arrival of a repeat, whose caller has been trying for so long. */
    public synchronized void noteRepeat(Duration waited) {
        overload.noteRepeat(waited);
    }

    /** Whether its requests queue, or many of its writes are late. */
    synchronized boolean isBehind() {
        long now = nanoClock.getAsLong();
        return waiting.size() >= BEHIND_FROM || windows.values().stream().anyMatch(window -> window.isBehind(now));
    }

    /** While this holds, each kind of {@linkplain Caller#isBulk bulk work} gets one place for each table. */
    void holdBulkBack(boolean holds) {
        admitAfter(() -> holdsBulkBack = holds, false);
    }

    /** Whether work that can put off entering should. */
    public boolean isCrowded() {
        return waiting() > maxWaiting / 2;
    }

    /** A place, if one is free at once. */
    public synchronized @Nullable Place tryEnter(Caller caller) {
        // Nobody is overtaken: whoever waits while a place is free is held back by a limit of its own.
        return mayBegin(caller) ? take(caller) : null;
    }

    /** Counts a write as under way until the result is told how long the store took over its slot. */
    public synchronized Consumer<Duration> beginWrite(Caller caller) {
        long now = nanoClock.getAsLong();
        WriteWindow window = windows.computeIfAbsent(Kind.of(caller), kind -> new WriteWindow(now));
        WriteWindow.Write write = window.begin(now);
        return slotTime -> admitAfter(() -> window.end(write, slotTime, nanoClock.getAsLong()), false);
    }

    /** Hands a place to {@code admitted}, now or later, or refuses the caller. {@code admitted} must not block. */
    public void enter(Caller caller, Consumer<Place> admitted) {
        enter(waiting, caller, admitted);
    }

    /**
     * Like {@link #enter}, for work that has begun. It goes ahead of new work and is not shed, so that a backlog further
     * on holds new work back in this queue. The caller bounds how many there are.
     */
    public void reenter(Caller caller, Consumer<Place> admitted) {
        enter(returning, caller, admitted);
    }

    private void enter(FairQueue<Waiter> queue, Caller caller, Consumer<Place> admitted) {
        Place place;
        Waiter shed = null;
        int stillWaiting = 0;
        synchronized (this) {
            place = queue.equals(returning) && hasRoomFor(caller) ? take(caller) : tryEnter(caller);
            if (place == null) {
                queue.add(
                        caller.table(),
                        caller.client(),
                        caller.kind(),
                        new Waiter(caller, admitted, nanoClock.getAsLong()));
                if (waiting.size() > (isShedding() ? inOverload.maxWaiting : maxWaiting)) {
                    shed = waiting.removeGreediest(!overload.isOverloaded());
                    stillWaiting = waiting.size();
                    noteLost(1);
                }
            }
        }
        if (place != null) {
            admitted.accept(place);
        } else if (shed != null) {
            refuse(shed, stillWaiting + " requests are already waiting");
        }
    }

    /** Refuses who has waited too long, and frees the places of stalled clients for those who still wait. */
    void enforceDeadlines() {
        long now = nanoClock.getAsLong();
        Duration limit;
        List<Waiter> overdue;
        List<Waiter> overdueReturns;
        int wanted;
        admitAfter(() -> reviewOverload(now), false);
        synchronized (this) {
            if (isShedding()) {
                windows.values().forEach(window -> window.noteOverload(now));
            }
            windows.values().removeIf(window -> window.isIdle(now));
            limit = isShedding() ? inOverload.maxWait : maxWait;
            overdue = waiting.removeOverdue(waiter -> now - waiter.sinceNanos > limit.toNanos());
            noteLost(overdue.size());
            overdueReturns = returning.removeOverdue(waiter -> now - waiter.sinceNanos > maxWait.toNanos());
            wanted = waiting();
        }
        refuseAfter(limit, overdue);
        refuseAfter(maxWait, overdueReturns);
        cutOffStalled(wanted);
    }

    private void reviewOverload(long nowNanos) {
        if (overload.review(nowNanos)) {
            windows.values().forEach(window -> window.notePatience(nowNanos));
        }
    }

    /** Cuts off up to so many stalled clients, since others wait for what they hold. */
    public void cutOffStalled(int count) {
        Set<Place> holders;
        synchronized (this) {
            holders = count == 0 ? Set.of() : new HashSet<>(taken);
        }
        int wanted = count;
        for (Place stalled;
                wanted > 0 && (stalled = SlowClientPolicy.worst(holders, place -> place.caller)) != null;
                wanted--) {
            holders.remove(stalled);
            stalled.wasCutOff = true;
            stalled.caller.cutOff();
        }
    }

    private void noteLost(int count) {
        overload.noteLost(count, nanoClock.getAsLong());
        endOverloadIfEmpty();
    }

    private void endOverloadIfEmpty() {
        if (waiting.size() == 0) {
            overload.noteEmptyQueue();
        }
    }

    private void refuseAfter(Duration wait, List<Waiter> waiters) {
        waiters.forEach(waiter -> refuse(waiter, "this request waited " + wait.toSeconds() + " s"));
    }

    private void refuse(Waiter waiter, String cause) {
        waiter.caller.refuse(new Refusal("The coordinator is overloaded: " + cause + " in its '" + name
                + "' lane. Nothing was written. Try again, or use another coordinator."));
    }

    private boolean mayBegin(Caller caller) {
        return hasRoomFor(caller)
                && (windows.isEmpty() || !isHeldBack(Kind.of(caller)))
                && !(holdsBulkBack && caller.isBulk() && takenByKind.containsKey(Kind.of(caller)));
    }

    private boolean isHeldBack(Kind kind) {
        WriteWindow window = windows.get(kind);
        return window != null && window.holdsBack(takenByKind.getOrDefault(kind, 0), nanoClock.getAsLong());
    }

    private boolean hasRoomFor(Caller caller) {
        int free = places - taken.size();
        if (hasRoomForGuest()) {
            return !takenByTable.containsKey(caller.table());
        }
        return takenByTable.getOrDefault(caller.table(), 0) < HELD_PER_FREE_BY_TABLE * free
                && (!limitsKinds || hasRoomFor(Kind.of(caller), free));
    }

    private boolean hasRoomForGuest() {
        return takesGuest && taken.size() == places && takenByTable.size() == 1;
    }

    private boolean hasRoomFor(Kind kind, int free) {
        int held = takenByKind.getOrDefault(kind, 0);
        Long proved = provedQuickNanos.get(kind);
        return held < free || (held < places / 2 && proved != null && nanoClock.getAsLong() - proved < QUICK_NANOS);
    }

    private Place take(Caller caller) {
        Place place = new Place(caller);
        taken.add(place);
        takenByTable.merge(caller.table(), 1, Integer::sum);
        takenByKind.merge(place.kind, 1, Integer::sum);
        return place;
    }

    private void vacate(Place place) {
        if (!taken.remove(place)) {
            return;
        }
        takenByTable.computeIfPresent(place.kind.table, (table, count) -> count == 1 ? null : count - 1);
        long now = nanoClock.getAsLong();
        if (takenByKind.computeIfPresent(place.kind, (kind, count) -> count == 1 ? null : count - 1) == null) {
            provedQuickNanos.remove(place.kind);
        } else if (now - place.sinceNanos < QUICK_NANOS) {
            provedQuickNanos.put(place.kind, now);
        }
    }

    /** Makes a change under the lock, and gives places to all for whom there is room then. */
    private void admitAfter(Runnable change, boolean newestFirst) {
        List<Runnable> admissions = new ArrayList<>();
        synchronized (this) {
            change.run();
            while (taken.size() < places || hasRoomForGuest()) {
                Waiter next = poll(newestFirst || overload.isOverloaded());
                if (next == null) {
                    break;
                }
                Place granted = take(next.caller);
                admissions.add(() -> next.admitted.accept(granted));
            }
            endOverloadIfEmpty();
        }
        admissions.forEach(Runnable::run);
    }

    private @Nullable Waiter poll(boolean newest) {
        Waiter next = returning.poll(waiter -> hasRoomFor(waiter.caller), false);
        if (next == null) {
            next = waiting.poll(waiter -> mayBegin(waiter.caller), newest);
            if (next != null) {
                overload.noteAdmitted();
            }
        }
        return next;
    }

    /** The right to run. Closing it again does nothing. */
    public final class Place implements AutoCloseable {
        private final Caller caller;
        private final Kind kind;
        private final long sinceNanos = nanoClock.getAsLong();
        private volatile boolean wasCutOff;

        private Place(Caller caller) {
            this.caller = caller;
            this.kind = Kind.of(caller);
        }

        @Override
        public void close() {
            // Stalled clients come in crowds, and each would cost all behind it the grace period again.
            admitAfter(() -> vacate(this), wasCutOff);
        }
    }

    /** Thousands may be made in a second, and none is thrown. */
    private static final class Refusal extends LedgerlineException {
        private static final long serialVersionUID = 1;

        Refusal(String detail) {
            super(ErrorCode.BUSY, detail);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    private record Kind(String table, String name) {
        static Kind of(Caller caller) {
            return new Kind(caller.table(), caller.kind());
        }
    }

    private record Waiter(Caller caller, Consumer<Place> admitted, long sinceNanos) {}
}
