package dev.ledgerline.core.log;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.SharedLoads;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Keeps the copies of a slot of megabytes few, however many threads want it and whether or not the cache has room. Thread-safe. */
final class LargeSlots {
    private static final int LARGE_BYTES = 128 << 10;

    /** So many threads may read one slot at once without first asking for its size. */
    private static final int UNSHARED_READERS = 2;

    /** At worst, for the epochs of apps with short names. */
    private static final int DECODED_BYTES_PER_BYTE = 10;

    private record Content(SlotName name, int checksum) {}

    private final Cache cache;
    private final SharedLoads loads;
    private final Map<SlotName, Integer> readers = new ConcurrentHashMap<>();
    private final Map<Content, Slot> inUse = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .<Content, Slot>build()
            .asMap();

    LargeSlots(Resources resources) {
        this.cache = resources.cache();
        this.loads = new SharedLoads(resources.platform());
    }

    /** Runs {@code fetch}, or takes the slot from another thread's. Absence is never shared, since that read began earlier. */
    Optional<Slot> read(SlotName name, LongSupplier storedBytes, Supplier<Optional<Slot>> fetch) {
        int count = readers.merge(name, 1, Integer::sum);
        try {
            return count > UNSHARED_READERS && storedBytes.getAsLong() >= LARGE_BYTES
                    ? loads.get(name, fetch).or(fetch)
                    : fetch.get();
        } finally {
            readers.computeIfPresent(name, (same, left) -> left == 1 ? null : left - 1);
        }
    }

    /** Runs {@code decode}, unless some thread still holds what these bytes decode to. */
    Slot decode(SlotName name, byte[] bytes, Supplier<Slot> decode) {
        if (bytes.length < LARGE_BYTES || !Envelope.SLOT.isIntact(bytes)) {
            return decode.get();
        }
        Content content = new Content(name, Envelope.checksumIn(bytes));
        return loads.get(content, () -> {
            Slot slot = inUse.get(content);
            if (slot == null) {
                slot = cache.whileLoading((long) DECODED_BYTES_PER_BYTE * bytes.length, decode);
                inUse.put(content, slot);
            }
            return slot;
        });
    }
}
