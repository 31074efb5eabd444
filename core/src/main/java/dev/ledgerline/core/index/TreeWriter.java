package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.interval.FacetStreams;
import java.nio.ByteBuffer;

/**
 * Writes an index file from its leaves, in one pass. The tree always has three levels, which hold two million rows.
 * Each branch follows its leaves, then comes the root, and last the root's address in eight bytes.
 */
final class TreeWriter {
    private static final int BUFFER_BYTES = 128 << 10;

    private final CacheFile file;
    private final int seal;
    private final Page branch;
    private final Page root;
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long flushedBytes;
    private boolean failed;

    TreeWriter(CacheFile file, FacetStreams streams, int seal) {
        this.file = file;
        this.seal = seal;
        this.branch = new Page(streams.newIntervals());
        this.root = new Page(streams.newIntervals());
    }

    /** Empties {@code leaf}. */
    void add(Page leaf) {
        moveUp(leaf, branch);
        if (branch.size() == Page.MOST_ENTRIES) {
            moveUp(branch, root);
        }
    }

    /** Whether the disk has refused a write, so that going on is pointless. */
    boolean hasFailed() {
        return failed;
    }

    void finish() {
        if (branch.size() > 0) {
            moveUp(branch, root);
        }
        long address = write(root);
        buffer.putLong(address);
        flush();
    }

    private void moveUp(Page page, Page parent) {
        parent.targets[parent.size()] = write(page);
        parent.intervals.addHull(page.intervals);
        page.intervals.clear();
    }

    private long write(Page page) {
        int needed = page.mostEncodedBytes() + Long.BYTES;
        if (buffer.remaining() < needed) {
            flush();
            buffer = buffer.capacity() < needed ? ByteBuffer.allocate(needed) : buffer;
        }
        return page.writeTo(buffer, flushedBytes + buffer.position(), seal);
    }

    private void flush() {
        flushedBytes += buffer.position();
        failed = failed || file.append(buffer.flip()) < 0;
        buffer.clear();
    }
}
