package dev.ledgerline.core.action;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.function.Predicate;

/**
 * Tells a repeated commit from another one under the same idempotency key. It is a sum over actions of a hash of their
 * parsed values, so order, spelling and batching do not matter. Digests are stored: the function must never change.
 */
public final class ActionDigest {
    private static final long ADD = 1;
    private static final long REMOVE = 2;

    private ActionDigest() {}

    public static long ofAdds(RowBatch rows) {
        return of(rows, ADD);
    }

    public static long ofRemoves(RowBatch rows) {
        return of(rows, REMOVE);
    }

    /** Of the paths alone, so the same whatever columns the actions are read by. */
    public static long ofPaths(RowBatch adds, RowBatch removes) {
        return sum(ofPaths(adds), ADD) + sum(ofPaths(removes), REMOVE);
    }

    private static long[] ofPaths(RowBatch rows) {
        long[] paths = new long[rows.rows()];
        fold(rows.paths(), -1, paths);
        return paths;
    }

    /**
     * Of the paths and those statistics alone, for comparing entries. A decimal's bounds count the same before and after
     * it is widened.
     */
    public static long ofStatistics(RowBatch rows, Predicate<StreamId> among) {
        long[] hashes = ofPaths(rows);
        for (StreamId stream : rows.streams()) {
            if (among.test(stream)) {
                Vector values = rows.vector(stream);
                if (values instanceof LongVector narrow) {
                    values = new Int128Vector();
                    WidenedDecimals.copy(narrow, values);
                }
                fold(values, stream.ofAnyKind().code(), hashes);
            }
        }
        return sum(hashes, ADD);
    }

    private static long of(RowBatch rows, long kind) {
        long[] hashes = ofEntries(rows);
        long keys = 0;
        for (StreamId stream : rows.streams()) {
            if (stream.role() == StreamId.Role.KEYS) {
                keys += ofKeys(rows, stream);
            } else {
                fold(rows.vector(stream), stream.code(), hashes);
            }
        }
        return sum(hashes, kind) + keys;
    }

    /** What a row's keys in one column add to the digest. They are a term of their own, since stored rows are read without them. */
    public static long ofKeys(RowBatch rows, int row, int leaf, long sumOfHashes) {
        return mix(mix(mix(bits(rows.paths(), row)) + leaf) + sumOfHashes);
    }

    private static long ofKeys(RowBatch rows, StreamId stream) {
        BytesVector keys = rows.bytes(stream);
        long digest = 0;
        for (int row = 0; row < keys.size(); row++) {
            if (keys.isPresent(row)) {
                digest +=
                        ofKeys(rows, row, stream.column(), sumOfHashes(keys.data(), keys.start(row), keys.length(row)));
            }
        }
        return digest;
    }

    public static long sumOfHashes(byte[] hashes, int offset, int length) {
        long sum = 0;
        for (int at = offset; at < offset + length; at += KeyHash.BYTES) {
            sum += mix(KeyHash.get(hashes, at) + 1);
        }
        return sum;
    }

    private static long[] ofEntries(RowBatch rows) {
        long[] hashes = ofPaths(rows);
        fold(rows.sizes(), -2, hashes);
        fold(rows.modificationTimes(), -3, hashes);
        fold(rows.flags(), -4, hashes);
        return hashes;
    }

    private static long sum(long[] hashes, long kind) {
        long digest = 0;
        for (long hash : hashes) {
            digest += mix(hash + kind);
        }
        return digest;
    }

    private static void fold(Vector values, int field, long[] hashes) {
        long salt = mix(field + 0x9E3779B97F4A7C15L);
        boolean[] present = values.present();
        long[] longs = values instanceof LongVector whole ? whole.values() : null;
        for (int row = 0; row < values.size(); row++) {
            if (present[row]) {
                hashes[row] += mix(salt + (longs != null ? longs[row] : bits(values, row)));
            }
        }
    }

    private static long bits(Vector values, int row) {
        if (values instanceof DoubleVector doubles) {
            return Double.doubleToLongBits(doubles.get(row));
        }
        if (values instanceof Int128Vector wide) {
            return mix(wide.highs()[row]) + wide.lows()[row];
        }
        BytesVector texts = (BytesVector) values;
        return hash(texts.data(), texts.start(row), texts.start(row) + texts.length(row));
    }

    private static long hash(byte[] bytes, int start, int end) {
        long hash = mix(end - start);
        int at = start;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            hash = mix(hash ^ ByteSearch.word(bytes, at));
        }
        long tail = 0;
        for (; at < end; at++) {
            tail = tail << 8 | (bytes[at] & 0xFF);
        }
        return hash ^ tail;
    }

    /** The finalizer of SplitMix64: a bijection in which every input bit reaches every output bit. */
    private static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
