package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Decodes a block's streams as {@link Contradictions} asks for them, and keeps the last of each role. For one thread. */
final class DecodedBlock {
    private final BlockReader reader;
    private final Map<StreamId.Role, Vector[]> vectors = new EnumMap<>(StreamId.Role.class);

    DecodedBlock(BlockReader reader) {
        this.reader = reader;
    }

    /**
     * The streams of this block, until another is opened.
     *
     * @param onDecoding sees each stream whenever it has been decoded
     */
    Function<StreamId, Vector> open(Part part, int block, BiConsumer<StreamId, Vector> onDecoding) {
        Map<StreamId.Role, StreamId> held = new EnumMap<>(StreamId.Role.class);
        return stream -> {
            Vector values = vectors.computeIfAbsent(stream.role(), role -> Kind.newVectors())[
                    stream.kind().code()];
            if (!stream.equals(held.put(stream.role(), stream))) {
                reader.read(part, stream, block, values);
                onDecoding.accept(stream, values);
            }
            return values;
        };
    }

    /** Works out a block's marks from its statistics. */
    LongVector marks(Part part, int block, BiConsumer<StreamId, Vector> onDecoding) {
        LongVector marks = new LongVector();
        new Contradictions(Contradictions.leavesOf(part.streams()), open(part, block, onDecoding)).markSuspects(marks);
        marks.extendTo(part.blockRows(block));
        return marks;
    }
}
