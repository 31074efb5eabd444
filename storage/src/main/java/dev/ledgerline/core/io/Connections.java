package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the calls in flight. A class may begin one only while fewer than its limit are under way, so the top of the
 * range is reserved for the log, and the middle for the foreground. Waiting calls go by class, then by arrival.
 * But on a slow store many logs could fill the range for good, so the foreground goes first while it holds under a quarter.
 *
 * <p>A store may hang for some tables only. So a table's log holds at most a multiple of what is free, tables whose logs
 * are silent stay out of the top of the range, and the classes of the other tables divide what those leave. The last
 * place is for calls outside all tables, which tell whether the store as a whole is lost.
 *
 * <p>While it is, the logs' calls pile up, and few of them are still wanted when it comes back. So one that came
 * while no call at all was answered, and has waited a second, goes behind the others. Thread-safe.
 */
final class Connections {
    private static final int LOG_CALLS_PER_FREE = 2;

    /** A log that has had no answer for this long keeps to the limits of a silent one, which it may turn out to be. */
    private static final long DOUBT_NANOS = Duration.ofMillis(150).toNanos();

    private static final long SILENCE_NANOS = Duration.ofMillis(500).toNanos();
    private static final long OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SHORTAGE_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long THROTTLING_NANOS = Duration.ofSeconds(1).toNanos();

    /** The calls of one table. It is kept while any is in flight or waiting. */
    private static final class Share {
        final String table;
        int calls;
        int held;
        int heldByLog;

        @Nullable
        Long unansweredSinceNanos;

        Share(String table) {
            this.table = table;
        }

        long silentNanos(long nowNanos) {
            return table.isEmpty() || unansweredSinceNanos == null ? 0 : nowNanos - unansweredSinceNanos;
        }
    }

    /** One call's place, or its claim to one. */
    final class Place {
        private final Share share;
        private final IoClass ioClass;
        private final long arrival = arrivals++;
        private final Semaphore granted = new Semaphore(0);
        private final long sinceNanos = platform.nanoTime();
        private boolean isHeld;
        private boolean isLeftOver;

        private Place(String table, IoClass ioClass) {
            this.share = shares.computeIfAbsent(table, Share::new);
            this.ioClass = ioClass;
            share.calls++;
        }

        /** @param answered whether the store gave an answer */
        void release(boolean answered) {
            synchronized (Connections.this) {
                if (isHeld) {
                    vacate();
                    if (answered) {
                        noteAnswer(platform.nanoTime());
                    }
                    if (ioClass == IoClass.LOG && answered) {
                        share.unansweredSinceNanos = share.heldByLog == 0 ? null : platform.nanoTime();
                    }
                    forget(this);
                    grant();
                }
            }
        }

        /** If its table is silent, gives the place up and waits for another. Returns false if none came in time. */
        boolean requeueIfSilent() {
            synchronized (Connections.this) {
                if (!isHeld || share.silentNanos(platform.nanoTime()) <= SILENCE_NANOS) {
                    return isHeld;
                }
                vacate();
                waiting.add(this);
                grant();
            }
            return await();
        }

        void throttled() {
            throttledUntilNanos = platform.nanoTime() + THROTTLING_NANOS;
        }

        private boolean await() {
            if (granted.tryAcquire()) {
                return true;
            } else if (ioClass == IoClass.LOG) {
                shortUntilNanos = platform.nanoTime() + SHORTAGE_NANOS;
            }
            return platform.acquire(granted, ioClass.deadline()) || (!withdraw(this) && granted.tryAcquire());
        }

        private boolean hasBecomeLeftOver(long nowNanos) {
            return ioClass == IoClass.LOG
                    && !isLeftOver
                    && sinceNanos - outageUntilNanos < 0
                    && nowNanos - sinceNanos > OUTAGE_NANOS;
        }

        private void vacate() {
            isHeld = false;
            inFlight--;
            share.held--;
            heldByForeground -= ioClass == IoClass.FOREGROUND ? 1 : 0;
            share.heldByLog -= ioClass == IoClass.LOG ? 1 : 0;
        }
    }

    private final Platform platform;
    private final int most;
    private final Map<String, Share> shares = new HashMap<>();
    private final NavigableSet<Place> waiting =
            new TreeSet<>(Comparator.<Place, IoClass>comparing(place -> place.ioClass)
                    .thenComparing(place -> place.isLeftOver)
                    .thenComparingLong(place -> place.arrival));
    private int inFlight;
    private int heldByForeground;
    private long arrivals;
    private long unansweredSinceNanos;
    private long outageUntilNanos;
    private volatile long shortUntilNanos;
    private volatile long throttledUntilNanos;

    Connections(Platform platform, int most) {
        this.platform = platform;
        this.most = most;
        this.shortUntilNanos = platform.nanoTime();
        this.outageUntilNanos = platform.nanoTime();
        this.throttledUntilNanos = shortUntilNanos;
    }

    /** Whether a call of a log has had to queue in the last few seconds, or any has been throttled. */
    boolean wereShortLately() {
        return platform.nanoTime() - shortUntilNanos < 0 || wereThrottledLately();
    }

