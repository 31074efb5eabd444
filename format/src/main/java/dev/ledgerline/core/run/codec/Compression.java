package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * Text in chunks, each compressed by zstd or as {@link PackedLetters} if that saves enough.
 *
 * <p>zstd gets direct buffers, because its array calls lock out the collector and can end in {@code
 * OutOfMemoryError}. The process shares a few contexts, which bounds native memory however many threads call.
 */
final class Compression {
    private static final int CHUNK_BYTES = 128 << 10;

    /** A call of zstd takes microseconds, which a tile of usual identifiers does not repay. */
    private static final int SHORTEST_FOR_ZSTD = 2560;

    private static final int SHORTEST_FOR_LETTERS = 64;
    private static final int LEVEL = 1;
    private static final int STORED = 0;

    /** Stands where the length of a zstd frame would, which is never so short. */
    private static final int LETTERS = 1;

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

    static void write(byte[] text, int length, PackedLetters letters, ByteSink out) {
        for (int at = 0; at < length; at += CHUNK_BYTES) {
            int chunk = Math.min(CHUNK_BYTES, length - at);
            if (chunk >= SHORTEST_FOR_ZSTD && compress(text, at, chunk, out)) {
                continue;
            }
            if (chunk >= SHORTEST_FOR_LETTERS && letters.measure(text, at, chunk) <= chunk - chunk / 8) {
                out.writeVarint(LETTERS);
                letters.write(text, at, chunk, out);
            } else {
                out.writeVarint(STORED);
                out.write(text, at, chunk);
            }
        }
    }

    /** Passes a text of {@code length}, and fills at least {@code into[from, to)}. The array has a word to spare. */
    static void read(ByteSource in, int length, int from, int to, byte[] into) {
        for (int at = 0; at < length; at += CHUNK_BYTES) {
            int chunk = Math.min(CHUNK_BYTES, length - at);
            int first = Math.min(chunk, Math.max(0, from - at));
            int end = Math.min(chunk, Math.max(0, to - at));
            int storedBytes = in.readCount(chunk);
            switch (storedBytes) {
                case STORED -> System.arraycopy(in.bytes, in.skip(chunk) + first, into, at + first, end - first);
                case LETTERS -> PackedLetters.read(in, chunk, first, end, into, at);
                default -> decompress(in, storedBytes, into, at, chunk);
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
