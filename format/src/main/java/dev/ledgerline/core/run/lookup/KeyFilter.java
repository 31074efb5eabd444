package dev.ledgerline.core.run.lookup;

import static dev.ledgerline.core.run.codec.Checks.check;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.Arrays;

/**
 * A Bloom filter over one segment's paths. A path sets two bits in each of four adjacent words. It works on the bytes
 * as they are stored, so it can be asked where it was read.
 */
public final class KeyFilter implements Retained {
    private static final int BITS_PER_KEY = 14;
    private static final int BUCKET_WORDS = 4;
    private static final int HASH_BITS_PER_WORD = 12;

    public static final int BUCKET_BYTES = BUCKET_WORDS * Long.BYTES;

    /** In the filter of a full segment. */
    public static final int FULL_BUCKETS = bytesFor(RunFormat.SEGMENT_ROWS) / BUCKET_BYTES;

    private static final int BUCKET_CHOICES = 1 << 16;

    private final byte[] bytes;
    private final int start;
    private final int buckets;

    private KeyFilter(byte[] bytes, int start, int buckets) {
        this.bytes = bytes;
        this.start = start;
        this.buckets = buckets;
    }

    public static KeyFilter of(long[] hashes, int count) {
        byte[] bytes = new byte[bytesFor(count)];
        KeyFilter filter = new KeyFilter(bytes, 0, bytes.length / BUCKET_BYTES);
        for (int i = 0; i < count; i++) {
            for (int word = 0, at = filter.bucket(hashes[i]); word < BUCKET_WORDS; word++, at += Long.BYTES) {
                LittleEndian.putLong(bytes, at, LittleEndian.getLong(bytes, at) | bits(hashes[i], word));
            }
        }
        return filter;
    }

    /** Valid for as long as the source's bytes are. */
    public static KeyFilter over(ByteSource in) {
        check(in.remaining() > 0 && in.remaining() % BUCKET_BYTES == 0, "a filter has a broken bucket");
        return new KeyFilter(in.bytes, in.position, in.remaining() / BUCKET_BYTES);
    }

    public static KeyFilter readFrom(ByteSource in) {
        return new KeyFilter(Arrays.copyOfRange(in.bytes, in.position, in.limit), 0, over(in).buckets);
    }

    /** The size of a filter over so many paths of one segment. */
    public static int bytesFor(int keys) {
        return RunFormat.groups(keys * BITS_PER_KEY, BUCKET_BYTES * Byte.SIZE) * BUCKET_BYTES;
    }

    public boolean mayContain(long hash) {
        int bucket = bucket(hash);
        long absent = 0;
        for (int word = 0; word < BUCKET_WORDS; word++) {
            absent |= bits(hash, word) & ~LittleEndian.getLong(bytes, bucket + word * Long.BYTES);
        }
        return absent == 0;
    }

    /** Among adjacent {@code buckets}, the first in {@code [from, to)} that may contain the hash, or else {@code to}. */
    public static int nextMatch(byte[] buckets, int from, int to, long hash) {
        long first = bits(hash, 0);
        long second = bits(hash, 1);
        long third = bits(hash, 2);
        long fourth = bits(hash, 3);
        for (int bucket = from, at = from * BUCKET_BYTES; bucket < to; bucket++, at += BUCKET_BYTES) {
            long absent = (first & ~LittleEndian.getLong(buckets, at))
                    | (second & ~LittleEndian.getLong(buckets, at + Long.BYTES))
                    | (third & ~LittleEndian.getLong(buckets, at + 2 * Long.BYTES))
                    | (fourth & ~LittleEndian.getLong(buckets, at + 3 * Long.BYTES));
            if (absent == 0) {
                return bucket;
            }
        }
        return to;
    }

    /** Over how many buckets at most this spreads the hashes that share one in a full segment's filter. */
    public int bucketsPerFullBucket() {
        return buckets == FULL_BUCKETS ? 1 : RunFormat.groups(buckets, FULL_BUCKETS) + 1;
    }

    /**
     * Copies those of each full bucket in {@code [from, to)}, {@code stride} bytes apart. Where they are fewer, it leaves the
     * rest as it is. A new process needs this before the optimizing compiler gets to it, so the usual case calls nothing else.
     */
    public void scatter(int from, int to, byte[] into, int offset, int stride) {
        for (int full = from, at = offset; full < to; full++, at += stride) {
            int first = buckets == FULL_BUCKETS ? full : bucketOf(lowestHashIn(full), buckets);
            int last = buckets == FULL_BUCKETS ? full : bucketOf(lowestHashIn(full + 1) - 1, buckets);
            System.arraycopy(bytes, start + first * BUCKET_BYTES, into, at, (last - first + 1) * BUCKET_BYTES);
        }
    }

    /** Unsigned, and so 0 again behind the last bucket. */
    private static long lowestHashIn(int fullBucket) {
        return (long) RunFormat.groups(fullBucket * BUCKET_CHOICES, FULL_BUCKETS) << 48;
    }

    private int bucket(long hash) {
        return start + bucketOf(hash, buckets) * BUCKET_BYTES;
    }

    /** The top 16 bits of the hash choose the bucket; the other 48 choose its bits. */
    public static int bucketOf(long hash, int buckets) {
        return (int) (((hash >>> 48) * buckets) >>> 16);
    }

    private static long bits(long hash, int word) {
        long choice = hash >>> (word * HASH_BITS_PER_WORD);
        return 1L << (choice & 63) | 1L << (choice >>> 6 & 63);
    }

    @Override
    public long retainedBytes() {
        return 40L + bytes.length;
    }

    public void writeTo(ByteSink out) {
        out.write(bytes, start, buckets * BUCKET_BYTES);
    }
}
