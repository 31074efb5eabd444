package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.interval.PackedLongs;
import dev.ledgerline.core.interval.Stem;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An index file and its root page. Immutable; search it with an {@link IndexReader}. */
public final class ColumnIndex {
    final IndexKey key;
    final CacheFile file;
    final Stem stem;
    final int seal;
    final Page root;
    final @Nullable RepeatedPages repeated;

    private ColumnIndex(IndexKey key, Stem stem, CacheFile file, long cacheBytes) {
        this.key = key;
        this.file = file;
        this.stem = stem;
        this.seal = sealOf(key);
        this.repeated = RepeatedPages.suit(file.size(), cacheBytes) ? new RepeatedPages() : null;
        this.root = new Page(key.streams().newIntervals());
    }

    /** Part of every checksum, so that one index's pages never pass for another's. */
    static int sealOf(IndexKey key) {
        return key.fileName().hashCode();
    }

    /** Null, with the file deleted, if it is cut short or damaged. */
    static @Nullable ColumnIndex open(IndexKey key, Stem stem, CacheFile file, long cacheBytes) {
        ColumnIndex index = new ColumnIndex(key, stem, file, cacheBytes);
        if (index.readRoot()) {
            return index;
        }
        file.delete();
        return null;
    }

    private boolean readRoot() {
        long rootEnd = file.size() - Long.BYTES;
        ByteBuffer footer = ByteBuffer.allocate(Long.BYTES);
        if (!file.read(rootEnd, footer.array(), 0, Long.BYTES)) {
            return false;
        }
        long address = footer.getLong();
        int length = Page.lengthOf(address);
        if (Page.offsetOf(address) + length != rootEnd) {
            return false;
        }
        ByteBuffer bytes = ByteBuffer.allocate(length + PackedLongs.SLACK_BYTES);
        return file.read(Page.offsetOf(address), bytes.array(), 0, length) && root.readFrom(bytes, 0, address, seal);
    }

    long retainedBytes() {
        return 128
                + (repeated == null ? 0 : RepeatedPages.MOST_BYTES)
                + stem.length()
                + root.targets.length * (long) Long.BYTES
                + root.intervals.retainedBytes();
    }
}
