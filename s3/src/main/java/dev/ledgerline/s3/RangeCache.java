package dev.ledgerline.s3;

import static dev.ledgerline.s3.CachedObject.CHUNK_BYTES;
import static dev.ledgerline.s3.CachedObject.chunkOf;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.platform.Daemons;
import dev.ledgerline.core.platform.WaitingThreads;
import dev.ledgerline.core.store.CacheFile;
import dev.ledgerline.core.store.LocalDisk;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Ranged reads of immutable objects, through the local disk. A miss fetches whole chunks, streamed into the object's
 * cache file, and threads that miss the same chunk share one request. A reader that moves through an object gets the
 * chunks ahead of it fetched in parallel, in a window as long as the stretch that it has read. Nothing here outlives
 * the process. Thread-safe.
 */
final class RangeCache {
    private static final int CHUNKS_PER_REQUEST = 4;
    private static final int LONGEST_WINDOW_CHUNKS = 32;
    private static final int READ_AHEAD_THREADS = 16;

    /** Fewer in a row are as likely to be one column's minimum and maximum as a sequential reader. */
    private static final int SEQUENTIAL_FROM_CHUNKS = 3;

    /** With the other threads that wait for S3, these still leave connections for commits. */
    private static final int FETCHING_THREADS = 40;

    /** What is fetched at once must not push itself out before it is read. */
    private static final int ROOM_BYTES_PER_FETCHED_BYTE = 16;

    private static final int COPY_BUFFER_BYTES = 32 << 10;

    /** The heap that describes cached objects, about 1 KiB each, is held to an eighth of the heap cache's size. */
    private static final int HEAP_CACHE_BYTES_PER_OBJECT = 8 << 10;

    private final Bucket bucket;
    private final LocalDisk disk;
    private final Cache<String, CachedObject> objects;
    private final ThreadPoolExecutor readers;
    private final WaitingThreads fetchers = new WaitingThreads("fetch", FETCHING_THREADS);

    private record Chunk(String key, CachedObject object, int number) {}

    RangeCache(Bucket bucket, Resources resources) {
        this.bucket = bucket;
        this.disk = resources.disk();
        this.objects = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(resources.cache().capacityBytes() / HEAP_CACHE_BYTES_PER_OBJECT)
                .<String, CachedObject>removalListener((key, object, cause) -> {
                    if (object != null) {
                        object.file().delete();
                    }
                })
                .build();
        // Reading ahead is a guess, so it is dropped when the threads fall behind.
        this.readers = new ThreadPoolExecutor(
                READ_AHEAD_THREADS,
                READ_AHEAD_THREADS,
                30,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(16 * READ_AHEAD_THREADS),
                job -> Daemons.named("read-ahead", job),
                new ThreadPoolExecutor.DiscardPolicy());
        this.readers.allowCoreThreadTimeOut(true);
    }

    LocalDisk disk() {
        return disk;
    }

    /** Returns false if the disk has no room or the object ends early, so that the caller must ask S3 itself. */
    boolean read(String key, long offset, byte[] into, int at, int length) {
        if (offset > CachedObject.CACHEABLE_BYTES - length) {
            return false;
        }
        CachedObject object = objectFor(key);
        int first = chunkOf(offset);
        int last = chunkOf(offset + length - 1);
        int behind = object.noteRead(first, last);
        if (object.read(offset, into, at, length)) {
            followReader(key, object, last, behind);
            return true;
        }
        if (!hasRoom()) {
            return false;
        }
        fetchInBackground(key, object, first + CHUNKS_PER_REQUEST, last + 1);
        followReader(key, object, last, behind);
        for (int chunk = first; chunk <= last; chunk++) {
            fetch(key, object, chunk, Math.min(CHUNKS_PER_REQUEST, last + 1 - chunk));
            object.awaitFetch(chunk);
            if (!object.has(chunk)) {
                return false;
            }
        }
        return object.read(offset, into, at, length);
    }

    /** Returns at once. */
    void readAhead(String key, long offset, long length) {
        long end = Math.min(offset + length, CachedObject.CACHEABLE_BYTES);
        if (offset >= 0 && offset < end) {
            fetchInBackground(key, objectFor(key), chunkOf(offset), chunkOf(end - 1) + 1);
        }
    }

    /** Asks nothing of S3. Returns false if any of the range is not here. */
    boolean readIfHere(String key, long offset, byte[] into, int length) {
        CachedObject object = objects.getIfPresent(key);
        return object != null && object.read(offset, into, 0, length);
    }

