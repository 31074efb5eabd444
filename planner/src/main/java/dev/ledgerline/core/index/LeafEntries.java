package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.PackedNumbers;

/** The columns of a leaf's entries, where they lie. */
record LeafEntries(
        PackedNumbers sizes,
        PackedNumbers times,
        PackedNumbers pathCodes,
        PackedNumbers partitionCodes,
        int meanTextBytes,
        PackedNumbers textOffsets,
        int textsStart) {
    /** From a leaf of {@code count} entries that has been read no further than to where they begin. */
    static LeafEntries readFrom(ByteSource in, int count) {
        int end = in.limit - Integer.BYTES;
        in.skip((long) end - LittleEndian.getInt(in.bytes, end) - in.position);
        return new LeafEntries(
                PackedNumbers.readFrom(in, count),
                PackedNumbers.readFrom(in, count),
                PackedNumbers.readFrom(in, count),
                PackedNumbers.readFrom(in, count),
                in.readCount(in.remaining()),
                PackedNumbers.readFrom(in, count),
                in.position);
    }

    int textStart(int place) {
        return textsStart + place * meanTextBytes + (int) textOffsets.get(place);
    }
}
