package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether to give up a peer that answers, but reports trouble with the store. Its successor would start cold on
 * the same store, so this process must first show that the store serves it three times as fast. A sequencer that is only
 * {@linkplain Health#STUCK stuck} also gets twice the time for each term of the last minute. Only timing depends on it.
 * Thread-safe.
 */
final class Challenge {
    /** A peer has waited about this long for the store before it says so. */
    private static final Duration REPORTED_AFTER = Duration.ofSeconds(1);

    private static final int TIMES_FASTER = 3;
    private static final Duration QUICK = REPORTED_AFTER.dividedBy(TIMES_FASTER);
    private static final Duration LOOKS_APART = Duration.ofMillis(10);

    /** Reports that lie further apart are of different troubles. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofMillis(2500);

    private static final Duration RECENT = Duration.ofMinutes(1);
    private static final int MOST_DOUBLINGS = 4;

    private final TableLog table;
    private final Platform platform;
    private final StoreProbe probe;
    private final Map<String, Trouble> troubles = new HashMap<>();
    private final Deque<Long> termsNanos = new ArrayDeque<>();
    private Entry.@Nullable Fence term;

    private static final class Trouble {
        final long sinceNanos;
        long reportedNanos;
        /** It has failed a request, which no ping can take back. */
        boolean hasFailed;

        boolean isUpheld;

        Trouble(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    Challenge(TableLog table, StoreProbe probe) {
        this.table = table;
        this.platform = table.storage().platform();
        this.probe = probe;
    }

    /** Whether to give the peer up, by what is known now. Does not wait. */
    boolean givesUp(String address, Health health) {
        if (health == Health.SILENT) {
            return true;
        } else if (health == Health.SOUND) {
            noteSound(address);
            return false;
        }
        Trouble trouble = noteTrouble(address);
        Duration waited = REPORTED_AFTER.plusNanos(platform.nanoTime() - trouble.sinceNanos);
        boolean isDue = health == Health.STORELESS
                || (waited.compareTo(patienceWith(address)) >= 0
                        && !table.storage().store().isThrottled());
        Duration own = isDue ? probe.measure(table, health == Health.STORELESS) : null;
        synchronized (this) {
            trouble.isUpheld |= own != null && own.multipliedBy(TIMES_FASTER).compareTo(waited) <= 0;
            return trouble.isUpheld;
        }
    }

    /** The same, but waits for a probe that may yet turn out quick. */
    boolean awaitVerdict(String address, Health health) {
        boolean givesUp = givesUp(address, health);
        for (boolean isProbing = health != Health.SOUND; isProbing && !givesUp; ) {
            isProbing = probe.mayFinishWithin(QUICK);
            if (isProbing) {
                platform.sleep(LOOKS_APART);
            }
            givesUp = givesUp(address, health);
        }
        return givesUp;
    }

    /** The peer has replied that the store failed a request. */
    synchronized void noteFailure(String address) {
        noteTrouble(address).hasFailed = true;
    }

    /** The peer has carried a request out. */
    synchronized void noteSuccess(String address) {
        troubles.remove(address);
    }

    /** Counts the term in force if it is new. The first that this process sees may be of any age. */
    synchronized void noteTerm() {
        Entry.Fence now = table.head().peek().sequencer();
        Entry.Fence before = term;
        if (now != null && !now.equals(before)) {
            long begun = before == null ? 0 : Math.min(MOST_DOUBLINGS, now.ordinal() - before.ordinal());
            for (long i = 0; i < begun; i++) {
                termsNanos.add(platform.nanoTime());
            }
            term = now;
            troubles.clear();
        }
        while (termsNanos.size() > MOST_DOUBLINGS || (!termsNanos.isEmpty() && hasPassed(RECENT, termsNanos.element()))) {
            termsNanos.remove();
        }
    }

    /** An heir that has yet to begin its term has nothing to lose. */
    private synchronized Duration patienceWith(String address) {
        Entry.Fence current = term;
        return REPORTED_AFTER.multipliedBy(
                current != null && current.address().equals(address) ? 1L << termsNanos.size() : 1);
    }

    private synchronized void noteSound(String address) {
        troubles.computeIfPresent(address, (unused, trouble) -> trouble.hasFailed ? trouble : null);
    }

    private synchronized Trouble noteTrouble(String address) {
        noteTerm();
        troubles.values().removeIf(trouble -> hasPassed(FORGOTTEN_AFTER, trouble.reportedNanos));
        Trouble trouble = troubles.computeIfAbsent(address, unused -> new Trouble(platform.nanoTime()));
        trouble.reportedNanos = platform.nanoTime();
        return trouble;
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos >= period.toNanos();
    }
}
