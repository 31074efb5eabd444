package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs texts, and learns their shapes as it goes. A text that fits no shape widens the nearest, or starts another. Only
 * shapes that packed a text are stored, so learning from texts ahead keeps them few. For one thread.
 */
final class TextPacker {
    static final int NO_SHAPE = -1;

    private static final int MOST_SHAPES_OF_A_LENGTH = 4;

    /** A text that would cost a shape's other texts more than this comes from another writer. */
    private static final int MOST_GROWTH_BYTES = 24;

    private static final int MOST_RETAINED_BYTES = 384 << 10;
    private static final int LONGEST_SHAPED_BYTES = 4096;

    private static final class Candidate {
        TextShape shape;
        int code = NO_SHAPE;

        Candidate(TextShape shape) {
            this.shape = shape;
        }
    }

    private final List<List<Candidate>> byLength = new ArrayList<>();
    private final List<TextShape> used = new ArrayList<>();
    private final ByteSink trial = new ByteSink(0);
    private long retainedBytes;

    /** Appends the text packed and returns its code, or {@link #NO_SHAPE}. Eight bytes of the array follow the text. */
    int tryPack(byte[] text, int length, ByteSink out) {
        Candidate fitting = find(text, length, out);
        if (fitting == null) {
            return NO_SHAPE;
        }
        if (fitting.code == NO_SHAPE) {
            fitting.code = TextShapes.codeOfShape(used.size());
            used.add(fitting.shape);
        }
        out.size += fitting.shape.packedBytes();
        return fitting.code;
    }

    /** Like {@link #tryPack}, but appends the text as it is if no shape fits. */
    int pack(byte[] text, int length, ByteSink out) {
        int code = tryPack(text, length, out);
        if (code != NO_SHAPE) {
            return code;
        }
        out.write(text, 0, length);
        return TextShapes.codeOfVerbatim(length);
    }

    boolean canLearn(int length) {
        return length <= LONGEST_SHAPED_BYTES && retainedBytes < MOST_RETAINED_BYTES;
    }

    void learn(byte[] text, int length) {
        if (!canLearn(length) || find(text, length, trial) != null) {
            return;
        }
        while (byLength.size() <= length) {
            byLength.add(new ArrayList<>());
        }
        List<Candidate> candidates = byLength.get(length);
        Candidate nearest = candidates.stream()
                .min(Comparator.comparingInt(each -> each.shape.widenedFor(text).packedBytes()))
                .orElse(null);
        if (nearest == null || (candidates.size() < MOST_SHAPES_OF_A_LENGTH && isForeign(text, nearest.shape))) {
            TextShape shape = TextShape.of(text, length);
            candidates.add(new Candidate(shape));
            retainedBytes += shape.retainedBytes();
        } else {
            retainedBytes -= nearest.code == NO_SHAPE ? nearest.shape.retainedBytes() : 0;
            nearest.shape = nearest.shape.widenedFor(text);
            nearest.code = NO_SHAPE;
            retainedBytes += nearest.shape.retainedBytes();
        }
    }

    /** The shape of a single text has yet to show where it varies. */
    private static boolean isForeign(byte[] text, TextShape shape) {
        return shape.packedBytes() > 0
                && shape.widenedFor(text).packedBytes() > shape.packedBytes() + MOST_GROWTH_BYTES;
    }

    /** Leaves the packed text after the end of {@code out}. */
    private @Nullable Candidate find(byte[] text, int length, ByteSink out) {
        if (length < byLength.size()) {
            out.reserve(length + Long.BYTES);
            List<Candidate> candidates = byLength.get(length);
            for (int i = 0; i < candidates.size(); i++) {
                if (candidates.get(i).shape.pack(text, out.bytes, out.size)) {
                    return candidates.get(i);
                }
            }
        }
        return null;
    }

    TextShapes shapes() {
        return new TextShapes(used);
    }
}
