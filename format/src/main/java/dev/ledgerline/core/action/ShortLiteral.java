package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.LittleEndian;
import java.util.Arrays;
import java.util.Objects;

/** Text of up to three words. A constant of this type compiles to three stores, where copying an array is a call. */
record ShortLiteral(long first, long second, long third, int length) {
    /** The room that any needs. */
    static final int MOST_BYTES = 3 * Long.BYTES;

    static ShortLiteral of(String json) {
        byte[] text = JsonBuffer.literal(json);
        byte[] words = Arrays.copyOf(text, MOST_BYTES);
        return new ShortLiteral(
                LittleEndian.getLong(words, 0),
                LittleEndian.getLong(words, Long.BYTES),
                LittleEndian.getLong(words, 2 * Long.BYTES),
                Objects.checkIndex(text.length, MOST_BYTES + 1));
    }

    /** Returns where the text ends. */
    int put(byte[] into, int at) {
        LittleEndian.putLong(into, at, first);
        LittleEndian.putLong(into, at + Long.BYTES, second);
        LittleEndian.putLong(into, at + 2 * Long.BYTES, third);
        return at + length;
    }
}
