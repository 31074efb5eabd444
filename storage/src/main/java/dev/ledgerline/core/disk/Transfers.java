package dev.ledgerline.core.disk;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Positional reads and writes between heap buffers and files.
 *
 * <p>Given a heap buffer, the JDK copies through a direct buffer of the same size, and keeps that for the life of the
 * thread, so native memory grows with threads times the largest transfer. These methods share at most 2 MiB of direct
 * buffers for the whole process instead.
 */
final class Transfers {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int BUFFERS = 32;

    /** With all buffers in use, transfers go through the JDK's own, in slices that keep those small. */
    private static final int UNPOOLED_BYTES = 8 << 10;

    /** Slots lie a cache line apart, and each thread starts its search at its own. */
    private static final int STRIDE = 16;

    private static final AtomicReferenceArray<ByteBuffer> IDLE = new AtomicReferenceArray<>(BUFFERS * STRIDE);
    private static final AtomicInteger ALLOCATED = new AtomicInteger();

    private Transfers() {}

    /** Returns false if the file ends before the range does. */
    static boolean read(FileChannel file, long offset, byte[] into, int at, int length) throws IOException {
        long startNanos = Trace.nowNanos();
        ByteBuffer buffer = borrow();
        try {
            for (int done = 0; done < length; ) {
                int count = file.read(buffer.clear().limit(Math.min(buffer.capacity(), length - done)), offset + done);
                if (count < 0) {
                    return false;
                }
                buffer.get(0, into, at + done, count);
                done += count;
            }
            return true;
        } finally {
            giveBack(buffer);
            Trace.waitedSince(startNanos, Phase.DISK);
        }
    }

    /** Writes the remaining bytes of each source, in order, and leaves the sources unchanged. */
    static void write(FileChannel file, long offset, ByteBuffer... sources) throws IOException {
        ByteBuffer buffer = borrow().clear();
        try {
            long position = offset;
            for (ByteBuffer source : sources) {
                for (int from = source.position(); from < source.limit(); ) {
                    int count = Math.min(buffer.remaining(), source.limit() - from);
                    buffer.put(buffer.position(), source, from, count).position(buffer.position() + count);
                    from += count;
                    if (!buffer.hasRemaining()) {
                        position = flush(file, position, buffer);
                    }
                }
            }
            flush(file, position, buffer);
        } finally {
            giveBack(buffer);
        }
    }

    private static long flush(FileChannel file, long offset, ByteBuffer buffer) throws IOException {
        long position = offset;
        buffer.flip();
        while (buffer.hasRemaining()) {
            position += file.write(buffer, position);
        }
        buffer.clear();
        return position;
    }

    private static ByteBuffer borrow() {
        int own = Thread.currentThread().hashCode();
        for (int i = 0; i < BUFFERS; i++) {
            int slot = slot(own + i);
            ByteBuffer buffer = IDLE.get(slot);
            if (buffer != null && IDLE.compareAndSet(slot, buffer, null)) {
                return buffer;
            }
        }
        boolean mayGrow = ALLOCATED.getAndUpdate(count -> Math.min(BUFFERS, count + 1)) < BUFFERS;
        return mayGrow ? ByteBuffer.allocateDirect(BUFFER_BYTES) : ByteBuffer.allocate(UNPOOLED_BYTES);
    }

    private static void giveBack(ByteBuffer buffer) {
        if (buffer.isDirect()) {
            // There are as many slots as buffers, so one is free.
            int next = Thread.currentThread().hashCode();
            while (!IDLE.compareAndSet(slot(next), null, buffer)) {
                next++;
            }
        }
    }

    private static int slot(int number) {
        return (number & (BUFFERS - 1)) * STRIDE;
    }
}
