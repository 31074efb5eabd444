package dev.ledgerline.core.log.snapshot;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.github.benmanes.caffeine.cache.Interner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.Crc32c;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A set of runs that travels as one string of bytes, with each id whole. Hundreds of waiting commits may name the same
 * thousand runs, so equal sets arrive as one object, which is decoded once. Immutable.
 */
public final class RunIds {
    private static final int BYTES_PER_ID = 3 * Long.BYTES;
    private static final Interner<RunIds> ARRIVED = Interner.newWeakInterner();

    private final byte[] bytes;
    private final int hash;
    private volatile @Nullable Set<RunId> decoded;

    private RunIds(byte[] bytes) {
        this.bytes = bytes;
        this.hash = Crc32c.of(bytes);
    }

    public static RunIds of(List<RunRef> runs) {
        ByteBuffer out = ByteBuffer.allocate(BYTES_PER_ID * runs.size());
        for (RunRef run : runs) {
            out.putLong(run.id().bornSlot())
                    .putLong(run.id().high())
                    .putLong(run.id().low());
        }
        return new RunIds(out.array());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static RunIds fromBytes(byte[] bytes) {
        if (bytes.length % BYTES_PER_ID != 0) {
            throw new IllegalArgumentException("a list of runs ends in the middle of an id");
        }
        return ARRIVED.intern(new RunIds(bytes));
    }

    /** The caller must not change them. */
    @JsonValue
    byte[] toBytes() {
        return bytes;
    }

    public boolean contains(RunId run) {
        Set<RunId> ids = decoded;
        if (ids == null) {
            ids = decode();
            decoded = ids;
        }
        return ids.contains(run);
    }

    private Set<RunId> decode() {
        List<RunId> ids = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            ids.add(new RunId(in.getLong(), in.getLong(), in.getLong()));
        }
        return Set.copyOf(ids);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RunIds that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
