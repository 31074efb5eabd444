package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.platform.IoClass;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads and creates one table's slots, and keeps the floor below which they may be gone. Thread-safe. */
public final class Log {
    private static final String SLOTS = "log/";
    private static final String FLOORS = "floor/";
    private static final int SLOTS_PER_FOLDER = 4096;
    private static final int MAX_READ_AHEAD = 16;
    private static final int LISTED_SLOTS = 1000;

    private final Store store;
    private final Resources resources;

    /** When the oldest read began that no answer from the store has followed. */
    private final AtomicReference<@Nullable Long> unansweredSinceNanos = new AtomicReference<>();

    private volatile long roundTripNanos = Duration.ofMillis(50).toNanos();

    private record CacheKey(Log log, long slot) {}

    public Log(Storage storage) {
        this.store = storage.store();
        this.resources = storage.resources();
    }

    public static String nameOf(long slot) {
        return SLOTS + Ordinals.ascending(slot / SLOTS_PER_FOLDER) + "/" + Ordinals.ascending(slot);
    }

    /** Whether any slot after {@code slot} exists. */
    public boolean continuesAfter(long slot) {
        return !list(slot + 1, 1).isEmpty();
    }

    /** The numbers of up to {@code limit} existing slots, from {@code first} on. */
    public List<Long> list(long first, int limit) {
        return store.list(SLOTS, first <= 0 ? "" : nameOf(first - 1), limit).stream()
                .map(name -> Long.parseLong(name.substring(name.lastIndexOf('/') + 1)))
                .toList();
    }

    /** Returns null if the slot is absent, which a cache never decides. */
    public @Nullable Slot read(long number) {
        return read(number, true);
    }

    private @Nullable Slot read(long number, boolean keep) {
        Slot cached = resources.cache().peek(new CacheKey(this, number));
        if (cached != null) {
            return cached;
        }
        byte[] bytes =
                watched(() -> Optional.ofNullable(store.read(nameOf(number)))).orElse(null);
        return bytes == null ? null : keep ? open(number, bytes) : decode(number, bytes);
    }

    /** Decodes a slot's stored bytes, wherever they came from. */
    public Slot open(long number, byte[] bytes) {
        return remember(decode(number, bytes), bytes.length);
    }

    private static Slot decode(long number, byte[] bytes) {
        Slot slot = Envelope.SLOT.open(nameOf(number), bytes, Slot.class);
        if (slot.number() != number) {
            throw new CorruptException(nameOf(number), "it holds slot " + slot.number());
        }
        return slot;
    }

    /** Whether reads have been failing or hanging for longer than {@code period}. */
    public boolean hasBeenSilentFor(Duration period) {
        Long since = unansweredSinceNanos.get();
        return since != null && resources.platform().nanoTime() - since > period.toNanos();
    }

    /** Reads the first slot, which is small and never deleted, to learn whether the store answers and how fast. */
    public void sound() {
        long startNanos = resources.platform().nanoTime();
        IoClass.LOG.run(() -> watched(() -> Optional.ofNullable(store.read(nameOf(0)))));
        roundTripNanos = Math.min(resources.platform().nanoTime() - startNanos, roundTripNanos * 5 / 4 + 100_000);
    }

    /** About the least that a request to the store has lately taken. */
    public Duration roundTrip() {
        return Duration.ofNanos(roundTripNanos);
    }

    /** Reads a slot that is known to have been written. */
    public Slot require(long number) {
        Slot slot = read(number);
        if (slot == null) {
            throw new CorruptException(nameOf(number), "it is missing");
        }
        return slot;
    }

    /**
     * Hands the slots from {@code first} to {@code last} to {@code reader}, in order, until it returns false or a slot
     * is absent. The longer it goes on, the further it reads ahead.
     */
    public void readFrom(long first, long last, Predicate<Slot> reader) {
        readInRounds(first, last, true, reader);
    }

    /** Like {@link #readFrom}, for slots that nobody is likely to want again, and that would only crowd the cache. */
    public void readOnceFrom(long first, long last, Predicate<Slot> reader) {
        readInRounds(first, last, false, reader);
    }

    /**
     * Hands {@code reader} the slots from {@code first} up to one that is absent, and returns how many there were.
     *
     * <p>A remote store is asked for a listing first. A reader that asked for slots in turn would chase a busy log
     * without reaching its end, and on some servers a read of the absent slot holds up the write that fills it.
     */
    public long readToEnd(long first, Consumer<Slot> reader) {
        Predicate<Slot> all = slot -> {
            reader.accept(slot);
            return true;
        };
        if (!store.isRemote()) {
            return readInRounds(first, Long.MAX_VALUE - 1, true, all) - first;
        }
        for (long next = first; ; ) {
            long from = next;
            List<Long> listed = watched(() -> list(from, LISTED_SLOTS));
            long last = listed.isEmpty() ? from - 1 : listed.get(listed.size() - 1);
            next = readInRounds(from, last, true, all);
            if (next <= last || listed.size() < LISTED_SLOTS) {
                return next - first;
            }
        }
    }

