package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Files that a job has left unpacked, and that are not offered again for a while. Not thread-safe. */
final class RestingFiles {
    /** A table whose files all fail gets no more jobs than this many files fill, until their rest ends. */
    private static final int MOST_FILES = 1 << 18;

    private final Platform platform;
    private final long restNanos;
    private final RoaringBitmap hashes = new RoaringBitmap();
    private long untilNanos;

    RestingFiles(Platform platform, Duration rest) {
        this.platform = platform;
        this.restNanos = rest.toNanos();
    }

    void add(List<String> paths) {
        if (hashes.isEmpty()) {
            untilNanos = platform.nanoTime() + restNanos;
        }
        paths.forEach(path -> hashes.add(path.hashCode()));
    }

    /** Ends the rest of all once that of the first is over. Returns whether it did. */
    boolean wake() {
        boolean isOver = !hashes.isEmpty() && platform.nanoTime() - untilNanos >= 0;
        if (isOver) {
            hashes.clear();
        }
        return isOver;
    }

    /** Now and then it takes another file for a resting one, which only delays that. */
    boolean contains(String path) {
        return hashes.contains(path.hashCode());
    }

    boolean isEmpty() {
        return hashes.isEmpty();
    }

    boolean isFull() {
        return hashes.getCardinality() >= MOST_FILES;
    }
}
