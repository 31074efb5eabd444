package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.BitPacking;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Checks;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorDecoder;
import dev.ledgerline.core.run.codec.VectorEncoder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One stream's lowest and highest value in each zone: each part of a run, or each block of a part. They are exact,
 * and cover dead rows too. Once published it never changes, and callers must not change its vectors.
 */
public final class Bounds implements Retained {
    private final Vector lowest;
    private final Vector highest;
    private final BitSet complete;

    private Bounds(Vector lowest, Vector highest, BitSet complete) {
        this.lowest = lowest;
        this.highest = highest;
        this.complete = complete;
    }

    /** Zones in which no row has a value. */
    static Bounds empty(Kind kind, int zones) {
        Bounds bounds = new Bounds(kind.newVector(), kind.newVector(), new BitSet());
        bounds.extendTo(zones);
        return bounds;
    }

    /** A whole vector as one zone; {@code rows} is scratch space of the vector's size. */
    static Bounds of(Vector values, int[] rows) {
        Bounds bounds = empty(values.kind(), 1);
        int count = values.listPresent(null, 0, values.size, rows);
        if (count > 0) {
            bounds.widen(0, values, values.extremes(rows, count), count == values.size);
        }
        return bounds;
    }

    public int zones() {
        return lowest.size;
    }

    /** Row i is the lowest value in zone i, and is missing if no row of the zone has a value. */
    public Vector lowest() {
        return lowest;
    }

    /** Row i is the highest value in zone i, and is missing if no row of the zone has a value. */
    public Vector highest() {
        return highest;
    }

    /** Whether every row of the zone has a value. */
    public boolean isComplete(int zone) {
        return complete.get(zone);
    }

    @Override
    public long retainedBytes() {
        return 64 + lowest.retainedBytes() + highest.retainedBytes() + complete.size() / Byte.SIZE;
    }

    void extendTo(int zones) {
        lowest.extendTo(zones);
        highest.extendTo(zones);
    }

    /** Makes a zone cover some more values, if there are any. */
    void widen(int zone, Vector values, Vector.@Nullable Extremes extremes, boolean isComplete) {
        if (extremes != null) {
            if (!lowest.isPresent(zone) || lowest.compare(zone, values, extremes.lowestRow()) > 0) {
                lowest.copy(zone, values, extremes.lowestRow());
            }
            if (!highest.isPresent(zone) || highest.compare(zone, values, extremes.highestRow()) < 0) {
                highest.copy(zone, values, extremes.highestRow());
            }
        }
        complete.set(zone, isComplete);
    }

    /** Sets a zone to cover the zones {@code [from, to)} of other bounds. */
    void cover(int zone, Bounds other, int from, int to) {
        int[] rows = new int[to - from];
        int count = other.lowest.listPresent(null, from, to, rows);
        if (count > 0) {
            lowest.copy(zone, other.lowest, other.lowest.extremes(rows, count).lowestRow());
            highest.copy(
                    zone, other.highest, other.highest.extremes(rows, count).highestRow());
        }
        complete.set(zone, other.complete.nextClearBit(from) >= to);
    }

    /** These bounds of 128 bits, made to cover the same zones' other rows, whose values have 64. */
    Bounds withNarrow(Bounds narrow) {
        Bounds both = empty(Kind.INT128, zones());
        WidenedDecimals.copy(narrow.lowest, both.lowest);
        WidenedDecimals.copy(narrow.highest, both.highest);
        for (int zone = 0; zone < zones(); zone++) {
            Vector.Extremes own = lowest.isPresent(zone) ? new Vector.Extremes(zone, zone) : null;
            both.widen(zone, lowest, own, false);
            both.widen(zone, highest, own, isComplete(zone) || narrow.isComplete(zone));
        }
        return both;
    }

    /** All zones as one. */
    Bounds summary() {
        if (zones() == 1) {
            return this;
        }
        Bounds summary = empty(lowest.kind(), 1);
        summary.cover(0, this, 0, zones());
        return summary;
    }

    boolean sameZone(int zone, Bounds other, int otherZone) {
        return isComplete(zone) == other.isComplete(otherZone)
                && lowest.isPresent(zone) == other.lowest.isPresent(otherZone)
                && (!lowest.isPresent(zone)
                        || (lowest.compare(zone, other.lowest, otherZone) == 0
                                && highest.compare(zone, other.highest, otherZone) == 0));
    }

    void writeTo(int zones, VectorEncoder encoder, ByteSink out) {
        encoder.writeAll(lowest, zones, out);
        encoder.writeAll(highest, zones, out);
        long[] flags = new long[zones];
        complete.stream().forEach(zone -> flags[zone] = 1);
        BitPacking.write(flags, zones, out);
    }

    static Bounds readFrom(ByteSource in, Kind kind, int zones) {
        VectorDecoder decoder = new VectorDecoder();
        Bounds bounds = new Bounds(decoder.readAll(in, kind, zones), decoder.readAll(in, kind, zones), new BitSet());
        long[] flags = new long[zones];
        BitPacking.read(in, zones, 0, zones, flags);
        for (int zone = 0; zone < zones; zone++) {
            Checks.check(bounds.lowest.present[zone] == bounds.highest.present[zone], "a zone has only one bound");
            bounds.complete.set(zone, flags[zone] != 0);
        }
        return bounds;
    }
}
