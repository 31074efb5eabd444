package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;

/** Searches text eight bytes at a time. Each method returns {@code end} when it finds nothing. */
public final class ByteSearch {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private ByteSearch() {}

    public static int firstNewline(byte[] text, int start, int end) {
        int at = start;
        while (at <= end - Long.BYTES && !holds(word(text, at), '\n')) {
            at += Long.BYTES;
        }
        while (at < end && text[at] != '\n') {
            at++;
        }
        return at;
    }

    static int firstSlashOrNul(byte[] text, int start, int end) {
        int at = start;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = word(text, at);
            if (holds(word, '/') || holdsBelow(word, 1)) {
                break;
            }
        }
        while (at < end && text[at] != '/' && text[at] != 0) {
            at++;
        }
        return at;
    }

    public static boolean isUtf8(byte[] text, int start, int end) {
        int first = firstNonAscii(text, start, end);
        try {
            if (first < end) {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(text, first, end - first));
            }
            return true;
        } catch (CharacterCodingException e) {
            return false;
        }
    }

    private static int firstNonAscii(byte[] text, int start, int end) {
        int at = start;
        while (at <= end - Long.BYTES && (word(text, at) & HIGH_BITS) == 0) {
            at += Long.BYTES;
        }
        while (at < end && text[at] >= 0) {
            at++;
        }
        return at;
    }

    /** Finds a byte that a JSON string cannot hold as it is. */
    static int firstToEscape(byte[] text, int start, int end) {
        int at = start;
        while (at <= end - Long.BYTES && !needsEscape(word(text, at))) {
            at += Long.BYTES;
        }
        while (at < end && (text[at] & 0xFF) >= ' ' && text[at] != '"' && text[at] != '\\') {
            at++;
        }
        return at;
    }

    static long word(byte[] text, int at) {
        return (long) WORDS.get(text, at);
    }

    private static boolean needsEscape(long word) {
        long borrows = (word - ONES * ' ') | ((word ^ ONES * '"') - ONES) | ((word ^ ONES * '\\') - ONES);
        return (borrows & ~word & HIGH_BITS) != 0;
    }

    private static boolean holds(long word, char wanted) {
        return holdsBelow(word ^ ONES * wanted, 1);
    }

    private static boolean holdsBelow(long word, int limit) {
        return (word - ONES * limit & ~word & HIGH_BITS) != 0;
    }
}
