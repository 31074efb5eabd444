package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;

/** Two vectors of each kind and intervals of each class, which one thread uses over and over. */
final class Buffers {
    private final Vector[] lows = Kind.newVectors();
    private final Vector[] highs = Kind.newVectors();
    private final Intervals longIntervals = new LongIntervals();
    private final Intervals byteIntervals = new ByteIntervals();

    Vector emptyLows(Kind kind) {
        return emptied(lows, kind);
    }

    Vector emptyHighs(Kind kind) {
        return emptied(highs, kind);
    }

    private static Vector emptied(Vector[] vectors, Kind kind) {
        Vector vector = vectors[kind.code()];
        vector.clear();
        return vector;
    }

    Intervals emptyIntervals(FacetStreams streams) {
        Intervals intervals = streams.byteKeys ? byteIntervals : longIntervals;
        intervals.clear();
        return intervals;
    }

    long retainedBytes() {
        long bytes = longIntervals.retainedBytes() + byteIntervals.retainedBytes();
        for (int i = 0; i < lows.length; i++) {
            bytes += lows[i].retainedBytes() + highs[i].retainedBytes();
        }
        return bytes;
    }
}
