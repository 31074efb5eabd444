package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the rows of a batch, or of a block, whose statistics cannot all be true. Nothing says which of two that clash
 * is wrong, so both count as missing. Not thread-safe.
 */
public final class Contradictions {
    /** The mark of a suspect row, unless only the order of one leaf's bounds is in doubt. Then it is that leaf. */
    static final long ANY_LEAF = -1;

    private static final Vector NO_VALUES = new LongVector();

    private final List<Leaf> leaves;
    private final Function<StreamId, Vector> values;

    /** Says whether a maximum that was cut short covers a minimum above it, which only the leaf's type can tell. */
    public interface Reach {
        Reach EXACT = (maximums, minimums, row) -> false;

        boolean covers(Vector maximums, Vector minimums, int row);
    }

    /** Those of a leaf's streams that exist. */
    static final class Leaf {
        final int ordinal;
        final List<StreamId> streams = new ArrayList<>(3);

        private Leaf(int ordinal) {
            this.ordinal = ordinal;
        }
    }

    /** @param values gives a stream's vector, which stays valid until another stream of that role is asked for */
    Contradictions(List<Leaf> leaves, Function<StreamId, Vector> values) {
        this.leaves = leaves;
        this.values = values;
    }

    static Contradictions in(RowBatch rows) {
        return new Contradictions(leavesOf(rows.streams()), stream -> {
            Vector vector = rows.existingVector(stream);
            return vector == null ? NO_VALUES : vector;
        });
    }

    /** Takes out every statistic that contradicts another, for a reader that would trust it. */
    public static void removeFrom(RowBatch rows) {
        Contradictions found = in(rows);
        BitSet records = found.recordCounts();
        for (Leaf leaf : found.leaves) {
            BitSet bounds = found.bounds(leaf, Reach.EXACT);
            BitSet nulls = found.reachingRecords(leaf);
            nulls.and(records);
            for (StreamId stream : leaf.streams) {
                (stream.role() == StreamId.Role.NULL_COUNT ? nulls : bounds)
                        .stream().forEach(rows.vector(stream)::setMissing);
            }
        }
        records.stream().forEach(row -> rows.vector(StreamId.NUM_RECORDS).setMissing(row));
    }

    /** @param streams in the order of their codes */
    static List<Leaf> leavesOf(List<StreamId> streams) {
        List<Leaf> leaves = new ArrayList<>();
        Leaf last = null;
        for (StreamId stream : streams) {
            if (stream.role().isOfLeaf()) {
                if (last == null || last.ordinal != stream.column()) {
                    last = new Leaf(stream.column());
                    leaves.add(last);
                }
                last.streams.add(stream);
            }
        }
        return leaves;
    }

