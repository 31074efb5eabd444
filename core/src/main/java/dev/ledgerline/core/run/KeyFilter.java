package dev.ledgerline.core.run;

import static dev.ledgerline.core.run.Checks.check;

import java.util.Arrays;

/**
 * A Bloom filter over one segment's paths. A path sets two bits in each of four adjacent words. It works on the bytes
 * as they are stored, so it can be asked where it was read.
 */
final class KeyFilter implements Retained {
    private static final int BITS_PER_KEY = 14;
    private static final int BUCKET_WORDS = 4;
    private static final int BUCKET_BYTES = BUCKET_WORDS * Long.BYTES;
    private static final int HASH_BITS_PER_WORD = 12;

    private final byte[] bytes;
    private final int start;
    private final int buckets;

    private KeyFilter(byte[] bytes, int start, int buckets) {
        this.bytes = bytes;
        this.start = start;
        this.buckets = buckets;
    }

    static KeyFilter of(long[] hashes, int count) {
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
    static KeyFilter over(ByteSource in) {
        check(in.remaining() > 0 && in.remaining() % BUCKET_BYTES == 0, "a filter has a broken bucket");
        return new KeyFilter(in.bytes, in.position, in.remaining() / BUCKET_BYTES);
    }

    static KeyFilter readFrom(ByteSource in) {
        return new KeyFilter(Arrays.copyOfRange(in.bytes, in.position, in.limit), 0, over(in).buckets);
    }

    /** The size of a filter over so many paths of one segment. */
    static int bytesFor(int keys) {
        return Layout.groups(keys * BITS_PER_KEY, BUCKET_BYTES * Byte.SIZE) * BUCKET_BYTES;
    }

    int bytes() {
        return buckets * BUCKET_BYTES;
    }

    int checksum(int offset, int length) {
        return Layout.checksum(bytes, start + offset, length);
    }

    boolean mayContain(long hash) {
        return bucketMayContain(bytes, bucket(hash), hash);
    }

    static boolean bucketMayContain(byte[] bytes, int bucket, long hash) {
        long absent = 0;
        for (int word = 0; word < BUCKET_WORDS; word++) {
            absent |= bits(hash, word) & ~LittleEndian.getLong(bytes, bucket + word * Long.BYTES);
        }
        return absent == 0;
    }

    private int bucket(long hash) {
        return start + bucketOffset(hash, bytes());
    }

    /** The top 16 bits of the hash choose the bucket; the other 48 choose its bits. */
    static int bucketOffset(long hash, int filterBytes) {
        return (int) (((hash >>> 48) * (filterBytes / BUCKET_BYTES)) >>> 16) * BUCKET_BYTES;
    }

    private static long bits(long hash, int word) {
        long choice = hash >>> (word * HASH_BITS_PER_WORD);
        return 1L << (choice & 63) | 1L << (choice >>> 6 & 63);
    }

    @Override
    public long retainedBytes() {
        return 40L + bytes.length;
    }

    void writeTo(ByteSink out) {
        out.write(bytes, start, bytes());
    }
}
