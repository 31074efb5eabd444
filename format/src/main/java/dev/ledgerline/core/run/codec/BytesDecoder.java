package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BytesEncoder} writes. A slice is a value's start, shifted up 32 bits, and its length. */
final class BytesDecoder {
    private final LongScratch lengths = new LongScratch();
    private final LongScratch dictionary = new LongScratch();
    private final ByteSink text = new ByteSink(0);

    // The open list: the start that its values share, and where their rests end unless all are of one length.
    private int prefix;
    private int shared;
    private int commonLength;
    private long[] ends = {};

    /** Passes {@code count} values. Those in {@code [from, to)} go to the vector's data, and are sliced in order. */
    void read(ByteSource in, int count, int from, int to, BytesVector into, long[] slices) {
        int distinct = in.readCount(count);
        if (distinct == BytesEncoder.NO_DICTIONARY) {
            readList(in, count, from, to, null, to - from, into, slices);
            return;
        }
        long[] values = dictionary.of(distinct);
        readList(in, distinct, 0, distinct, null, distinct, into, values);
        BitPacking.read(in, count, from, to, slices);
        for (int i = 0; i < to - from; i++) {
            check(slices[i] >= 0 && slices[i] < distinct, "a value is not in its dictionary");
            slices[i] = values[(int) slices[i]];
        }
    }

    /** The same for the ascending {@code positions[0, wanted)}. */
    void pick(ByteSource in, int count, int[] positions, int wanted, BytesVector into, long[] slices) {
        int distinct = in.readCount(count);
        if (distinct == BytesEncoder.NO_DICTIONARY) {
            readList(in, count, positions[0], positions[wanted - 1] + 1, positions, wanted, into, slices);
            return;
        }
        openList(in, distinct, 0, distinct);
        PackedNumbers ids = PackedNumbers.readFrom(in, count);
        long[] values = dictionary.of(distinct);
        Arrays.fill(values, 0, distinct, -1);
        for (int i = 0; i < wanted; i++) {
            long id = ids.get(positions[i]);
            check(id >= 0 && id < distinct, "a value is not in its dictionary");
            if (values[(int) id] < 0) {
                values[(int) id] = copy(in, (int) id, into);
            }
            slices[i] = values[(int) id];
        }
    }

    /** @param positions those that are wanted in {@code [from, to)}, unless all are */
    private void readList(
            ByteSource in,
            int count,
            int from,
            int to,
            int @Nullable [] positions,
            int wanted,
            BytesVector into,
            long[] slices) {
        openList(in, count, from, to);
        if (commonLength < 0) {
            for (int i = 0; i < wanted; i++) {
                slices[i] = copy(in, positions == null ? from + i : positions[i], into);
            }
            return;
        }
        int rest = commonLength;
        int length = shared + rest;
        int at = into.allocate(wanted * length);
        byte[] data = into.data;
        for (int i = 0; i < wanted; i++, at += length) {
            ShortBytes.append(in.bytes, prefix, data, at, shared);
            ShortBytes.append(
                    text.bytes, (positions == null ? from + i : positions[i]) * rest, data, at + shared, rest);
            slices[i] = (long) at << Integer.SIZE | length;
        }
    }

    /** Passes a list, whose values {@code [from, to)} can then be copied. */
    private void openList(ByteSource in, int count, int from, int to) {
        shared = in.readCount(RunFormat.MAX_PARTITION_TEXT_BYTES);
        prefix = in.skip(shared);
        PackedNumbers rests = PackedNumbers.readFrom(in, count);
        long usedBits = rests.base();
        long textBytes = rests.base() * count;
        commonLength = rests.width() == 0 ? (int) rests.base() : -1;
        if (rests.width() > 0) {
            ends = lengths.of(count);
            rests.unpack(0, count, ends);
            textBytes = 0;
            for (int i = 0; i < count; i++) {
                usedBits |= ends[i];
                textBytes += ends[i];
                ends[i] = textBytes;
            }
        }
        check(usedBits >= 0 && usedBits <= Integer.MAX_VALUE, "a value has an impossible length");
        check(textBytes + (long) shared * count <= RunFormat.MAX_SECTION_BYTES, "values are too long");
        text.reserve((int) textBytes + Long.BYTES);
        Compression.read(in, (int) textBytes, startOf(from), startOf(to), text.bytes);
    }

    private int startOf(int position) {
        return commonLength >= 0 || position == 0 ? position * commonLength : (int) ends[position - 1];
    }

    /** Appends a value of the open list to the vector's data, and returns its slice. */
    private long copy(ByteSource in, int position, BytesVector into) {
        int start = startOf(position);
        int rest = startOf(position + 1) - start;
        int at = into.allocate(shared + rest);
        ShortBytes.append(in.bytes, prefix, into.data, at, shared);
        ShortBytes.append(text.bytes, start, into.data, at + shared, rest);
        return (long) at << Integer.SIZE | (shared + rest);
    }
}
