package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;

/** A reusable view of one value's characters, so that parsing makes no string per value. Not thread-safe. */
final class Token {
    private static final int LONGEST_EXCERPT = 80;

    char[] chars = {};
    int start;
    int end;

    /** The UTF-8 form, after {@link #encode}. */
    byte[] bytes = {};

    int byteCount;

    Token set(String text) {
        chars = text.toCharArray();
        start = 0;
        end = chars.length;
        return this;
    }

    /** Views the parser's current scalar, until the parser moves on. */
    Token set(JsonParser json) throws IOException {
        chars = json.getTextCharacters();
        start = json.getTextOffset();
        end = start + json.getTextLength();
        return this;
    }

    int length() {
        return end - start;
    }

    /**
     * Fills {@link #bytes}, stopping before a character that would pass {@code limitBytes} or is half a surrogate pair.
     *
     * @return whether the whole text was encoded
     */
    boolean encode(int limitBytes) {
        int room = Math.min(limitBytes, 3 * length());
        if (bytes.length < room) {
            bytes = new byte[Math.max(room, 2 * bytes.length)];
        }
        int count = 0;
        int at = start;
        while (at < end && count < limitBytes && chars[at] < 0x80) {
            bytes[count++] = (byte) chars[at++];
        }
        byteCount = count;
        return at == end || encodeFrom(at, limitBytes);
    }

    /** Fills {@link #bytes}, or throws {@link IllegalArgumentException}. */
    void encodeWhole(int limitBytes) {
        if (!encode(limitBytes)) {
            throw new IllegalArgumentException("Write valid Unicode of at most " + limitBytes + " bytes.");
        }
    }

    private boolean encodeFrom(int first, int limitBytes) {
        int at = first;
        while (at < end) {
            int point = Character.codePointAt(chars, at, end);
            int width = point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
            if (byteCount + width > limitBytes || (width == 3 && Character.isSurrogate((char) point))) {
                return false;
            }
            int leadMarker = width == 1 ? 0 : 0xF00 >> width;
            bytes[byteCount++] = (byte) (leadMarker | (point >> (6 * (width - 1))));
            for (int shift = 6 * (width - 2); shift >= 0; shift -= 6) {
                bytes[byteCount++] = (byte) (0x80 | (point >> shift & 0x3F));
            }
            at += Character.charCount(point);
        }
        return true;
    }

    /** The text in quotes, cut short, for a message. */
    static String excerpt(String text) {
        return "'" + (text.length() <= LONGEST_EXCERPT ? text : text.substring(0, LONGEST_EXCERPT) + "...") + "'";
    }

    @Override
    public String toString() {
        return new String(chars, start, length());
    }
}
