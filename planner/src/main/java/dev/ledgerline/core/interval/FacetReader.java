package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Facet.Aspect;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a block's statistics as intervals, one a row. For one thread. */
public final class FacetReader {
    public static final int MOST_BLOCK_ROWS = Part.MAX_BLOCK_ROWS;

    /** The most that {@link #selectAmong} takes. */
    public static final int FEW_ROWS = MOST_BLOCK_ROWS / 16;

    /** A block stores each partition value once, but decoded for every row, a text of those can take megabytes. */
    private static final int PARTITION_TEXTS_AT_ONCE = 128;

    private final BlockReader blocks = new BlockReader();
    private final Buffers buffers = new Buffers();
    private final Buffers chosen = new Buffers();
    private final int[] passedAmong = new int[FEW_ROWS];
    private final int[] slice = new int[PARTITION_TEXTS_AT_ONCE];

    /** Writes the rows that pass, counted from the block's start, to the front of {@code passed}, and counts them. */
    public int select(Filter filter, Part part, int block, int[] passed) {
        Sieve sieve = filter.sieve();
        if (sieve instanceof LongSieve keys && !mayPass(filter.streams(), keys, part, block)) {
            return 0;
        }
        if (isPartitionText(filter.streams().low)) {
            for (int row = 0; row < part.blockRows(block); row++) {
                passed[row] = row;
            }
            return selectInSlices(filter, part, block, passed, part.blockRows(block));
        }
        int count = sieve.select(read(filter.streams(), part, block, sieve.needsLows(), sieve.needsHighs()), passed);
        return keepPresent(filter.streams(), part, block, passed, count);
    }

    private static boolean isPartitionText(@Nullable StreamId stream) {
        return stream != null && stream.role() == StreamId.Role.PARTITION && stream.kind() == Kind.BYTES;
    }

    private int selectInSlices(Filter filter, Part part, int block, int[] rows, int count) {
        int kept = 0;
        for (int from = 0, to; from < count; from = to) {
            to = sliceEnd(rows, from, count, PARTITION_TEXTS_AT_ONCE);
            System.arraycopy(rows, from, slice, 0, to - from);
            int passed = selectAtOnce(filter, part, block, slice, to - from);
            System.arraycopy(slice, 0, rows, kept, passed);
            kept += passed;
        }
        return kept;
    }

    private static int sliceEnd(int[] rows, int from, int count, int spannedRows) {
        int found = Arrays.binarySearch(rows, from, count, rows[from] + spannedRows);
        return found < 0 ? ~found : found;
    }

    /** Most blocks hold nothing for a narrow range, which their packed numbers show without being decoded. */
    private boolean mayPass(FacetStreams streams, LongSieve sieve, Part part, int block) {
        StreamId low = streams.low;
        StreamId high = streams.high;
        boolean isRange = sieve.steps() == 1 && sieve.needsLows() && sieve.needsHighs();
        if (!isRange || low == null || high == null || low.equals(high) || low.kind() != Kind.LONG) {
            return true;
        }
        return blocks.mayOverlap(
                part, low, high, block, streams.coverage.leastReaching(sieve.floor()), sieve.ceiling());
    }

    /** An interval for every row, also those that {@link #keepPresent} drops. Valid until the next read. */
    public Intervals read(FacetStreams streams, Part part, int block) {
        return read(streams, part, block, true, true);
    }

    private Intervals read(FacetStreams streams, Part part, int block, boolean withLows, boolean withHighs) {
        Kind kind = streams.low == null ? Kind.LONG : streams.low.kind();
        Vector lows = buffers.emptyLows(kind);
        Vector highs = buffers.emptyHighs(kind);
        if (streams.low != null && withLows) {
            WidenedDecimals.read(blocks, part, streams.low, block, 0, part.blockRows(block), lows);
        }
        if (streams.high != null && withHighs) {
            if (withLows && streams.high.equals(streams.low)) {
                highs = lows;
            } else {
                WidenedDecimals.read(blocks, part, streams.high, block, 0, part.blockRows(block), highs);
            }
        }
        Intervals intervals = buffers.emptyIntervals(streams);
        intervals.addRows(lows, highs, part.blockRows(block), streams.coverage);
        return intervals;
    }

