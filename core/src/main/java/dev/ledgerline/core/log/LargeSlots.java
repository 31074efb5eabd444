package dev.ledgerline.core.log;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.SharedLoads;
import dev.ledgerline.core.runtime.IoClass;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the slots of megabytes in memory few, however many threads want them and whether or not the cache has room. Thread-safe. */
final class LargeSlots {
    static final int LARGE_BYTES = 128 << 10;

    /** The stored bytes, and what they usually decode to. */
    private static final int HELD_BYTES_PER_BYTE = 4;

    /** At worst, for the epochs of apps with short names. */
    private static final int DECODED_BYTES_PER_BYTE = 10;

    /** A slot's size, and the slot itself if the request for that brought it. */
    record Look(long storedBytes, @Nullable Slot slot) {}

    private record Content(SlotName name, int checksum) {}

    private final Cache cache;
    private final SharedLoads loads;
    private final Allowance allowance;
    private final Map<Content, Slot> inUse = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .<Content, Slot>build()
            .asMap();

    LargeSlots(Resources resources) {
        this.cache = resources.cache();
        this.allowance = resources.largeSlots();
        this.loads = new SharedLoads(resources.platform());
    }

    Room newRoom() {
        return new Room();
    }

    /** One reader's memory for the slot that it has in hand, until it takes the next. For one thread at a time. */
    final class Room implements AutoCloseable {
        private final Loan loan = cache.newLoan();
        private Allowance.@Nullable Share share;

        /**
         * Runs {@code fetch}, which tells how many bytes it got, or takes the slot from another thread's. Unless there is
         * room for any slot, it begins with {@code look}. Absence is never shared, since that read began earlier.
         */
        Optional<Slot> read(SlotName name, Supplier<Look> look, Function<LongConsumer, Optional<Slot>> fetch) {
            close();
            Allowance.Share ample = allowance.tryTake(mostForOne());
            if (ample != null) {
                share = ample;
                return fetch.apply(bytes -> {
                    ample.keep(heldFor(bytes));
                    loan.resize(heldFor(bytes));
                });
            }
            Supplier<Optional<Slot>> counted = () -> fetch.apply(bytes -> loan.resize(heldFor(bytes)));
            // A takeover reads one slot at a time, and must not queue behind requests.
            if (IoClass.current() == IoClass.LOG) {
                return counted.get();
            }
            Look found = look.get();
            if (found.storedBytes < LARGE_BYTES) {
                return Optional.ofNullable(found.slot).or(counted);
            }
            return loads.get(name, () -> {
                        awaitFor(found.storedBytes);
                        return counted.get();
                    })
                    .or(counted);
        }

        void awaitFor(long storedBytes) {
            close();
            if (storedBytes >= LARGE_BYTES && IoClass.current() != IoClass.LOG) {
                share = allowance.take(heldFor(storedBytes));
            }
            loan.resize(heldFor(storedBytes));
        }

        @Override
        public void close() {
            loan.close();
            if (share != null) {
                share.close();
                share = null;
            }
        }
    }

    private long heldFor(long storedBytes) {
        return storedBytes < LARGE_BYTES ? 0 : Math.min(mostForOne(), HELD_BYTES_PER_BYTE * storedBytes);
    }

    /** So one slow reader does not stop the others. */
    private long mostForOne() {
        return allowance.totalBytes() / 2;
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
