package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import java.util.Arrays;

/**
 * Text of few distinct bytes, such as digits or hexadecimal, as its alphabet and a few bits a letter. Unlike zstd it pays
 * on a few hundred bytes, and any stretch can be read alone. Not thread-safe.
 */
final class PackedLetters {
    private static final int MOST_LETTERS = 64;

    /** So many letters fill a whole number of bytes. */
    private static final int GROUP = 8;

    private static final long LOW_DIGITS = 0x0706050403020100L;
    private static final long HIGH_DIGITS = 0x0F0E0D0C0B0A0908L;

    private final byte[] numbers = new byte[256];
    private final byte[] alphabet = new byte[256];
    private int letters;

    /** That of {@link Hexadecimal} if the text is all such digits, which go eight at a time, and otherwise 0. */
    private int letterCase;

    /** Finds the alphabet of some text, and returns how long {@link #write} would make it. */
    int measure(byte[] text, int offset, int length) {
        letterCase = caseOf(text, offset, length);
        if (letterCase == 0) {
            findAlphabet(text, offset, length);
        } else {
            letters = 16;
            LittleEndian.putLong(alphabet, 0, Hexadecimal.spell(LOW_DIGITS, letterCase));
            LittleEndian.putLong(alphabet, GROUP, Hexadecimal.spell(HIGH_DIGITS, letterCase));
        }
        return letters > MOST_LETTERS
                ? Integer.MAX_VALUE
                : 1 + letters + RunFormat.groups(length, GROUP) * bitsFor(letters);
    }

    /** For a text of eight bytes or more. */
    private static int caseOf(byte[] text, int offset, int length) {
        long notUpper = 0;
        long notLower = 0;
        for (int at = 0; at < length && (notUpper == 0 || notLower == 0); at += GROUP) {
            long word = LittleEndian.getLong(text, offset + Math.min(at, length - GROUP));
            long values = Hexadecimal.values(word);
            notUpper |= word ^ Hexadecimal.spell(values, Hexadecimal.UPPER);
            notLower |= word ^ Hexadecimal.spell(values, Hexadecimal.LOWER);
        }
        return notUpper == 0 ? Hexadecimal.UPPER : notLower == 0 ? Hexadecimal.LOWER : 0;
    }

    private void findAlphabet(byte[] text, int offset, int length) {
        byte[] seen = numbers;
        Arrays.fill(seen, (byte) 0);
        for (int i = offset; i < offset + length; i++) {
            seen[text[i] & 0xFF] = 1;
        }
        letters = 0;
        for (int word = 0; word < seen.length; word += Long.BYTES) {
            for (long rest = LittleEndian.getLong(seen, word); rest != 0; rest &= rest - 1) {
                int letter = word + Long.numberOfTrailingZeros(rest) / Byte.SIZE;
                numbers[letter] = (byte) letters;
                alphabet[letters++] = (byte) letter;
            }
        }
    }

    /** The text that was measured last. */
    void write(byte[] text, int offset, int length, ByteSink out) {
        int bits = bitsFor(letters);
        out.writeVarint(letters);
        out.write(alphabet, 0, letters);
        out.reserve(RunFormat.groups(length, GROUP) * bits + Long.BYTES);
        for (int at = 0; at < length; at += GROUP) {
            long word = ShortBytes.firstWord(text, offset + at, length - at);
            LittleEndian.putLong(
                    out.bytes,
                    out.size,
                    letterCase == 0 ? pack(word, bits) : Hexadecimal.pack(Hexadecimal.values(word)));
            out.size += bits;
        }
    }

    private long pack(long word, int bits) {
        long packed = 0;
        for (int i = GROUP - 1; i >= 0; i--) {
            packed = packed << bits | numbers[(int) (word >>> (i * Byte.SIZE)) & 0xFF];
        }
        return packed;
    }

    /** Passes a text of {@code length}, and puts its letters {@code [from, to)} in their places after {@code offset}. */
    static void read(ByteSource in, int length, int from, int to, byte[] into, int offset) {
        int letters = in.readCount(MOST_LETTERS);
        check(letters > 0, "text has no alphabet");
        int bits = bitsFor(letters);
        int alphabet = in.skip(letters);
        int start = in.skip((long) RunFormat.groups(length, GROUP) * bits);
        int mask = (1 << bits) - 1;
        check(alphabet + mask < in.limit, "text is shorter than its alphabet");
        byte[] bytes = in.bytes;
        int letterCase = letters == 16 && bytes[alphabet + 10] == 'a' ? Hexadecimal.LOWER : Hexadecimal.UPPER;
        if (letters == 16
                && LittleEndian.getLong(bytes, alphabet) == Hexadecimal.spell(LOW_DIGITS, letterCase)
                && LittleEndian.getLong(bytes, alphabet + GROUP) == Hexadecimal.spell(HIGH_DIGITS, letterCase)) {
            for (int group = from / GROUP, end = RunFormat.groups(to, GROUP); group < end; group++) {
                long values = Hexadecimal.unpack(LittleEndian.getInt(bytes, start + group * Integer.BYTES));
                LittleEndian.putLong(into, offset + group * GROUP, Hexadecimal.spell(values, letterCase));
            }
            return;
        }
        for (int group = from / GROUP; group * GROUP < to; group++) {
            long packed = LittleEndian.getLong(bytes, start + group * bits);
            long word = 0;
            for (int i = 0; i < GROUP; i++, packed >>>= bits) {
                word |= (bytes[alphabet + ((int) packed & mask)] & 0xFFL) << (i * Byte.SIZE);
            }
            LittleEndian.putLong(into, offset + group * GROUP, word);
        }
    }

    private static int bitsFor(int letters) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(letters - 1);
    }
}
