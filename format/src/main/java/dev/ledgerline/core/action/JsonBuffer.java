package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A reusable, growing buffer of JSON text. Paths and partition values are stored as the UTF-8 that a plan sends, so
 * writing a file is mostly copying; the caller supplies the punctuation. Not thread-safe.
 */
public final class JsonBuffer {

    private static final byte[] ESCAPE = literal("\\u00");
    private static final byte[] HEX = literal("0123456789abcdef");

    private byte[] bytes;
    private int size;

    public JsonBuffer(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    /** Text to pass to {@link #raw(byte[])} many times. */
    public static byte[] literal(String json) {
        return json.getBytes(UTF_8);
    }

    /** Valid below {@link #size}, until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** The content without a copy, valid until the next write. */
    public ByteBuffer view() {
        return ByteBuffer.wrap(bytes, 0, size);
    }

    public void clear() {
        size = 0;
    }

    /** Takes back what was written after the buffer had this size. */
    public void truncate(int earlierSize) {
        size = earlierSize;
    }

    /** Takes in what the caller has put into {@link #array} after {@link #makeRoom}. */
    public void extendTo(int laterSize) {
        size = laterSize;
    }

    public JsonBuffer raw(char ascii) {
        makeRoom(1);
        bytes[size++] = (byte) ascii;
        return this;
    }

    JsonBuffer raw(ShortLiteral json) {
        makeRoom(ShortLiteral.MOST_BYTES);
        size = json.put(bytes, size);
        return this;
    }

    public JsonBuffer raw(String json) {
        return raw(literal(json));
    }

    public JsonBuffer raw(byte[] json) {
        return raw(json, 0, json.length);
    }

    public JsonBuffer raw(byte[] json, int offset, int length) {
        makeRoom(length);
        System.arraycopy(json, offset, bytes, size, length);
        size += length;
        return this;
    }

    public JsonBuffer number(long value) {
        makeRoom(Digits.MOST_BYTES);
        size = Digits.put(value, bytes, size);
        return this;
    }

    /** Writes text in quotes, escaped. */
    public JsonBuffer string(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return string(utf8, 0, utf8.length);
    }

    /** Writes UTF-8 text in quotes, escaped. */
    public JsonBuffer string(byte[] utf8, int offset, int length) {
        return raw('"').escaped(utf8, offset, length).raw('"');
    }

    /** The same without the quotes. */
    JsonBuffer escaped(byte[] utf8, int offset, int length) {
        int end = offset + length;
        int at = offset;
        while (at < end) {
            int special = ByteSearch.firstToEscape(utf8, at, end);
            raw(utf8, at, special - at);
            if (special < end) {
                escape(utf8[special]);
            }
            at = special + 1;
        }
        return this;
    }

    /** Writes the last {@code width} digits of the value's magnitude, padded with zeros. */
    JsonBuffer digits(long value, int width) {
        makeRoom(width);
        long rest = value;
        for (int at = size + width - 1; at >= size; at--) {
            bytes[at] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        }
        size += width;
        return this;
    }

    JsonBuffer decimal(long unscaled, int scale) {
        long whole = unscaled;
        for (int i = 0; i < scale; i++) {
            whole /= 10;
        }
        if (unscaled < 0) {
            raw('-');
        }
        return number(Math.abs(whole)).raw('.').digits(unscaled, scale);
    }

    /** Writes a finite number as Java does, in the fewest digits that name it. */
    JsonBuffer floating(double value) {
        double magnitude = Math.abs(value);
        long scaled = Math.round(magnitude * Digits.EIGHT_DIGITS);
        // No two decimals of up to 15 digits name the same double.
        if (magnitude < 1e-3 || magnitude >= 1e7 || (double) scaled / Digits.EIGHT_DIGITS != magnitude) {
            return raw(NumberOutput.toString(value, true));
        }
        if (value < 0) {
            raw('-');
        }
        number(scaled / Digits.EIGHT_DIGITS).raw('.').makeRoom(Long.BYTES);
        size = Digits.putFraction(scaled % Digits.EIGHT_DIGITS, bytes, size);
        return this;
    }

    private void escape(byte special) {
        if (special == '"' || special == '\\') {
            raw('\\').raw((char) special);
        } else {
            raw(ESCAPE).raw((char) HEX[special >> 4]).raw((char) HEX[special & 15]);
        }
    }

    /** Makes sure that {@code more} bytes can be written without growing. */
    public void makeRoom(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length + (bytes.length >> 1)));
        }
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, UTF_8);
    }
}