    /**
     * Narrows the first {@code count} of {@code rows}, which are few and ascend, to those that pass, and counts those.
     */
    public int selectAmong(Filter filter, Part part, int block, int[] rows, int count) {
        return isPartitionText(filter.streams().low)
                ? selectInSlices(filter, part, block, rows, count)
                : selectAtOnce(filter, part, block, rows, count);
    }

    private int selectAtOnce(Filter filter, Part part, int block, int[] rows, int count) {
        FacetStreams streams = filter.streams();
        Kind kind = streams.low == null ? Kind.LONG : streams.low.kind();
        Vector lows = chosen.emptyLows(kind);
        Vector highs = chosen.emptyHighs(kind);
        if (streams.low != null && streams.low.equals(streams.high)) {
            highs = pick(part, streams.low, block, rows, count, lows);
        } else if (streams.low != null && streams.high != null) {
            lows = filter.sieve().needsLows() ? pick(part, streams.low, block, rows, count, lows) : lows;
            highs = filter.sieve().needsHighs() ? pick(part, streams.high, block, rows, count, highs) : highs;
        }
        Intervals intervals = chosen.emptyIntervals(streams);
        intervals.addRows(lows, highs, count, streams.coverage);
        int passed = filter.sieve().select(intervals, passedAmong);
        for (int i = 0; i < passed; i++) {
            rows[i] = rows[passedAmong[i]];
        }
        return keepPresent(streams, part, block, rows, passed);
    }

    private Vector pick(Part part, StreamId stream, int block, int[] rows, int count, Vector into) {
        Vector span = buffers.emptyLows(stream.kind());
        WidenedDecimals.read(blocks, part, stream, block, rows[0], rows[count - 1] + 1, span);
        for (int i = 0; i < count; i++) {
            into.copy(i, span, rows[i] - rows[0]);
        }
        return into;
    }

    /** Narrows the first {@code count} of {@code rows}, which ascend, to the files that have an interval, and counts those. */
    public int keepPresent(FacetStreams streams, Part part, int block, int[] rows, int count) {
        if (count == 0 || streams.presence == null || ZoneJudge.presence(streams, part::bounds, block) == Verdict.ALL) {
            return count;
        }
        if (streams.presence.role() == StreamId.Role.PARTITION) {
            return keepByPartition(
                    streams.presence, part, block, streams.aspect == Aspect.PARTITION_VALUE, rows, count);
        }
        Vector deciding = buffers.emptyLows(streams.presence.kind());
        blocks.read(part, streams.presence, block, deciding);
        Vector records = buffers.emptyHighs(Kind.LONG);
        blocks.read(part, StreamId.NUM_RECORDS, block, records);
        return keepNotAllNull((LongVector) deciding, (LongVector) records, rows, count);
    }

    private int keepByPartition(StreamId stream, Part part, int block, boolean hasValue, int[] rows, int count) {
        int kept = 0;
        for (int from = 0, to; from < count; from = to) {
            to = sliceEnd(rows, from, count, isPartitionText(stream) ? PARTITION_TEXTS_AT_ONCE : MOST_BLOCK_ROWS);
            int first = rows[from];
            Vector values = buffers.emptyLows(stream.kind());
            blocks.read(part, stream, block, first, rows[to - 1] + 1, values);
            for (int i = from; i < to; i++) {
                if (values.isPresent(rows[i] - first) == hasValue) {
                    rows[kept++] = rows[i];
                }
            }
        }
        return kept;
    }

    private static int keepNotAllNull(LongVector nulls, LongVector records, int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (!nulls.isPresent(row) || !records.isPresent(row) || nulls.get(row) != records.get(row)) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    public long retainedBytes() {
        return buffers.retainedBytes() + chosen.retainedBytes();
    }
}
