package dev.ledgerline.core.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.store.Span;
import java.nio.ByteBuffer;

/** Ranges that were fetched or borrowed to the byte, on the local disk. The oldest go first. Thread-safe. */
final class SmallRanges {
    private static final int SHARE_OF_DISK = 16;
    private static final int HEAP_BYTES_PER_OBJECT = 256;
    private static final int HEAP_BYTES_PER_RANGE = 16;

    private final RangeLog log;
    private final Cache<CachedObject, RangeMap> maps;

    private interface Visitor {
        boolean visit(long position, int done, int length);
    }

    SmallRanges(LocalDisk disk, long heapBytes) {
        this.log = new RangeLog(disk, disk.capBytes() / SHARE_OF_DISK);
        this.maps = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapBytes)
                .<CachedObject, RangeMap>weigher(
                        (object, map) -> HEAP_BYTES_PER_OBJECT + HEAP_BYTES_PER_RANGE * map.capacity())
                .build();
    }

    long capacityBytes() {
        return log.capacityBytes();
    }

    boolean has(CachedObject object, Span span) {
        return visit(object, span, (position, done, length) -> log.has(position));
    }

    boolean read(CachedObject object, long offset, byte[] into, int at, int length) {
        return visit(
                object,
                new Span(offset, length),
                (position, done, count) -> log.read(position, into, at + done, count));
    }

    private boolean visit(CachedObject object, Span span, Visitor visitor) {
        RangeMap map = maps.getIfPresent(object);
        if (map == null || !LocalCopy.isCacheable(span)) {
            return false;
        }
        for (int done = 0; done < span.length(); ) {
            RangeMap.Rest rest = map.from((int) span.offset() + done);
            int count = Math.min(rest.length(), (int) span.length() - done);
            if (count == 0 || !visitor.visit(rest.position(), done, count)) {
                return false;
            }
            done += count;
        }
        return true;
    }

    /** Does nothing if the disk has no room. */
    void add(CachedObject object, long offset, ByteBuffer bytes) {
        Span span = new Span(offset, bytes.remaining());
        long position = LocalCopy.isCacheable(span) ? log.append(bytes) : -1;
        if (position >= 0) {
            maps.asMap().compute(object, (same, known) -> {
                RangeMap map = known == null ? new RangeMap() : known;
                map.add((int) offset, (int) span.end(), position, log::has);
                return map;
            });
        }
    }

    void drop(CachedObject object) {
        maps.invalidate(object);
    }
}
