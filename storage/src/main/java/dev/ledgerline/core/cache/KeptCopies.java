package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.store.Span;
import org.jspecify.annotations.Nullable;

/**
 * What the local disk keeps of one object, also across restarts: the main copy, or else only its outline, which is the
 * little that every member needs at hand. Thread-safe.
 */
final class KeptCopies {
    private static final String OUTLINE = "#outline";

    private final String location;
    private volatile @Nullable LocalCopy main;
    private volatile @Nullable LocalCopy outline;

    KeptCopies(LocalDisk disk, String location) {
        this.location = location;
        this.main = LocalCopy.findKept(disk, location);
        this.outline = LocalCopy.findKept(disk, location + OUTLINE);
    }

    @Nullable
    LocalCopy main() {
        return ifPresent(main);
    }

    @Nullable
    LocalCopy any() {
        LocalCopy copy = main();
        return copy == null ? ifPresent(outline) : copy;
    }

    boolean covers(Span span) {
        LocalCopy copy = any();
        return copy != null && copy.covers(span.offset(), span.length());
    }

    /** Returns false if the file is gone. */
    synchronized boolean publish(LocalCopy copy, boolean isOutline) {
        if (!copy.keepFor(isOutline ? location + OUTLINE : location)) {
            return false;
        }
        if (isOutline) {
            outline = copy;
        } else {
            main = copy;
            delete(outline);
        }
        return true;
    }

    void delete() {
        delete(main);
        delete(outline);
    }

    private static void delete(@Nullable LocalCopy copy) {
        if (copy != null) {
            copy.file().delete();
        }
    }

    private static @Nullable LocalCopy ifPresent(@Nullable LocalCopy copy) {
        return copy == null || copy.file().isGone() ? null : copy;
    }
}
