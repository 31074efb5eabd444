package dev.ledgerline.core.log;

import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One pass over a stretch of slots, in as few rounds of requests as its memory allows. For one thread at a time. */
public final class SlotReader {
    /** Slots of any size. */
    private static final int NARROW_ROUND = 16;

    /** Slots of up to {@link #SMALL_SLOT_BYTES}, so that both kinds of round hold about as much. */
    private static final int WIDE_ROUND = 128;

    private static final int SMALL_SLOT_BYTES = 64 << 10;

    /** What the slots are read for. */
    enum Use {
        /** They go to the caches. */
        KEEP,
        /** Nobody is likely to want them again. */
        ONCE,
        /** The same, and they are known to be in the log, so that a copy on the local disk will do. */
        PAST
    }

    private final Log log;
    private final Storage storage;
    private final Use use;
    private final long first;
    private final long likelyLast;
    private final long last;
    private final Map<Long, byte[]> fetched = new ConcurrentHashMap<>();
    private long next;
    private long fetchedUpTo;

    /** @param likelyLast the slots up to here exist and will probably be wanted, so they are asked for together */
    SlotReader(Log log, Storage storage, Use use, long first, long likelyLast, long last) {
        this.log = log;
        this.storage = storage;
        this.use = use;
        this.first = first;
        this.likelyLast = Math.min(likelyLast, last);
        this.last = last;
        this.next = first;
        this.fetchedUpTo = first - 1;
    }

    /** Brings the next likely slots from a remote store, which {@link #forEachWhile} otherwise does when it gets there. */
    public void fetchAhead() {
        long end = Math.min(likelyLast, next + WIDE_ROUND - 1);
        // A few slots are better read whole, whatever their size.
        if (!storage.store().isRemote() || next <= fetchedUpTo || (use != Use.PAST && end - next < NARROW_ROUND)) {
            return;
        }
        fetchedUpTo = end;
        long[] lacking = LongStream.rangeClosed(next, end)
                .filter(number -> log.cached(number) == null && !(use == Use.PAST && log.hasCopy(number)))
                .toArray();
        storage.fetchSideBySide(lacking.length, i -> fetch(lacking[i], lacking.length <= NARROW_ROUND));
    }

    /** Hands over the slots in order, until {@code reader} returns false or one is absent. Returns that slot's number. */
    public long forEachWhile(Predicate<Slot> reader) {
        while (next <= last) {
            fetchAhead();
            Slot atHand = atHand(next);
            for (Slot slot : atHand == null ? readRound() : new Slot[] {atHand}) {
                if (slot == null || !reader.test(slot)) {
                    return next;
                }
                next++;
            }
        }
        return next;
    }

    private @Nullable Slot atHand(long number) {
        byte[] bytes = fetched.remove(number);
        if (bytes != null) {
            return use == Use.KEEP ? log.open(number, bytes) : Log.decode(number, bytes);
        }
        Slot cached = log.cached(number);
        return cached == null && use == Use.PAST ? log.readCopy(number) : cached;
    }

    private @Nullable Slot[] readRound() {
        // A round costs a remote store's latency whatever its width, and a local one the threads that it wakes.
        long width = storage.store().isRemote() ? NARROW_ROUND : Math.min((next - first) / 2, NARROW_ROUND);
        @Nullable Slot[] slots = new Slot[(int) Math.min(last - next + 1, Math.max(1, width))];
        storage.resources().cores().forEachBlocking(slots.length, i -> {
            Slot atHand = atHand(next + i);
            slots[i] = atHand == null ? log.read(next + i, use == Use.KEEP) : atHand;
        });
        return slots;
    }

    private void fetch(long number, boolean ofAnySize) {
        try {
            byte[] bytes = ofAnySize ? storage.store().read(Log.nameOf(number)) : readIfSmall(Log.nameOf(number));
            if (bytes != null) {
                fetched.put(number, bytes);
            }
        } catch (CorruptException absentOrOversized) {
            // The reader finds that out again if it gets this far.
        }
    }

    private byte @Nullable [] readIfSmall(String name) {
        AtomicReference<byte @Nullable []> whole = new AtomicReference<>();
        storage.store().stream(name, new Span(0, SMALL_SLOT_BYTES), (offset, piece, length, size) -> {
            if (size <= SMALL_SLOT_BYTES) {
                byte[] bytes = whole.updateAndGet(begun -> begun == null ? new byte[(int) size] : begun);
                System.arraycopy(piece, 0, bytes, (int) offset, length);
            }
        });
        return whole.get();
    }
}
