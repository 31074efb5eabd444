package dev.ledgerline.core.log;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.store.CorruptException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One pass over a stretch of slots, in as few rounds of requests as its memory allows. For one thread at a time. */
public final class SlotReader implements AutoCloseable {
    /** Slots that may not be wanted. */
    private static final int NARROW_ROUND = 16;

    /** Slots that are likely to be. */
    private static final int WIDE_ROUND = 128;

    /** A longer slot takes a second request to fetch ahead. */
    private static final int SMALL_SLOT_BYTES = 64 << 10;

    /** These need no share of the process's allowance, so that one reader of long slots does not slow all others. */
    private static final int UNCOUNTED_SLOT_BYTES = 8 << 10;

    /** @param memory gives back what the bytes count against */
    @SuppressWarnings("ArrayRecordComponent")
    private record Fetched(SlotName name, byte[] bytes, Runnable memory) {}

    /** What the slots are read for. */
    enum Use {
        /** They go to the caches. */
        KEEP,
        /** Nobody is likely to want them again. */
        ONCE,
        /** The same, and they are known to be in the log, so that a copy on the local disk will do. */
        PAST
    }

    private final SlotObjects objects;
    private final LargeSlots.Room room;
    private final Terms terms;
    private final Storage storage;
    private final Use use;
    private final long first;
    private final long likelyLast;
    private final long last;
    private final Map<Long, Fetched> fetched = new ConcurrentHashMap<>();
    private final Map<Long, Long> sizes = new ConcurrentHashMap<>();
    private long next;
    private long fetchedUpTo;

    /** @param likelyLast the slots up to here exist and will probably be wanted, so they are asked for together */
    SlotReader(SlotObjects objects, Terms terms, Storage storage, Use use, long first, long likelyLast, long last) {
        this.objects = objects;
        this.room = objects.newRoom();
        this.terms = terms;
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
        if (!storage.store().isRemote() || next <= fetchedUpTo || (use != Use.PAST && end - next < NARROW_ROUND)) {
            return;
        }
        fetchedUpTo = end;
        long[] lacking = LongStream.rangeClosed(next, end).filter(this::lacks).toArray();
        storage.fetchSideBySide(lacking.length, i -> fetch(lacking[i]));
    }

    /**
     * Hands over the slots in order, until {@code reader} returns false or one is absent. Returns that slot's number, and
     * closes this.
     */
    public long forEachWhile(Predicate<Slot> reader) {
        try {
            for (; next <= last; next++) {
                fetchAhead();
                Slot slot = atHand(next);
                slot = slot == null ? readRound() : slot;
                if (slot == null || !reader.test(slot)) {
                    break;
                }
            }
            return next;
        } finally {
            close();
        }
    }

    /** Drops what has been fetched. */
    @Override
    public void close() {
        fetched.values().forEach(some -> some.memory.run());
        fetched.clear();
        room.close();
    }

    private boolean lacks(long number) {
        SlotName name = terms.nameOf(number);
        return !fetched.containsKey(number)
                && objects.cached(name) == null
                && !(use == Use.PAST && objects.hasCopy(name));
    }

    /** Slots are decoded one at a time, since that can take twenty times their size. */
    private @Nullable Slot atHand(long number) {
        room.close();
        sizes.remove(number);
        SlotName name = terms.nameOf(number);
        Fetched some = fetched.remove(number);
        if (some != null) {
            try {
                if (some.name.equals(name)) {
                    room.awaitFor(some.bytes.length);
                    return use == Use.KEEP ? objects.open(name, some.bytes) : objects.decode(name, some.bytes);
                }
            } finally {
                some.memory.run();
            }
        }
        Slot cached = objects.cached(name);
        return cached == null && use == Use.PAST ? objects.readCopy(name) : cached;
    }

    /** Reads the next slot, and meanwhile fetches some that follow it. */
    private @Nullable Slot readRound() {
        // A round costs a remote store's latency whatever its width, and a local one the threads that it wakes.
        long width = storage.store().isRemote() ? NARROW_ROUND : Math.min((next - first) / 2, NARROW_ROUND);
        AtomicReference<@Nullable Slot> slot = new AtomicReference<>();
        storage.resources().cores().forEachBlocking((int) Math.min(last - next + 1, Math.max(1, width)), i -> {
            if (i == 0) {
                slot.set(objects.read(terms.nameOf(next), use == Use.KEEP, room));
            } else if (lacks(next + i)) {
                fetch(next + i);
            }
        });
        return slot.get();
    }

    /** Does nothing if there is no memory for the slot. */
    private void fetch(long number) {
        SlotName slot = terms.nameOf(number);
        String name = slot.objectName();
        Allowance.Share memory = null;
        try {
            Long known = sizes.get(number);
            SlotObjects.Measured found =
                    known != null ? new SlotObjects.Measured(known, null) : objects.measure(slot, SMALL_SLOT_BYTES);
            long size = found.size();
            if (size > UNCOUNTED_SLOT_BYTES) {
                sizes.put(number, size);
                memory = storage.resources().slotsAhead().tryTake(size);
            }
            if (size < 0 || (size > UNCOUNTED_SLOT_BYTES && memory == null)) {
                return;
            }
            byte[] bytes =
                    found.bytes() != null ? found.bytes() : storage.store().read(name);
            if (bytes != null) {
                fetched.put(number, new Fetched(slot, bytes, memory == null ? () -> {} : memory::close));
                memory = null;
            }
        } catch (CorruptException absentOrOversized) {
            // The reader finds that out again if it gets this far.
        } finally {
            if (memory != null) {
                memory.close();
            }
        }
    }
}
