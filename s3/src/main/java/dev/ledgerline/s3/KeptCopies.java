package dev.ledgerline.s3;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.core.store.CacheFile;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.LocalDisk;
import dev.ledgerline.core.store.LocalFolder;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes and finds a bucket's {@link KeptCopy kept copies}. Thread-safe. */
final class KeptCopies {
    /** Passing over a gap of this size costs about as much as another request. */
    private static final int GAP_BYTES = 256 << 10;

    private static final int BUFFER_BYTES = 64 << 10;

    /** What is known of a copy takes about half a kilobyte. */
    private static final int HEAP_CACHE_BYTES_PER_COPY = 8 << 10;

    private final Bucket bucket;
    private final RangeCache chunks;
    private final LocalDisk disk;
    private final Cache<String, Optional<KeptCopy>> known;

    KeptCopies(Bucket bucket, RangeCache chunks, Resources resources) {
        this.bucket = bucket;
        this.chunks = chunks;
        this.disk = resources.disk();
        this.known = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(resources.cache().capacityBytes() / HEAP_CACHE_BYTES_PER_COPY)
                .build();
    }

    /** Returns false if there was no room. */
    boolean keep(String key, String owner, Supplier<List<Span>> wanted, byte @Nullable [] whole) {
        if (find(key) != null) {
            return true;
        }
        List<Span> spans = wanted.get();
        if (!KeptCopy.canDescribe(spans)) {
            return true;
        }
        KeptCopy copy = new KeptCopy(disk.newCacheFile(LocalFolder.PATHS, owner), spans, disk.slowReads());
        boolean kept = false;
        try {
            kept = disk.canHold(copy.bytes())
                    && copy.file().extend(copy.bytes()) >= 0
                    && (whole == null ? fill(key, copy, spans) : fillFrom(whole, copy, spans))
                    && copy.finish(bucket.location(key));
            return kept;
        } finally {
            if (kept) {
                known.put(key, Optional.of(copy));
            } else {
                copy.file().delete();
            }
        }
    }

    void forget(String key) {
        KeptCopy copy = find(key);
        if (copy != null) {
            copy.file().delete();
        }
        known.invalidate(key);
    }

    @Nullable
    KeptCopy find(String key) {
        KeptCopy copy = known.get(key, this::load).orElse(null);
        return copy == null || copy.isGone() ? null : copy;
    }

    private Optional<KeptCopy> load(String key) {
        return Optional.ofNullable(KeptCopy.find(disk, bucket.location(key)));
    }

    private static boolean fillFrom(byte[] whole, KeptCopy copy, List<Span> spans) {
        return spans.stream()
                .allMatch(span -> span.end() <= whole.length
                        && copy.file()
                                .write(
                                        copy.positionOf(span.offset(), span.length()),
                                        ByteBuffer.wrap(whole, (int) span.offset(), (int) span.length())));
    }

    /** Takes from the cached chunks what they have, such as an object that this process uploaded. */
    private boolean fill(String key, KeptCopy copy, List<Span> spans) {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, copy.bytes())];
        List<Span> lacking = spans.stream()
                .filter(span -> !write(copy, span, buffer, (at, count) -> chunks.readIfHere(key, at, buffer, count)))
                .toList();
        for (Span request : Span.joined(lacking, GAP_BYTES)) {
            List<Span> within = lacking.stream()
                    .filter(span -> span.offset() >= request.offset() && span.end() <= request.end())
                    .toList();
            long received = bucket.getRange(key, request.offset(), request.length(), body -> {
                if (body.length() == request.length()) {
                    download(body, copy, within, buffer);
                }
                return body.length();
            });
            if (received < request.length()) {
                throw CorruptException.shorterThan(key, request.end());
            }
        }
        return !copy.file().isGone();
    }

    private static void download(Body body, KeptCopy copy, List<Span> spans, byte[] buffer) throws IOException {
        long reached = spans.get(0).offset();
        for (Span span : spans) {
            while (reached < span.offset()) {
                reached += body.read(buffer, 0, (int) Math.min(buffer.length, span.offset() - reached));
            }
            if (!write(copy, span, buffer, (at, count) -> body.read(buffer, 0, count) == count)) {
                return;
            }
            reached = span.end();
        }
    }

    private interface Source<E extends Exception> {
        /** Puts the object's bytes into the buffer, if it has them. */
        boolean read(long offset, int count) throws E;
    }

    private static <E extends Exception> boolean write(KeptCopy copy, Span span, byte[] buffer, Source<E> source)
            throws E {
        CacheFile file = copy.file();
        long position = copy.positionOf(span.offset(), span.length());
        for (long done = 0; done < span.length(); done += buffer.length) {
            int count = (int) Math.min(buffer.length, span.length() - done);
            if (!source.read(span.offset() + done, count)
                    || !file.write(position + done, ByteBuffer.wrap(buffer, 0, count))) {
                return false;
            }
        }
        return true;
    }
}
