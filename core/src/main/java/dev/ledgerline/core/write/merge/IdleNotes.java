package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a merge's idle time from one sequencer to the next. Thread-safe.
 *
 * <p>A note is an empty object. Its name holds the idle minutes and how many tasks lacked a result, so a new result
 * outdates it. A renewed lease is noted before it is confirmed. Later terms' notes list first, whenever they land.
 */
final class IdleNotes {
    private static final long MINUTE_MILLIS = 60_000;
    private static final Note NONE = new Note(0, -1);

    private final Store store;
    private final String prefix;
    private final long termSlot;
    private final AtomicLong written = new AtomicLong();

    /** What earlier terms have counted. Null until it has been read. */
    private volatile @Nullable Note inherited;

    /** Negative while an earlier term's note may be the first. */
    private volatile long notedMinutes;

    private record Note(long minutes, int missing) {}

    /** @param termSlot any slot of this term, the same for all its notes */
    IdleNotes(Store store, RunId merge, long termSlot, boolean isInherited) {
        this.store = store;
        this.prefix = merge.objectName("idle-");
        this.termSlot = termSlot;
        this.inherited = isInherited ? null : NONE;
        this.notedMinutes = isInherited ? -1 : 0;
    }

    void noteLease(int missing) {
        synchronized (this) {
            inherited = NONE;
        }
        if (notedMinutes != 0) {
            write(written.incrementAndGet(), 0, missing);
        }
    }

    /** Notes and returns the idle time over all terms. One thread at a time. */
    long update(LongSupplier ownIdleMillis, int missing) {
        // Drawn first, so that the note of a lease that this count misses lists before it.
        long number = written.incrementAndGet();
        Note earlier = inherited();
        long ownMillis = ownIdleMillis.getAsLong();
        long idleMillis = ownMillis + (earlier.missing() == missing ? earlier.minutes() * MINUTE_MILLIS : 0);
        if (idleMillis / MINUTE_MILLIS != notedMinutes && (ownMillis >= MINUTE_MILLIS || notedMinutes > 0)) {
            write(number, idleMillis / MINUTE_MILLIS, missing);
        }
        return idleMillis;
    }

    private Note inherited() {
        Note known = inherited;
        if (known == null) {
            List<String> first = store.list(prefix, "", 1);
            Note read = first.isEmpty() ? NONE : parse(first.get(0));
            synchronized (this) {
                known = inherited == null ? read : NONE;
                inherited = known;
            }
        }
        return known;
    }

    private Note parse(String name) {
        String[] fields = name.substring(prefix.length()).split("-", -1);
        return new Note(Long.parseLong(fields[2]), Integer.parseInt(fields[3]));
    }

    private void write(long number, long minutes, int missing) {
        // A write that fails may land all the same.
        notedMinutes = Long.MAX_VALUE;
        String order = Ordinals.descending(termSlot) + "-" + Ordinals.descending(number);
        store.create(prefix + order + "-" + minutes + "-" + missing, ByteBuffer.allocate(0));
        notedMinutes = minutes;
    }
}
