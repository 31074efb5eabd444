package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** Numbers distinct byte strings in the order they are first seen. Not thread-safe. */
public final class ValueDictionary {
    /** Sparse, because a collision costs a mispredicted branch. */
    private static final int SLOTS_PER_VALUE = 4;

    private final BytesVector values = new BytesVector();
    /** Open addressing: an id plus one, or zero where free. */
    private int[] slots = new int[16];

    public BytesVector values() {
        return values;
    }

    public int idOf(byte[] value, int offset, int length) {
        int slot = slotOf(value, offset, length);
        return slots[slot] == 0 ? add(slot, value, offset, length) : slots[slot] - 1;
    }

    public void clear() {
        values.clear();
        Arrays.fill(slots, 0);
    }

    private int add(int slot, byte[] value, int offset, int length) {
        int id = values.size;
        values.set(id, value, offset, length);
        slots[slot] = id + 1;
        if (values.size * SLOTS_PER_VALUE > slots.length) {
            slots = new int[slots.length * 2];
            for (int i = 0; i < values.size; i++) {
                slots[slotOf(values.data, values.starts[i], values.lengths[i])] = i + 1;
            }
        }
        return id;
    }

    private int slotOf(byte[] value, int offset, int length) {
        int mask = slots.length - 1;
        int slot = (int) Hashes.of(value, offset, length) & mask;
        while (slots[slot] != 0 && !holds(slots[slot] - 1, value, offset, length)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean holds(int id, byte[] value, int offset, int length) {
        return values.lengths[id] == length && ShortBytes.equal(values.data, values.starts[id], value, offset, length);
    }
}
