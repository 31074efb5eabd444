package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What many texts of one length have in common, such as paths that differ in a date and a UUID. Each position is fixed,
 * a hexadecimal digit or any byte, and so takes none, half or all of a packed byte. Both directions move whole words,
 * so every array needs eight bytes of slack. Immutable.
 */
final class TextShape {
    // What has been seen at a position, besides decimal digits.
    private static final int VARIES = 1;
    private static final int LOWER_HEX = 2;
    private static final int UPPER_HEX = 4;
    private static final int ANY = LOWER_HEX | UPPER_HEX;

    private static final long ONES = 0x0101010101010101L;
    private static final long NIBBLES = 0x0F * ONES;

    /**
     * Up to eight varying positions in a row.
     *
     * @param letterGap how far the digit for ten lies from where it would follow the nine, or 0 for any bytes
     * @param following the fixed bytes in the rest of the word
     */
    private record Field(int start, long mask, int letterGap, int packedStart, long following) {}

    private final byte[] example;
    private final byte[] seen;
    private final long[] fixedMasks;
    private final Field[] fields;
    private final int packedBytes;

    private TextShape(byte[] example, byte[] seen) {
        this.example = example;
        this.seen = seen;
        this.fixedMasks = new long[(seen.length + Long.BYTES - 1) / Long.BYTES];
        List<Field> found = new ArrayList<>();
        int packed = 0;
        for (int at = 0; at < seen.length; ) {
            int length = fieldLength(at);
            if (length == 0) {
                fixedMasks[at / Long.BYTES] |= 0xFFL << (at % Long.BYTES * Byte.SIZE);
                at++;
            } else {
                Field field = field(at, length, packed);
                found.add(field);
                packed += field.letterGap == 0 ? length : (length + 1) / 2;
                at += length;
            }
        }
        this.fields = found.toArray(Field[]::new);
        this.packedBytes = packed;
    }

    /** The shape of just this text. */
    static TextShape of(byte[] text, int length) {
        byte[] seen = new byte[length];
        for (int at = 0; at < length; at++) {
            seen[at] = (byte) classOf(text[at]);
        }
        return new TextShape(Arrays.copyOf(text, length + Long.BYTES), seen);
    }

    private static int classOf(byte letter) {
        if (letter >= '0' && letter <= '9') {
            return 0;
        }
        return letter >= 'a' && letter <= 'f' ? LOWER_HEX : letter >= 'A' && letter <= 'F' ? UPPER_HEX : ANY;
    }

    /** The narrowest shape that also fits this text. */
    TextShape widenedFor(byte[] text) {
        byte[] wider = seen.clone();
        for (int at = 0; at < seen.length; at++) {
            wider[at] |= (byte) (classOf(text[at]) | (text[at] == example[at] ? 0 : VARIES));
        }
        return new TextShape(example, wider);
    }

    private int fieldLength(int start) {
        boolean isAny = (seen[start] & ANY) == ANY;
        int classes = 0;
        int length = 0;
        for (; length < Long.BYTES && start + length < seen.length; length++) {
            int here = seen[start + length];
            classes |= here;
            if ((here & VARIES) == 0 || isAny != (((isAny ? here : classes) & ANY) == ANY)) {
                break;
            }
        }
        return length;
    }

    private Field field(int start, int length, int packedStart) {
        int classes = IntStream.range(start, start + length).reduce(0, (all, at) -> all | (seen[at] & ANY));
        int letterGap = classes == ANY ? 0 : (classes == UPPER_HEX ? 'A' : 'a') - '9' - 1;
        long mask = -1L >>> (Long.SIZE - length * Byte.SIZE);
        return new Field(start, mask, letterGap, packedStart, LittleEndian.getLong(example, start) & ~mask);
    }

    int length() {
        return seen.length;
    }

    int packedBytes() {
        return packedBytes;
    }

    /** Packs a text of this length, or returns false if it has another shape. */
    boolean pack(byte[] text, byte[] packed, int at) {
        long misfits = 0;
        for (int word = 0; word < fixedMasks.length; word++) {
            int start = word * Long.BYTES;
            misfits |= (LittleEndian.getLong(text, start) ^ LittleEndian.getLong(example, start)) & fixedMasks[word];
        }
        for (Field field : fields) {
            long word = LittleEndian.getLong(text, field.start) & field.mask;
            if (field.letterGap != 0) {
                long digits = ((word & NIBBLES) + 9 * (word >>> 6 & ONES)) & NIBBLES;
                misfits |= (spell(digits, field.letterGap) ^ word) & field.mask;
                word = squeeze(digits);
            }
            LittleEndian.putLong(packed, at + field.packedStart, word);
        }
        return misfits == 0;
    }

    void unpack(byte[] packed, int start, byte[] text, int at) {
        System.arraycopy(example, 0, text, at, seen.length);
        for (Field field : fields) {
            long word = LittleEndian.getLong(packed, start + field.packedStart);
            if (field.letterGap != 0) {
                word = spell(spread(word), field.letterGap);
            }
            LittleEndian.putLong(text, at + field.start, (word & field.mask) | field.following);
        }
    }

    private static long spell(long digits, int letterGap) {
        return digits + '0' * ONES + ((digits + 6 * ONES) >>> 4 & ONES) * letterGap;
    }

    private static long squeeze(long digits) {
        long bits = (digits | digits >>> 4) & 0x00FF00FF00FF00FFL;
        bits = (bits | bits >>> 8) & 0x0000FFFF0000FFFFL;
        return bits | bits >>> 16;
    }

    private static long spread(long squeezed) {
        long bits = squeezed & 0xFFFFFFFFL;
        bits = (bits | bits << 16) & 0x0000FFFF0000FFFFL;
        bits = (bits | bits << 8) & 0x00FF00FF00FF00FFL;
        return (bits | bits << 4) & NIBBLES;
    }

    long retainedBytes() {
        return 128 + 3L * seen.length + 44L * fields.length;
    }

    void writeTo(ByteSink out) {
        out.writeVarint(seen.length);
        out.write(example, 0, seen.length);
        out.write(seen, 0, seen.length);
    }

    static TextShape readFrom(ByteSource in) {
        int length = in.readCount(in.remaining());
        int start = in.skip(2L * length);
        return new TextShape(
                Arrays.copyOfRange(in.bytes, start, start + length + Long.BYTES),
                Arrays.copyOfRange(in.bytes, start + length, start + 2 * length));
    }
}
