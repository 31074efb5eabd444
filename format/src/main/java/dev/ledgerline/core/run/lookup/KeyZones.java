package dev.ledgerline.core.run.lookup;

import static dev.ledgerline.core.run.codec.Checks.check;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.VectorDecoder;

/**
 * Consecutive ranges of paths, the parts of a run or the segments of a part: each one's first, then the last of all.
 */
public final class KeyZones implements Retained {
    /** So few keys are cheaper to try in a filter than to compare with the range. */
    public static final int FEW_KEYS = 16;

    private final BytesVector paths;

    /** Receives the keys {@code [from, to)}, which no other zone can hold. */
    public interface Visitor {
        void visit(int zone, int from, int to);
    }

    public KeyZones(BytesVector paths) {
        this.paths = paths;
    }

    public BytesVector paths() {
        return paths;
    }

    public int zones() {
        return paths.size - 1;
    }

    /** The last zone that starts at or below the path, or else the first. */
    public int zoneOf(byte[] path, int offset, int length) {
        return paths.upperBound(1, zones(), path, offset, length) - 1;
    }

    /** Hands out the ascending {@code keys[from, to)} by zone. Those outside every zone may be left out. */
    public void divide(BytesVector keys, int from, int to, Visitor visitor) {
        int zones = zones();
        int next = from;
        int end = to;
        if (zones > 1 || to - from > FEW_KEYS) {
            next = firstNotBelow(0, keys, from, to);
            end = keys.upperBound(next, to, paths.data, paths.starts[zones], paths.lengths[zones]);
        }
        while (next < end) {
            int zone = zoneOf(keys.data, keys.starts[next], keys.lengths[next]);
            int stop = zone + 1 == zones ? end : firstNotBelow(zone + 1, keys, next + 1, end);
            visitor.visit(zone, next, stop);
            next = stop;
        }
    }

    private int firstNotBelow(int zone, BytesVector keys, int from, int to) {
        return keys.gallop(from, to, paths.data, paths.starts[zone], paths.lengths[zone]);
    }

    @Override
    public long retainedBytes() {
        return paths.retainedBytes();
    }

    public static KeyZones readFrom(ByteSource in, int zones) {
        BytesVector paths = (BytesVector) new VectorDecoder().readAll(in, Kind.BYTES, zones + 1);
        for (int i = 0; i <= zones; i++) {
            check(paths.present[i] && (i == 0 || paths.compare(i - 1, paths, i) <= 0), "key ranges are out of order");
        }
        return new KeyZones(paths);
    }
}
