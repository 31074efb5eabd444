package dev.ledgerline.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;

/** A growing set of {@link KeyHash} values, such as those of one column of a file. Not thread-safe. */
public final class KeyHashes {
    /** The most hashes in one string of the compact form. */
    public static final int PER_STRING = 1 << 16;

    private long[] hashes = new long[16];
    private int count;
    private boolean isSorted = true;

    public void add(long hash) {
        if (count == hashes.length) {
            sort();
            if (count > hashes.length / 2) {
                hashes = Arrays.copyOf(hashes, 2 * count);
            }
        }
        hashes[count++] = hash;
        isSorted = false;
    }

    /** How many are distinct. It sorts them, so do not ask after each one. */
    public int size() {
        sort();
        return count;
    }

    /** Ascending and distinct. */
    public long[] toArray() {
        return Arrays.copyOf(hashes, size());
    }

    /** Writes the compact form of a column's keys in an add: {@code {"hashes":["BASE64",...]}}. */
    public void writeTo(JsonGenerator json) throws IOException {
        byte[] packed = new byte[KeyHash.BYTES * Math.min(size(), PER_STRING)];
        json.writeStartObject();
        json.writeArrayFieldStart("hashes");
        for (int from = 0; from < count; from += PER_STRING) {
            int length = Math.min(PER_STRING, count - from);
            for (int i = 0; i < length; i++) {
                KeyHash.put(hashes[from + i], packed, KeyHash.BYTES * i);
            }
            json.writeBinary(packed, 0, KeyHash.BYTES * length);
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private void sort() {
        if (isSorted) {
            return;
        }
        Arrays.sort(hashes, 0, count);
        int distinct = 1;
        for (int i = 1; i < count; i++) {
            if (hashes[i] != hashes[distinct - 1]) {
                hashes[distinct++] = hashes[i];
            }
        }
        count = distinct;
        isSorted = true;
    }
}