    private boolean wereThrottledLately() {
        return platform.nanoTime() - throttledUntilNanos < 0;
    }

    int most() {
        return most;
    }

    /**
     * Waits for up to the class's deadline.
     *
     * @param table empty for a call outside all tables
     */
    Place take(String table, IoClass ioClass) {
        Place place = ask(table, ioClass);
        if (!place.await()) {
            throw new NoAnswerException("too many other calls were waiting for the store");
        }
        return place;
    }

    /** For a second copy of a call, which stays out of the top of the range. Returns null instead of waiting. */
    synchronized @Nullable Place tryTake(String table, IoClass ioClass) {
        if (inFlight >= most * 6 / 8 || wereThrottledLately()) {
            return null;
        }
        Place place = ask(table, ioClass);
        return withdraw(place) ? null : place;
    }

    synchronized boolean isCrowded() {
        return !waiting.isEmpty() && waiting.first().ioClass.compareTo(IoClass.FOREGROUND) <= 0;
    }

    synchronized int waiting() {
        return waiting.size();
    }

    private synchronized Place ask(String table, IoClass ioClass) {
        if (shares.isEmpty()) {
            unansweredSinceNanos = platform.nanoTime();
        }
        Place place = new Place(table, ioClass);
        waiting.add(place);
        grant();
        return place;
    }

    /** Returns false if it has been given a connection meanwhile. */
    private synchronized boolean withdraw(Place place) {
        boolean withdrawn = waiting.remove(place);
        if (withdrawn) {
            forget(place);
        }
        return withdrawn;
    }

    private void forget(Place place) {
        if (--place.share.calls == 0) {
            shares.remove(place.share.table);
        }
    }

    private void grant() {
        if (waiting.isEmpty()) {
            return;
        }
        long now = platform.nanoTime();
        putLeftOversLast(now);
        grantForegroundsQuarter(now);
        int heldBySilent = 0;
        for (Share share : shares.values()) {
            heldBySilent += share.silentNanos(now) > SILENCE_NANOS ? share.held : 0;
        }
        for (Iterator<Place> each = waiting.iterator(); each.hasNext() && inFlight < most; ) {
            Place place = each.next();
            Share share = place.share;
            long silentNanos = share.silentNanos(now);
            int limit = silentNanos > DOUBT_NANOS ? limitWhileSilent(place) : limitOf(place, heldBySilent);
            // Tables that have recovered must leave room for the others to find out that they have too.
            if (inFlight < (place.isLeftOver ? Math.min(limit, most * 6 / 8) : limit)) {
                each.remove();
                heldBySilent += silentNanos > SILENCE_NANOS ? 1 : 0;
                give(place, now);
            }
        }
    }

    private void noteAnswer(long nowNanos) {
        noteAnyOutage(nowNanos);
        unansweredSinceNanos = nowNanos;
    }

    private void noteAnyOutage(long nowNanos) {
        if (nowNanos - unansweredSinceNanos > OUTAGE_NANOS) {
            outageUntilNanos = nowNanos;
        }
    }

    private void putLeftOversLast(long nowNanos) {
        noteAnyOutage(nowNanos);
        for (Place first = waiting.first(); first.hasBecomeLeftOver(nowNanos); first = waiting.first()) {
            waiting.remove(first);
            first.isLeftOver = true;
            waiting.add(first);
        }
    }

    private void grantForegroundsQuarter(long nowNanos) {
        for (Iterator<Place> each = waiting.iterator();
                each.hasNext() && heldByForeground < most / 4 && inFlight < most - 1; ) {
            Place place = each.next();
            if (place.ioClass == IoClass.FOREGROUND && place.share.silentNanos(nowNanos) <= DOUBT_NANOS) {
                each.remove();
                give(place, nowNanos);
            }
        }
    }

    private void give(Place place, long nowNanos) {
        Share share = place.share;
        place.isHeld = true;
        inFlight++;
        share.held++;
        heldByForeground += place.ioClass == IoClass.FOREGROUND ? 1 : 0;
        if (place.ioClass == IoClass.LOG) {
            share.heldByLog++;
            share.unansweredSinceNanos = share.unansweredSinceNanos == null ? nowNanos : share.unansweredSinceNanos;
        }
        place.granted.release();
    }

    /** A table that has recovered finds that out by one call, which need not wait behind those of the others. */
    private int limitWhileSilent(Place place) {
        return Math.min(limitOf(place, 0), most * (place.share.heldByLog == 0 ? 7 : 6) / 8);
    }

    private int limitOf(Place place, int heldBySilent) {
        int left = most - heldBySilent;
        return switch (place.ioClass) {
            case LOG -> place.share.table.isEmpty() ? most : most - 1 - place.share.heldByLog / LOG_CALLS_PER_FREE;
            case FOREGROUND -> heldBySilent + left * 5 / 8;
            // A busy log alone can hold three eighths, and it is the one that needs compaction most.
            case BULK, FILL_AHEAD, UPKEEP ->
                heldBySilent + Math.min(left * 3 / 8 + place.share.heldByLog, left * 9 / 16);
        };
    }
}
