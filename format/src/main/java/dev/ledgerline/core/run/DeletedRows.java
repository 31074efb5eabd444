package dev.ledgerline.core.run;

import dev.ledgerline.api.DeletionVector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Converts between a {@link DeletionVector} and the positions in it, which are below 2^31. */
public final class DeletedRows {
    private static final int MAGIC = 0x6439D3D1;

    /** The magic number, a count of one bitmap, and its positions' high 32 bits. */
    private static final int HEAD_BYTES = 16;

    private DeletedRows() {}

    /** A new bitmap, which is empty if there is no vector. */
    public static RoaringBitmap of(@Nullable DeletionVector vector) {
        return vector == null ? new RoaringBitmap() : decode(vector.bytes());
    }

    /** The vector of these rows, or null if it would be too long. */
    public static @Nullable DeletionVector toVector(RoaringBitmap rows) {
        rows.runOptimize();
        int length = HEAD_BYTES + rows.serializedSizeInBytes();
        if (length > DeletionVector.MAX_BYTES) {
            return null;
        }
        ByteBuffer out = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        rows.serialize(out.putInt(MAGIC).putLong(1).putInt(0));
        return DeletionVector.of(out.array(), rows.getLongCardinality());
    }

    /** The same, but also null if over half of the file's rows are deleted, so that it is better written anew. */
    public static @Nullable DeletionVector toVectorIfWorthwhile(RoaringBitmap rows, long fileRows) {
        return 2 * rows.getLongCardinality() > fileRows || fileRows > Integer.MAX_VALUE || rows.last() >= fileRows
                ? null
                : toVector(rows);
    }

    /** The vector that leaves only the rows which {@code other} deletes and {@code own} does not. Null if there is none. */
    public static @Nullable DeletionVector leaving(
            @Nullable DeletionVector own, @Nullable DeletionVector other, long fileRows) {
        RoaringBitmap rest = RoaringBitmap.flip(RoaringBitmap.andNot(of(other), of(own)), 0L, fileRows);
        return rest.isEmpty() ? null : toVector(rest);
    }

    /** Throws {@link IllegalArgumentException}, with the reason, unless these are a vector's bytes. */
    public static RoaringBitmap decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (bytes.length < HEAD_BYTES || in.getInt() != MAGIC || in.getLong() != 1 || in.getInt() != 0) {
            throw new IllegalArgumentException("it does not begin with the magic number and one bitmap");
        }
        RoaringBitmap rows = new RoaringBitmap();
        try {
            rows.deserialize(in);
        } catch (IOException | RuntimeException e) {
            throw new IllegalArgumentException("its bitmap is malformed", e);
        }
        if (!rows.validate() || rows.isEmpty() || rows.last() < 0) {
            throw new IllegalArgumentException("its bitmap is malformed or empty, or has a position past 2^31");
        }
        return rows;
    }
}
