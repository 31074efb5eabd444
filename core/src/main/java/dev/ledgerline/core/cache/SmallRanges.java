package dev.ledgerline.core.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.store.Span;
import java.nio.ByteBuffer;
import java.util.List;

/** Ranges far shorter than a block that were fetched to the byte, in one local file for each object. Thread-safe. */
final class SmallRanges {
    private static final int HEAP_BYTES_PER_OBJECT = 512;
    private static final int HEAP_BYTES_PER_RANGE = 16;

    private final LocalDisk disk;
    private final Cache<CachedObject, LocalCopy> copies;

    SmallRanges(LocalDisk disk, long heapBytes) {
        this.disk = disk;
        this.copies = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapBytes)
                .<CachedObject, LocalCopy>weigher(
                        (object, copy) -> HEAP_BYTES_PER_OBJECT + HEAP_BYTES_PER_RANGE * copy.extents())
                .<CachedObject, LocalCopy>evictionListener((object, copy, cause) -> {
                    if (copy != null) {
                        copy.file().delete();
                    }
                })
                .build();
    }

    int count(CachedObject object) {
        LocalCopy copy = copies.getIfPresent(object);
        return copy == null ? 0 : copy.extents();
    }

    boolean has(CachedObject object, Span span) {
        LocalCopy copy = copies.getIfPresent(object);
        return copy != null && copy.covers(span.offset(), span.length());
    }

    boolean read(CachedObject object, long offset, byte[] into, int at, int length) {
        LocalCopy copy = copies.getIfPresent(object);
        return copy != null && copy.read(offset, into, at, length);
    }

    /** Two ranges of an object must be the same or apart. Does nothing if the disk has no room. */
    void add(CachedObject object, long offset, byte[] bytes) {
        copies.asMap().compute(object, (same, known) -> {
            LocalCopy copy =
                    known == null || known.file().isGone() ? LocalCopy.of(disk.newCacheFile(), List.of()) : known;
            long position = copy.covers(offset, 1) ? -1 : copy.file().append(ByteBuffer.wrap(bytes));
            return position < 0 ? copy : copy.with(new Span(offset, bytes.length), position);
        });
    }

    void drop(CachedObject object) {
        LocalCopy copy = copies.asMap().remove(object);
        if (copy != null) {
            copy.file().delete();
        }
    }
}
