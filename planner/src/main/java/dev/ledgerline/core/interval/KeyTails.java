package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.codec.BitPacking;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.PackedNumbers;
import dev.ledgerline.core.run.codec.ShortBytes;
import org.jspecify.annotations.Nullable;

/**
 * The ends of a page's long keys, compared where they lie. Each byte takes as few bits as the page's alphabet needs, and
 * a high end leaves out what it shares with its low end. Immutable.
 */
final class KeyTails {
    private static final int BYTE_VALUES = 1 << Byte.SIZE;

    private final byte[] page;
    private final int alphabetStart;
    private final int bitsEach;
    private final PackedNumbers starts;
    private final PackedNumbers shared;
    private final int lettersStart;

    private KeyTails(ByteSource in, int alphabet, int count) {
        page = in.bytes;
        alphabetStart = in.skip(alphabet);
        bitsEach = bitsFor(alphabet);
        starts = PackedNumbers.readFrom(in, 2 * count + 1);
        shared = PackedNumbers.readFrom(in, count);
        lettersStart = in.skip((starts.get(2 * count) * bitsEach + 7) / Byte.SIZE);
    }

    /** Null if no key has a tail. */
    static @Nullable KeyTails readFrom(ByteSource in, int count) {
        int alphabet = in.readCount(BYTE_VALUES);
        return alphabet == 0 ? null : new KeyTails(in, alphabet, count);
    }

    /** Writes what follows the first {@code skipped} bytes of each end. */
    static void write(ByteIntervals keys, int skipped, ByteSink out) {
        if (!hasTails(keys, skipped)) {
            out.writeVarint(0);
            return;
        }
        ByteSink letters = new ByteSink(0);
        long[] starts = new long[2 * keys.size + 1];
        long[] shared = new long[keys.size];
        for (int i = 0; i < keys.size; i++) {
            int lowBytes = Math.max(0, keys.length(2 * i) - skipped);
            int highBytes = Math.max(0, keys.length(2 * i + 1) - skipped);
            int low = keys.starts[2 * i + 1] - lowBytes;
            int high = keys.starts[2 * i + 2] - highBytes;
            int same = ShortBytes.sharedPrefix(keys.data, low, lowBytes, keys.data, high, highBytes);
            letters.write(keys.data, low, lowBytes);
            starts[2 * i + 1] = letters.size;
            letters.write(keys.data, high + same, highBytes - same);
            starts[2 * i + 2] = letters.size;
            shared[i] = same;
        }
        int[] codes = new int[BYTE_VALUES];
        int alphabet = writeAlphabet(letters, codes, out);
        BitPacking.write(starts, starts.length, out);
        BitPacking.write(shared, shared.length, out);
        writeLetters(letters, codes, bitsFor(alphabet), out);
    }

    private static boolean hasTails(ByteIntervals keys, int skipped) {
        for (int end = 0; end < 2 * keys.size; end++) {
            if (keys.length(end) > skipped) {
                return true;
            }
        }
        return false;
    }

    /** Gives each byte that occurs its code, and counts them. */
    private static int writeAlphabet(ByteSink letters, int[] codes, ByteSink out) {
        for (int i = 0; i < letters.size; i++) {
            codes[letters.bytes[i] & 0xFF] = 1;
        }
        ByteSink alphabet = new ByteSink(BYTE_VALUES);
        for (int value = 0; value < BYTE_VALUES; value++) {
            if (codes[value] != 0) {
                codes[value] = alphabet.size;
                alphabet.writeByte(value);
            }
        }
        out.writeVarint(alphabet.size);
        out.write(alphabet.bytes, 0, alphabet.size);
        return alphabet.size;
    }

    private static void writeLetters(ByteSink letters, int[] codes, int bitsEach, ByteSink out) {
        for (int from = 0; from < letters.size; from += Byte.SIZE) {
            int count = Math.min(Byte.SIZE, letters.size - from);
            long word = 0;
            for (int i = 0; i < count; i++) {
                word |= (long) codes[letters.bytes[from + i] & 0xFF] << (i * bitsEach);
            }
            out.writeLong(word);
            out.size -= Long.BYTES - (count * bitsEach + 7) / Byte.SIZE;
        }
    }

    private static int bitsFor(int alphabet) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(alphabet - 1);
    }

    /** Orders an end's tail against the bytes of {@code key} from {@code start} on. */
    int compare(int end, byte[] key, int start) {
        int borrowed = borrowedBy(end);
        int lowFirst = (int) starts.get(end & ~1);
        int ownFirst = (int) starts.get(end);
        int length = borrowed + (int) starts.get(end + 1) - ownFirst;
        for (int i = 0; i < Math.min(length, key.length - start); i++) {
            int order = letter(i < borrowed ? lowFirst + i : ownFirst + i - borrowed) - (key[start + i] & 0xFF);
            if (order != 0) {
                return order;
            }
        }
        return length - (key.length - start);
    }

    int length(int end) {
        return borrowedBy(end) + (int) (starts.get(end + 1) - starts.get(end));
    }

    void copy(int end, byte[] into, int at) {
        int borrowed = borrowedBy(end);
        int lowFirst = (int) starts.get(end & ~1);
        int ownFirst = (int) starts.get(end);
        for (int i = 0, length = length(end); i < length; i++) {
            into[at + i] = (byte) letter(i < borrowed ? lowFirst + i : ownFirst + i - borrowed);
        }
    }

    /** How many letters an end takes from its interval's low end. */
    private int borrowedBy(int end) {
        return (end & 1) == 0 ? 0 : (int) shared.get(end >> 1);
    }

    private int letter(int number) {
        int bit = number * bitsEach;
        int code = LittleEndian.getInt(page, lettersStart + (bit >>> 3)) >>> (bit & 7) & ((1 << bitsEach) - 1);
        return page[alphabetStart + code] & 0xFF;
    }
}