    /** Returns the number of the slot at which it stopped. */
    private long readInRounds(long first, long last, boolean keep, Predicate<Slot> reader) {
        long next = first;
        while (next <= last) {
            long from = next;
            // A round costs a remote store's latency whatever its width, and a local one the threads that it wakes.
            long width = store.isRemote() ? MAX_READ_AHEAD : (from - first) / 2;
            int count = (int) Math.min(last - from + 1, Math.max(1, Math.min(width, MAX_READ_AHEAD)));
            @Nullable Slot[] slots = new Slot[count];
            if (count == 1) {
                slots[0] = read(from, keep);
            } else {
                resources.cores().forEachBlocking(count, i -> slots[i] = read(from + i, keep));
            }
            for (Slot slot : slots) {
                if (slot == null || !reader.test(slot)) {
                    return next;
                }
                next++;
            }
        }
        return next;
    }

    /**
     * The first slot from {@code low} to {@code high} whose {@code key} is at least {@code target}, or
     * {@code high + 1}. Keys rise about evenly, so every other probe is an interpolation.
     */
    public long search(long low, long high, ToLongFunction<Slot> key, long target) {
        long lowKey = key.applyAsLong(require(low));
        long highKey = key.applyAsLong(require(high));
        if (lowKey >= target || highKey < target) {
            return lowKey >= target ? low : high + 1;
        }
        for (boolean interpolate = true; high - low > 1; interpolate = !interpolate) {
            double share = interpolate ? (target - 0.5 - (double) lowKey) / (double) (highKey - lowKey) : 0.5;
            long probe = Math.max(low + 1, Math.min(high - 1, low + (long) (share * (double) (high - low))));
            long probeKey = key.applyAsLong(require(probe));
            if (probeKey >= target) {
                high = probe;
                highKey = probeKey;
            } else {
                low = probe;
                lowKey = probeKey;
            }
        }
        return high;
    }

    /**
     * Tries to fill a slot. Repeating a call that failed is safe, and the only way to learn its outcome.
     *
     * @return whether the slot now durably holds exactly {@code slot}, from this call or an earlier one
     * @throws StoreException if the outcome is unknown
     */
    public boolean fill(Slot slot) {
        return fill(slot, Envelope.SLOT.seal(slot));
    }

    /** Like {@link #fill(Slot)}, for a slot that has been sealed into {@code bytes}. */
    public boolean fill(Slot slot, byte[] bytes) {
        String name = nameOf(slot.number());
        if (!IoClass.LOG.call(() -> store.create(name, ByteBuffer.wrap(bytes)))) {
            if (!Arrays.equals(bytes, store.read(name))) {
                return false;
            }
            store.makeDurable(name);
        }
        // One slow read does not make a store silent that takes writes.
        unansweredSinceNanos.set(null);
        remember(slot, bytes.length);
        return true;
    }

    /** Drops slots from the cache that nobody is likely to read again. */
    public void forget(long first, long last) {
        for (long slot = Math.max(first, last - SLOTS_PER_FOLDER); slot <= last; slot++) {
            resources.cache().remove(new CacheKey(this, slot));
        }
    }

    /** A slot can be visible before it is durable. Its predecessors always are, or it would not have been written. */
    public void makeDurable(long slot) {
        store.makeDurable(nameOf(slot));
    }

    /** The first slot that cleanup is sure not to have touched. */
    public long floor() {
        List<String> newest = watched(() -> store.list(FLOORS, "", 1));
        return newest.isEmpty() ? 0 : Ordinals.parseDescending(newest.get(0).substring(FLOORS.length()));
    }

    /** Must return before anything below {@code slot} is deleted. */
    public void raiseFloor(long slot) {
        String name = FLOORS + Ordinals.descending(slot);
        Envelope.FLOOR.create(store, name, slot);
        store.delete(store.list(FLOORS, name, 1000));
    }

    private <T> T watched(Supplier<T> read) {
        unansweredSinceNanos.compareAndSet(null, resources.platform().nanoTime());
        T answer = read.get();
        unansweredSinceNanos.set(null);
        return answer;
    }

    private Slot remember(Slot slot, int bytes) {
        // Decoded, and with its inline runs opened, a slot takes several times its stored size.
        resources.cache().put(new CacheKey(this, slot.number()), slot, 2048 + 3L * bytes);
        return slot;
    }
}
