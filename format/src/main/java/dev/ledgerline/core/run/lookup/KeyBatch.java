package dev.ledgerline.core.run.lookup;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Hashes;
import java.util.Arrays;
import java.util.BitSet;

/** Ascending paths to look up, each hashed once however many runs are asked. Threads may share a filled batch. */
public final class KeyBatch {
    private final BytesVector paths = new BytesVector();
    private long[] hashes;

    public KeyBatch(int expected) {
        paths.ensureCapacity(expected);
        hashes = new long[Math.max(1, expected)];
    }

    /** Adds a path that is above all before it. */
    public void add(byte[] path, int offset, int length) {
        int index = paths.size;
        if (index > 0 && paths.compare(index - 1, path, offset, length) >= 0) {
            throw new IllegalArgumentException("Keys must ascend, but the one after " + path(index - 1) + " does not");
        }
        append(path, offset, length, Hashes.of(path, offset, length));
    }

    /** Adds a key of another batch that is not below any before it. */
    public void addUnlessLast(KeyBatch source, int key) {
        BytesVector from = source.paths;
        if (paths.size == 0 || paths.compare(paths.size - 1, from, key) < 0) {
            append(from.data, from.starts[key], from.lengths[key], source.hashes[key]);
        }
    }

    private void append(byte[] path, int offset, int length, long hash) {
        int index = paths.size;
        if (index == hashes.length) {
            hashes = Arrays.copyOf(hashes, index * 2);
        }
        paths.set(index, path, offset, length);
        hashes[index] = hash;
    }

    /** The keys at these positions. */
    public KeyBatch only(BitSet keys) {
        KeyBatch chosen = new KeyBatch(keys.cardinality());
        keys.stream().forEach(key -> chosen.addUnlessLast(this, key));
        return chosen;
    }

    /** The keys {@code [from, to)}. */
    public KeyBatch slice(int from, int to) {
        BitSet keys = new BitSet();
        keys.set(from, to);
        return only(keys);
    }

    public int size() {
        return paths.size;
    }

    public String path(int index) {
        return paths.text(index);
    }

    public BytesVector paths() {
        return paths;
    }

    public long retainedBytes() {
        return paths.retainedBytes() + (long) hashes.length * Long.BYTES;
    }

    public void clear() {
        paths.clear();
    }

    public long[] hashes() {
        return hashes;
    }
}