    /** Fills the empty {@code marks} with the values of {@link StreamId#SUSPECTS}. It is done with one leaf before the next. */
    void markSuspects(LongVector marks) {
        BitSet records = new BitSet(0);
        for (Leaf leaf : leaves) {
            BitSet rows = outOfOrder(leaf, Reach.EXACT);
            for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
                marks.set(row, marks.isPresent(row) ? ANY_LEAF : leaf.ordinal);
            }
            findRecordCounts(leaf, records);
        }
        records.stream().forEach(row -> marks.set(row, ANY_LEAF));
    }

    /** The rows whose bounds are out of order, or bound values of which the counts say that there are none. */
    BitSet bounds(Leaf leaf, Reach reach) {
        BitSet rows = boundingNothing(leaf, reachingRecords(leaf));
        rows.or(outOfOrder(leaf, reach));
        return rows;
    }

    /** The rows in which some leaf has more nulls than there are records, or has bounds and no values. */
    BitSet recordCounts() {
        BitSet rows = new BitSet();
        leaves.forEach(leaf -> findRecordCounts(leaf, rows));
        return rows;
    }

    private void findRecordCounts(Leaf leaf, BitSet rows) {
        BitSet valueless = reachingRecords(leaf);
        if (!valueless.isEmpty()) {
            rows.or(boundingNothing(leaf, valueless));
            LongVector records = (LongVector) values.apply(StreamId.NUM_RECORDS);
            LongVector nulls = (LongVector) values.apply(StreamId.nullCount(leaf.ordinal));
            for (int row = valueless.nextSetBit(0); row >= 0; row = valueless.nextSetBit(row + 1)) {
                if (nulls.isPresent(row) && nulls.get(row) > records.get(row)) {
                    rows.set(row);
                }
            }
        }
    }

    /** The rows with at least as many nulls as records, which includes all that have no records. */
    BitSet reachingRecords(Leaf leaf) {
        LongVector records = (LongVector) values.apply(StreamId.NUM_RECORDS);
        LongVector nulls = (LongVector) values.apply(StreamId.nullCount(leaf.ordinal));
        BitSet rows = new BitSet(0);
        for (int row = 0; row < records.size; row++) {
            long nullCount = nulls.isPresent(row) ? nulls.values[row] : 0;
            if (nullCount >= records.values[row] && records.present[row]) {
                rows.set(row);
            }
        }
        return rows;
    }

    private BitSet boundingNothing(Leaf leaf, BitSet valueless) {
        BitSet rows = new BitSet(0);
        for (StreamId stream : leaf.streams) {
            if (!valueless.isEmpty() && stream.role() != StreamId.Role.NULL_COUNT) {
                Vector bounds = values.apply(stream);
                for (int row = valueless.nextSetBit(0);
                        row >= 0 && row < bounds.size;
                        row = valueless.nextSetBit(row + 1)) {
                    if (bounds.present[row]) {
                        rows.set(row);
                    }
                }
            }
        }
        return rows;
    }

    private BitSet outOfOrder(Leaf leaf, Reach reach) {
        BitSet rows = new BitSet(0);
        for (StreamId stream : leaf.streams) {
            if (stream.role() == StreamId.Role.MIN) {
                Vector minimums = values.apply(stream);
                Vector maximums = values.apply(StreamId.max(leaf.ordinal, stream.kind()));
                if (minimums instanceof DoubleVector numbers) {
                    findDoubles(numbers, maximums, rows);
                } else if (!(minimums instanceof LongVector lows) || mayBeAbove(lows, (LongVector) maximums)) {
                    findAbove(minimums, maximums, reach, rows);
                }
            }
        }
        return rows;
    }

    /** A plain pass over the arrays, after which most columns need no other. */
    private static boolean mayBeAbove(LongVector minimums, LongVector maximums) {
        long[] lows = minimums.values;
        long[] highs = maximums.values;
        for (int row = 0, end = Math.min(minimums.size, maximums.size); row < end; row++) {
            if (lows[row] > highs[row] && minimums.present[row] && maximums.present[row]) {
                return true;
            }
        }
        return false;
    }

    private static void findAbove(Vector minimums, Vector maximums, Reach reach, BitSet rows) {
        for (int row = 0, end = Math.min(minimums.size, maximums.size); row < end; row++) {
            boolean isAbove =
                    minimums.present[row] && maximums.present[row] && minimums.compare(row, maximums, row) > 0;
            if (isAbove && !reach.covers(maximums, minimums, row)) {
                rows.set(row);
            }
        }
    }

    /**
     * The two zeros are one value. A minimum of NaN would say that the file holds nothing else, but writers whose
     * comparisons pass NaN on give it, often as the maximum too, to any file that holds one.
     */
    private static void findDoubles(DoubleVector minimums, Vector maximums, BitSet rows) {
        for (int row = 0; row < minimums.size; row++) {
            double maximum = maximums.isPresent(row) ? ((DoubleVector) maximums).values[row] : Double.NaN;
            if (minimums.present[row] && (minimums.values[row] > maximum || Double.isNaN(minimums.values[row]))) {
                rows.set(row);
            }
        }
    }
}
