package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.Checks.check;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * Text in chunks, each compressed by zstd if that saves enough.
 *
 * <p>zstd gets direct buffers, because its array calls lock out the collector and can end in {@code
 * OutOfMemoryError}. The process shares a few contexts, which bounds native memory however many threads call.
 */
final class Compression {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int SHORTEST_WORTH_TRYING = 1024;
    private static final int LEVEL = 1;
    private static final int STORED = 0;

    /** Each keeps about 1 MiB outside the heap for good, so a small process has few, whatever its cores. */
    private static final int MOST_CONTEXTS =
            (int) Math.min(16, Math.max(3, Runtime.getRuntime().maxMemory() >> 25));

    private static final Semaphore PERMITS =
            new Semaphore(Math.min(MOST_CONTEXTS, Runtime.getRuntime().availableProcessors() + 1));
    private static final Deque<Compression> IDLE = new ConcurrentLinkedDeque<>();

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final ByteBuffer plain = ByteBuffer.allocateDirect(CHUNK_BYTES);
    private final ByteBuffer compressed = ByteBuffer.allocateDirect((int) Zstd.compressBound(CHUNK_BYTES));

    private Compression() {}

    static void write(byte[] text, int length, ByteSink out) {
        for (int at = 0; at < length; at += CHUNK_BYTES) {
            int chunk = Math.min(CHUNK_BYTES, length - at);
            if (chunk < SHORTEST_WORTH_TRYING || !compress(text, at, chunk, out)) {
                out.writeVarint(STORED);
                out.write(text, at, chunk);
            }
        }
    }

    /** Fills {@code into[offset, offset + length)}. */
    static void read(ByteSource in, byte[] into, int offset, int length) {
        for (int at = 0; at < length; at += CHUNK_BYTES) {
            int chunk = Math.min(CHUNK_BYTES, length - at);
            int storedBytes = in.readCount(chunk);
            if (storedBytes == STORED) {
                System.arraycopy(in.bytes, in.skip(chunk), into, offset + at, chunk);
            } else {
                decompress(in, storedBytes, into, offset + at, chunk);
            }
        }
    }

    private static boolean compress(byte[] text, int offset, int length, ByteSink out) {
        Compression zstd = borrow();
        try {
            zstd.plain.put(0, text, offset, length);
            int size = zstd.compressor.compressDirectByteBuffer(
                    zstd.compressed, 0, zstd.compressed.capacity(), zstd.plain, 0, length);
            boolean savesEnough = size <= length - length / 4;
            if (savesEnough) {
                out.writeVarint(size);
                out.reserve(size);
                zstd.compressed.get(0, out.bytes, out.size, size);
                out.size += size;
            }
            return savesEnough;
        } finally {
            zstd.giveBack();
        }
    }

    private static void decompress(ByteSource in, int storedBytes, byte[] into, int offset, int length) {
        Compression zstd = borrow();
        try {
            zstd.compressed.put(0, in.bytes, in.skip(storedBytes), storedBytes);
            int size = zstd.decompressor.decompressDirectByteBuffer(
                    zstd.plain, 0, length, zstd.compressed, 0, storedBytes);
            check(size == length, "compressed text has the wrong length");
            zstd.plain.get(0, into, offset, length);
        } catch (ZstdException e) {
            throw new MalformedException("compressed text is unreadable: " + e.getMessage());
        } finally {
            zstd.giveBack();
        }
    }

    private static Compression borrow() {
        PERMITS.acquireUninterruptibly();
        try {
            Compression idle = IDLE.pollFirst();
            return idle == null ? new Compression() : idle;
        } catch (RuntimeException | Error e) {
            PERMITS.release();
            throw e;
        }
    }

    private void giveBack() {
        IDLE.addFirst(this);
        PERMITS.release();
    }
}