    void fetchAll(List<Store.Range> ranges) {
        fetchers.runAll(lackingChunks(ranges).stream()
                .<Runnable>map(chunk -> () -> fetchQuietly(chunk.key, chunk.object, chunk.number, 1))
                .toList());
    }

    private Set<Chunk> lackingChunks(List<Store.Range> ranges) {
        long most = hasRoom() ? disk.spareRoom() / ROOM_BYTES_PER_FETCHED_BYTE / CHUNK_BYTES : 0;
        Set<Chunk> lacking = new LinkedHashSet<>();
        for (Store.Range range : ranges) {
            if (range.offset() >= 0 && range.offset() <= CachedObject.CACHEABLE_BYTES - range.length()) {
                CachedObject object = objectFor(range.name());
                int last = chunkOf(range.offset() + range.length() - 1);
                for (int chunk = chunkOf(range.offset()); chunk <= last && lacking.size() < most; chunk++) {
                    if (object.lacks(chunk)) {
                        lacking.add(new Chunk(range.name(), object, chunk));
                    }
                }
            }
        }
        return lacking;
    }

    void adopt(String key, CacheFile wholeCopy) {
        objects.put(key, CachedObject.ofWholeCopy(wholeCopy));
    }

    void forget(String key) {
        objects.invalidate(key);
    }

    private CachedObject objectFor(String key) {
        CachedObject object = objects.getIfPresent(key);
        if (object != null && !object.file().isGone()) {
            return object;
        }
        if (object != null) {
            objects.asMap().remove(key, object);
        }
        return objects.asMap().computeIfAbsent(Names.checked(key), absent -> new CachedObject(disk.newCacheFile()));
    }

    /** With spills taking the disk, a chunk would be fetched only to be thrown away. */
    private boolean hasRoom() {
        return disk.spareRoom() > 2L * CHUNKS_PER_REQUEST * CHUNK_BYTES;
    }

    private void followReader(String key, CachedObject object, int current, int behind) {
        if (behind >= SEQUENTIAL_FROM_CHUNKS) {
            int ahead = Math.min(behind, LONGEST_WINDOW_CHUNKS);
            int windowEnd = (current + ahead + CHUNKS_PER_REQUEST) / CHUNKS_PER_REQUEST * CHUNKS_PER_REQUEST;
            fetchInBackground(key, object, current + 1, windowEnd);
        }
    }

    /** A chunk is claimed only when its fetch begins, so no reader waits for work that is still in the queue. */
    private void fetchInBackground(String key, CachedObject object, int from, int to) {
        int chunk = from;
        while (chunk < to) {
            int first = chunk;
            int count = object.lacks(first) ? Math.min(CHUNKS_PER_REQUEST, to - first) : 1;
            if (object.lacks(first) && hasRoom()) {
                readers.execute(() -> fetchQuietly(key, object, first, count));
            }
            chunk += count;
        }
    }

    private void fetchQuietly(String key, CachedObject object, int first, int count) {
        try {
            for (int chunk = first; chunk < first + count; chunk++) {
                fetch(key, object, chunk, first + count - chunk);
            }
        } catch (RuntimeException failure) {
            // A reader that needs these chunks asks for them itself, and hears what is wrong.
            LoggerFactory.getLogger(RangeCache.class).debug("Could not read ahead in {}", key, failure);
        }
    }

    private void fetch(String key, CachedObject object, int first, int most) {
        int count = object.lacks(first) && !object.file().isGone() ? object.claim(first, most) : 0;
        if (count == 0) {
            return;
        }
        try {
            bucket.getRange(key, (long) first * CHUNK_BYTES, (long) count * CHUNK_BYTES, body -> {
                long position = object.file().extend(body.length());
                boolean stored = position >= 0 && copy(body, object.file(), position);
                if (stored) {
                    object.arrived(first, position, body.length(), body.objectBytes());
                }
                return stored;
            });
        } finally {
            object.release(first, count);
        }
    }

    private static boolean copy(Body body, CacheFile file, long position) throws IOException {
        long length = body.length();
        byte[] buffer = new byte[(int) Math.min(COPY_BUFFER_BYTES, length)];
        for (long done = 0; done < length; done += buffer.length) {
            int count = body.read(buffer, 0, (int) Math.min(buffer.length, length - done));
            if (!file.write(position + done, ByteBuffer.wrap(buffer, 0, count))) {
                return false;
            }
        }
        return true;
    }
}
