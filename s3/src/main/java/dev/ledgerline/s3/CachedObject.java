package dev.ledgerline.s3;

import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.platform.Trace;
import dev.ledgerline.core.store.CacheFile;
import java.util.Arrays;

/**
 * The chunks of one object that are on the local disk. They lie in one file in the order of their arrival, because a
 * sparse file would count at its full length against the cap. A chunk is absent, claimed by the one thread that is
 * fetching it, or present. Thread-safe; reading takes no lock.
 */
final class CachedObject {
    static final int CHUNK_BYTES = 256 << 10;

    /** Later bytes are not cached, which keeps positions within an int. */
    static final long CACHEABLE_BYTES = 1 << 30;

    private static final int ABSENT = -1;
    private static final int CLAIMED = -2;

    private final CacheFile file;

    /** For each chunk, where it lies in the file. Replaced, never changed. */
    private volatile int[] positions = new int[0];

    /** The object has no byte from here on. */
    private volatile long end = CACHEABLE_BYTES;

    // The chunks that the latest reads have passed through in a row. A race only spoils a guess.
    private int stretchFirst;
    private int stretchLast = -1;

    CachedObject(CacheFile file) {
        this.file = file;
    }

    static CachedObject ofWholeCopy(CacheFile copy) {
        CachedObject object = new CachedObject(copy);
        object.arrived(0, 0, Math.min(copy.size(), CACHEABLE_BYTES), copy.size());
        return object;
    }

    static int chunkOf(long offset) {
        return (int) (offset / CHUNK_BYTES);
    }

    CacheFile file() {
        return file;
    }

    long end() {
        return end;
    }

    boolean has(int chunk) {
        return stateOf(chunk) >= 0;
    }

    boolean lacks(int chunk) {
        return stateOf(chunk) == ABSENT && (long) chunk * CHUNK_BYTES < end;
    }

    /**
     * If this read enters a new chunk, returns how many the reader has just passed through, and otherwise 0. What is
     * merely present does not count: reads among the paths would then pull in the statistics behind them.
     */
    int noteRead(int first, int last) {
        int before = stretchLast;
        if (first == before && last == before) {
            return 0;
        }
        if (first != before && first != before + 1) {
            stretchFirst = first;
        }
        stretchLast = last;
        return last - stretchFirst;
    }

    /** Returns false if any of the range is not here. */
    boolean read(long offset, byte[] into, int at, int length) {
        for (int done = 0; done < length; ) {
            int within = (int) ((offset + done) % CHUNK_BYTES);
            int count = Math.min(length - done, CHUNK_BYTES - within);
            int position = stateOf(chunkOf(offset + done));
            if (position < 0 || offset + length > end || !file.read((long) position + within, into, at + done, count)) {
                return false;
            }
            done += count;
        }
        return true;
    }

    /** Claims the absent chunks in a row from {@code first}, at most {@code most}, and returns how many. */
    synchronized int claim(int first, int most) {
        int count = 0;
        while (count < most && lacks(first + count)) {
            count++;
        }
        int[] changed = copyCovering(first + count);
        Arrays.fill(changed, first, first + count, CLAIMED);
        positions = changed;
        return count;
    }

    /** Records that {@code bytes} of the object, from the start of chunk {@code first}, lie at {@code position}. */
    synchronized void arrived(int first, long position, long bytes, long objectBytes) {
        end = Math.min(end, objectBytes);
        int count = chunkOf(bytes + CHUNK_BYTES - 1);
        int[] changed = copyCovering(first + count);
        for (int i = 0; i < count && position + bytes <= Integer.MAX_VALUE; i++) {
            changed[first + i] = (int) position + i * CHUNK_BYTES;
        }
        positions = changed;
    }

    /** Ends a claim: the chunks that did not arrive are absent again. */
    synchronized void release(int first, int count) {
        int[] changed = positions.clone();
        for (int chunk = first; chunk < first + count; chunk++) {
            changed[chunk] = Math.max(ABSENT, changed[chunk]);
        }
        positions = changed;
        notifyAll();
    }

    /** Waits while another thread fetches a chunk, which its deadlines bound. */
    synchronized void awaitFetch(int chunk) {
        try (Trace.Span unused = Trace.enter(Phase.STORE)) {
            while (stateOf(chunk) == CLAIMED) {
                wait();
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private int stateOf(int chunk) {
        int[] known = positions;
        return chunk >= 0 && chunk < known.length ? known[chunk] : ABSENT;
    }

    private int[] copyCovering(int chunks) {
        int[] known = positions;
        int[] copy = Arrays.copyOf(known, Math.max(known.length, chunks));
        Arrays.fill(copy, known.length, copy.length, ABSENT);
        return copy;
    }
}
