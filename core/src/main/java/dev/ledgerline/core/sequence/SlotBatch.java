package dev.ledgerline.core.sequence;

import dev.ledgerline.core.store.CorruptException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A sequencer's answer to a follower. Each slot has a checksum of its own.
 *
 * @param end as of some moment after the question arrived
 * @param last a confirmed slot. It is an earlier one than the end's if the follower lacks more than one answer holds
 * @param slots the stored bytes of none or more slots, up to that one
 */
record SlotBatch(LogEnd end, long last, List<byte[]> slots) {
    /** Begins a batch that is not {@linkplain #isPlain plain}, and is followed by its end. */
    private static final long WITH_END = -1;

    long first() {
        return last - slots.size() + 1;
    }

    /** Whether its last slot says all. Release 0.4.0 reads no other batch. */
    boolean isPlain() {
        return end.equals(LogEnd.at(last));
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate((isPlain() ? 1 : 4) * Long.BYTES
                + slots.stream().mapToInt(slot -> Integer.BYTES + slot.length).sum());
        if (!isPlain()) {
            out.putLong(WITH_END).putLong(end.confirmed()).putLong(end.needed());
        }
        out.putLong(last);
        slots.forEach(slot -> out.putInt(slot.length).put(slot));
        return out.array();
    }

    /** Throws {@link CorruptException} if {@code message} is no batch. */
    static SlotBatch decode(byte[] message) {
        ByteBuffer in = ByteBuffer.wrap(message);
        long start = number(in);
        LogEnd end = start == WITH_END ? new LogEnd(number(in), number(in)) : LogEnd.at(start);
        long last = start == WITH_END ? number(in) : start;
        List<byte[]> slots = new ArrayList<>();
        while (in.hasRemaining()) {
            int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
            require(length > 0 && length <= in.remaining());
            byte[] slot = new byte[length];
            in.get(slot);
            slots.add(slot);
        }
        return new SlotBatch(end, last, slots);
    }

    private static long number(ByteBuffer in) {
        require(in.remaining() >= Long.BYTES);
        return in.getLong();
    }

    private static void require(boolean sound) {
        if (!sound) {
            throw new CorruptException("the sequencer's slots", "they are cut short");
        }
    }
}
