package dev.ledgerline.core.log;

import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and decodes a log's slots by their names, and keeps recent ones in memory and on the local disk. Thread-safe. */
final class SlotObjects {
    private static final int CHECKED_BYTES = 16 << 10;

    private final Store store;
    private final @Nullable RecentObjects copies;
    private final Resources resources;
    private final Terms terms;
    private final Strays strays;
    private final Silence silence;
    private final LargeSlots large;

    private record CacheKey(SlotObjects log, SlotName name) {}

    @SuppressWarnings("ArrayRecordComponent")
    record Measured(long size, byte @Nullable [] bytes) {}

    SlotObjects(Storage storage, Store store, Terms terms, Strays strays, Silence silence) {
        this.store = store;
        this.copies = storage.recent();
        this.resources = storage.resources();
        this.terms = terms;
        this.strays = strays;
        this.silence = silence;
        this.large = new LargeSlots(resources);
    }

    @Nullable
    Slot cached(SlotName name) {
        return resources.cache().peek(new CacheKey(this, name));
    }

    boolean hasCopy(SlotName name) {
        return copies != null && copies.has(new CacheKey(this, name));
    }

    @Nullable
    Slot readCopy(SlotName name) {
        byte[] bytes = copyOf(name);
        return bytes == null ? null : decode(name, bytes);
    }

    byte @Nullable [] copyOf(SlotName name) {
        return copies == null ? null : copies.get(new CacheKey(this, name));
    }

    @Nullable
    Slot read(SlotName name, boolean keep, LargeSlots.Room room) {
        Slot cached = cached(name);
        if (cached != null) {
            return cached;
        }
        return room.read(name, () -> look(name, keep), got -> Optional.ofNullable(fetch(name, keep, got)))
                .orElse(null);
    }

    private LargeSlots.Look look(SlotName name, boolean keep) {
        Measured found;
        try {
            found = silence.watch(() -> measure(name, LargeSlots.LARGE_BYTES - 1));
        } catch (CorruptException absentOrEmpty) {
            // A whole read tells which.
            silence.end();
            return new LargeSlots.Look(0, null);
        }
        byte[] bytes = found.bytes();
        return new LargeSlots.Look(found.size(), bytes == null ? null : keep ? open(name, bytes) : decode(name, bytes));
    }

    /** The request that asks a remote store for a slot's size also brings one of up to {@code smallBytes}. */
    Measured measure(SlotName name, int smallBytes) {
        if (!store.isRemote()) {
            return new Measured(store.size(name.objectName()), null);
        }
        AtomicReference<byte @Nullable []> small = new AtomicReference<>();
        long size = store.stream(name.objectName(), new Span(0, smallBytes), (offset, piece, length, whole) -> {
            if (whole <= smallBytes) {
                byte[] bytes = small.updateAndGet(begun -> begun == null ? new byte[(int) whole] : begun);
                System.arraycopy(piece, 0, bytes, (int) offset, length);
            }
        });
        return new Measured(size, small.get());
    }

    LargeSlots.Room newRoom() {
        return large.newRoom();
    }

    @Nullable
    Slot fetch(SlotName name, boolean keep) {
        return fetch(name, keep, bytes -> {});
    }

    private @Nullable Slot fetch(SlotName name, boolean keep, LongConsumer got) {
        byte[] bytes;
        try {
            bytes = silence.watch(() -> Optional.ofNullable(store.read(name.objectName())))
                    .orElse(null);
        } catch (CorruptException e) {
            // The store has answered, however long the rest takes.
            silence.end();
            return requireFit(name, Envelope.SLOT.readOversized(store, name.objectName(), Slot.class, e));
        }
        got.accept(bytes == null ? 0 : bytes.length);
        return bytes == null ? null : keep ? open(name, bytes) : decode(name, bytes);
    }

    Slot open(SlotName name, byte[] bytes) {
        return remember(name, decode(name, bytes), bytes);
    }

    Slot decode(SlotName name, byte[] bytes) {
        Slot slot = requireFit(
                name, large.decode(name, bytes, () -> Envelope.SLOT.open(name.objectName(), bytes, Slot.class)));
        return strays.include(bytes) ? slot.asStray() : slot;
    }

    boolean hasStamp(String name, Slot.Stamp stamp) {
        if (!store.isRemote()) {
            // A ranged read could go through a handle to a file that has been deleted.
            try {
                byte[] bytes = store.read(name);
                return bytes != null && Envelope.SLOT.isIntact(bytes) && stamp.equals(Slot.stampIn(bytes));
            } catch (CorruptException oversized) {
                store.distrust(name);
            }
        }
        byte[] start = new byte[CHECKED_BYTES];
        long size = store.stream(
                name,
                new Span(0, start.length),
                (offset, piece, length, whole) -> System.arraycopy(piece, 0, start, (int) offset, length));
        return (size > start.length || Envelope.SLOT.isIntact(Arrays.copyOf(start, (int) size)))
                && stamp.equals(Slot.stampIn(start));
    }

    private Slot requireFit(SlotName name, Slot slot) {
        if (slot.number() != terms.numberOf(name)) {
            throw new CorruptException(name.objectName(), "it holds slot " + slot.number());
        } else if (name.isFence() && terms.knowsAnother(name.ordinal(), slot)) {
            throw Terms.replaced(name.ordinal());
        }
        return slot;
    }

    Slot remember(SlotName name, Slot slot, byte[] bytes) {
        CacheKey key = new CacheKey(this, name);
        // Decoded, and with its inline runs opened, a slot takes several times its stored size.
        resources.cache().put(key, slot, 2048 + 3L * bytes.length + DefinitionSize.in(slot) + EpochsSize.in(slot));
        if (copies != null) {
            copies.offer(key, bytes);
        }
        return slot;
    }

    void forget(SlotName name) {
        resources.cache().remove(new CacheKey(this, name));
    }
}
