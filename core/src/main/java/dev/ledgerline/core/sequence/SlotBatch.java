package dev.ledgerline.core.sequence;

import dev.ledgerline.core.store.CorruptException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A sequencer's answer to a follower. Each slot has a checksum of its own.
 *
 * @param last its last confirmed slot at some moment after the question arrived
 * @param slots the stored bytes of none or more slots, up to that one
 */
record SlotBatch(long last, List<byte[]> slots) {
    long first() {
        return last - slots.size() + 1;
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES
                + slots.stream().mapToInt(slot -> Integer.BYTES + slot.length).sum());
        out.putLong(last);
        slots.forEach(slot -> out.putInt(slot.length).put(slot));
        return out.array();
    }

    /** Throws {@link CorruptException} if {@code message} is no batch. */
    static SlotBatch decode(byte[] message) {
        ByteBuffer in = ByteBuffer.wrap(message);
        require(in.remaining() >= Long.BYTES);
        long last = in.getLong();
        List<byte[]> slots = new ArrayList<>();
        while (in.hasRemaining()) {
            int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
            require(length > 0 && length <= in.remaining());
            byte[] slot = new byte[length];
            in.get(slot);
            slots.add(slot);
        }
        return new SlotBatch(last, slots);
    }

    private static void require(boolean sound) {
        if (!sound) {
            throw new CorruptException("the sequencer's slots", "they are cut short");
        }
    }
}
