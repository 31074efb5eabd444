package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bounds of a decimal that may have been widened past 18 digits. The files from before that have theirs in
 * streams of {@link Kind#LONG}, with the same scale. Any other stream is read as it is.
 */
public final class WidenedDecimals {
    private WidenedDecimals() {}

    /** The stream that has the values of the earlier files, if there can be one. */
    public static @Nullable StreamId narrowOf(StreamId stream) {
        return stream.kind() == Kind.INT128 && stream.role().isOfLeaf()
                ? new StreamId(stream.role(), stream.column(), Kind.LONG)
                : null;
    }

    public static Bounds bounds(Function<StreamId, Bounds> stored, StreamId stream) {
        StreamId narrow = narrowOf(stream);
        return narrow == null ? stored.apply(stream) : stored.apply(stream).withNarrow(stored.apply(narrow));
    }

    /** Like {@link BlockReader#read(Part, StreamId, int, int, int, Vector)}. */
    public static void read(BlockReader blocks, Part part, StreamId stream, int block, int from, int to, Vector into) {
        blocks.read(part, stream, block, from, to, into);
        StreamId narrow = narrowOf(stream);
        if (narrow != null && part.footer.sectionOf(narrow) >= 0) {
            Vector values = new LongVector();
            blocks.read(part, narrow, block, from, to, values);
            copy(values, into);
        }
    }

    /** Sets the rows of {@code wide} that {@code narrow} has. */
    public static void copy(Vector narrow, Vector wide) {
        for (int row = 0; row < narrow.size(); row++) {
            if (narrow.isPresent(row)) {
                long value = ((LongVector) narrow).get(row);
                ((Int128Vector) wide).set(row, value >> (Long.SIZE - 1), value);
            }
        }
    }
}
