package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Streams that are stored together in tiles, each with a vector that it is read into or written from. */
public final class Band {
    /** Above the bands of all columns. */
    public static final int OF_VECTORS = 1 + StreamId.MAX_COLUMNS / RunFormat.BAND_COLUMNS;

    public final int number;
    public final List<StreamId> streams;
    final int[] codes;
    public final Vector[] vectors;

    /** @param streams one of the lists that {@link #divide} gives */
    public Band(List<StreamId> streams, Function<StreamId, Vector> vectorOf) {
        this.streams = streams;
        number = numberOf(streams.get(0));
        codes = new int[streams.size()];
        vectors = new Vector[codes.length];
        for (int i = 0; i < codes.length; i++) {
            codes[i] = streams.get(i).code();
            vectors[i] = vectorOf.apply(streams.get(i));
        }
    }

    /** What a plan never prints has a band of its own, so that pruning by partition reads little. */
    public static int numberOf(StreamId stream) {
        boolean isPrinted = stream.role().isOfLeaf() || stream.role() == StreamId.Role.NUM_RECORDS;
        return isPrinted
                ? 1 + stream.column() / RunFormat.BAND_COLUMNS
                : stream.equals(StreamId.VECTORS) ? OF_VECTORS : 0;
    }

    /** Groups streams, given in the order of their codes, into bands. */
    public static List<List<StreamId>> divide(List<StreamId> streams) {
        SortedMap<Integer, List<StreamId>> bands = new TreeMap<>();
        for (StreamId stream : streams) {
            if (StreamId.isKnown(stream.code())) {
                bands.computeIfAbsent(numberOf(stream), number -> new ArrayList<>())
                        .add(stream);
            }
        }
        return List.copyOf(bands.values());
    }

    static List<Band> over(RowBatch batch, List<StreamId> streams) {
        return divide(streams).stream()
                .map(some -> new Band(some, batch::vector))
                .toList();
    }

    long textBytes() {
        long bytes = 0;
        for (Vector vector : vectors) {
            bytes += vector instanceof BytesVector text ? text.dataBytes : 0;
        }
        return bytes;
    }
}
