package dev.ledgerline.core.plan.encode;

import dev.ledgerline.core.action.JsonBuffer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** An Arrow array of strings while it is filled. For one thread. */
final class ArrowText {
    /** In place of a validity bitmap, says that nothing is null. */
    static final ByteBuffer NO_NULLS = ByteBuffer.allocate(0);

    private final JsonBuffer bytes = new JsonBuffer(1024);
    private final BitSet nulls = new BitSet();
    private int[] offsets = {};
    private ByteBuffer stored = ArrowFrames.allocate(0);
    private int count;

    void start(int capacity) {
        if (offsets.length <= capacity) {
            offsets = new int[capacity + capacity / 8 + 1];
        }
        bytes.clear();
        nulls.clear();
        count = 0;
    }

    /** Where to write the next value, before {@link #endValue}. */
    JsonBuffer bytes() {
        return bytes;
    }

    void add(byte @Nullable [] utf8) {
        if (utf8 != null) {
            bytes.raw(utf8);
        }
        endValue(utf8 != null);
    }

    void endValue(boolean present) {
        if (!present) {
            nulls.set(count);
        }
        offsets[++count] = bytes.size();
    }

    void addTo(ArrowFrames frames) {
        frames.addArray(
                count, nulls.cardinality(), nulls.isEmpty() ? NO_NULLS : validity(), offsetBytes(count), bytes.view());
    }

    /** For an array without nulls. */
    void addFirstTo(int values, ArrowFrames frames) {
        frames.addArray(values, 0, NO_NULLS, offsetBytes(values), bytes.view().limit(offsets[values]));
    }

    private ByteBuffer offsetBytes(int values) {
        stored = ArrowFrames.reuse(stored, (values + 1) * Integer.BYTES);
        stored.asIntBuffer().put(offsets, 0, values + 1);
        return stored.limit((values + 1) * Integer.BYTES);
    }

    private ByteBuffer validity() {
        BitSet valid = (BitSet) nulls.clone();
        valid.flip(0, count);
        return ByteBuffer.allocate((count + Byte.SIZE - 1) / Byte.SIZE)
                .put(valid.toByteArray())
                .clear();
    }
}
