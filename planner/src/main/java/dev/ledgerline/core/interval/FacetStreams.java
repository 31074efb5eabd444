package dev.ledgerline.core.interval;

import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.condition.Facet;
import dev.ledgerline.core.condition.Facet.Aspect;
import dev.ledgerline.core.run.ContradictedRows;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The streams that give a facet's intervals. Equal values read the same intervals from a run, whatever the table or
 * the column's name, so they also name indexes. Immutable.
 */
public final class FacetStreams {
    final Aspect aspect;
    /** Null, like {@link #high}, if the facet's intervals are always open. */
    final @Nullable StreamId low;

    final @Nullable StreamId high;
    /** The null count or partition value that says whether a file has an interval; null if all have one. */
    final @Nullable StreamId presence;

    final Coverage coverage;
    final boolean byteKeys;
    private final Coverage ofMaximum;
    private final int column;
    private final String name;

    /** @param byteKeys true to use byte keys even if the values fit 64 bits */
    FacetStreams(Facet facet, boolean byteKeys) {
        column = facet.column();
        aspect = facet.aspect();
        low = switch (aspect) {
            case VALUES -> StreamId.min(column, kindOf(facet));
            case PARTITION_VALUE -> StreamId.partition(column, kindOf(facet));
            case NULL_COUNT -> StreamId.nullCount(column);
            case NOT_ALL_NULL, NULL_PARTITION -> null;
        };
        high = aspect == Aspect.VALUES ? StreamId.max(column, kindOf(facet)) : low;
        presence = switch (aspect) {
            case VALUES, NOT_ALL_NULL -> StreamId.nullCount(column);
            case PARTITION_VALUE, NULL_PARTITION -> StreamId.partition(column, kindOf(facet));
            case NULL_COUNT -> null;
        };
        ofMaximum = Coverage.ofMaximum(facet.type());
        coverage = aspect == Aspect.VALUES ? ofMaximum : Coverage.EXACT;
        this.byteKeys = byteKeys || (low != null && (low.kind() == Kind.BYTES || low.kind() == Kind.INT128));
        // Made of all that decides the intervals, so that equal names cannot read different ones.
        name = Stream.of(aspect, column, kindName(low), kindName(presence), ofMaximum, this.byteKeys ? "B" : "L")
                .map(String::valueOf)
                .collect(Collectors.joining("-"));
    }

    /** With keys of 64 bits if the values fit them, and then with the byte keys that some literals need. */
    public static Stream<FacetStreams> variantsOf(Facet facet) {
        return Stream.of(new FacetStreams(facet, false), new FacetStreams(facet, true));
    }

    private static String kindName(@Nullable StreamId stream) {
        return stream == null ? "NONE" : stream.kind().toString();
    }

    private static Kind kindOf(Facet facet) {
        return ValueCodec.of(facet.type()).kind();
    }

    /** Says that the facet is about to be read in all of a part. */
    public void prefetch(Part part) {
        bounding().forEach(part::prefetch);
    }

    /** The streams that hold the intervals' ends. */
    public List<StreamId> bounding() {
        return Stream.of(low, high).filter(Objects::nonNull).distinct().toList();
    }

    /** All that a reader of the facet may ask for. */
    public Stream<StreamId> all() {
        return Stream.of(low, high, presence, StreamId.NUM_RECORDS, StreamId.SUSPECTS)
                .filter(Objects::nonNull);
    }

    /** False for partition values, which are what they are. */
    public boolean readsStatistics() {
        return aspect != Aspect.PARTITION_VALUE && aspect != Aspect.NULL_PARTITION;
    }

    /** The candidates whose interval is open whatever the streams hold, since that is contradicted. */
    public RoaringBitmap contradictedAmong(RoaringBitmap candidates, Run run) {
        return ContradictedRows.among(candidates, run, column, aspect == Aspect.VALUES, ofMaximum);
    }

    public boolean hasByteKeys() {
        return byteKeys;
    }

    public Intervals newIntervals() {
        return byteKeys ? new ByteIntervals() : new LongIntervals();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FacetStreams that && name.equals(that.name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    /** Fit for a file's name. */
    @Override
    public String toString() {
        return name;
    }
}
