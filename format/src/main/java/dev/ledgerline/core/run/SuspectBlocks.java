package dev.ledgerline.core.run;

import dev.ledgerline.core.run.Contradictions.Leaf;
import dev.ledgerline.core.run.Contradictions.Reach;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Retained;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Looks for contradictions in one part: in the blocks whose writer marked a suspect row, or in all if the part's format
 * has no marks. What is found is kept with the part's decoded sections. For one thread.
 */
final class SuspectBlocks {
    private final Part part;
    private final DecodedBlock decoded;

    /** Rows of the run. Neither bitmap may be changed. */
    record Found(RoaringBitmap counts, RoaringBitmap countsOrBounds) implements Retained {
        @Override
        public long retainedBytes() {
            return 256 + counts.getLongSizeInBytes() + countsOrBounds.getLongSizeInBytes();
        }
    }

    SuspectBlocks(Part part, BlockReader reader) {
        this.part = part;
        this.decoded = new DecodedBlock(reader);
    }

    /** Whether a zone of {@link StreamId#SUSPECTS} has a mark that may concern the leaf. */
    static boolean mayConcern(Bounds marks, int zone, long leaf) {
        if (!marks.lowest().isPresent(zone)) {
            return false;
        }
        long lowest = ((LongVector) marks.lowest()).get(zone);
        return lowest == Contradictions.ANY_LEAF
                || (lowest <= leaf && leaf <= ((LongVector) marks.highest()).get(zone));
    }

    /** The rows whose {@code numRecords} is contradicted. */
    RoaringBitmap recordCounts() {
        return keep(Contradictions.ANY_LEAF, () -> {
                    List<Leaf> leaves = Contradictions.leavesOf(part.streams());
                    if (!part.footer.hasMarks()) {
                        part.prefetch();
                    }
                    RoaringBitmap rows = new RoaringBitmap();
                    for (int block = 0; block < part.blockCount(); block++) {
                        if (isSuspect(block, Contradictions.ANY_LEAF)) {
                            add(in(leaves, block).recordCounts(), block, rows);
                        }
                    }
                    return new Found(rows, rows);
                })
                .counts();
    }

    /** The rows in which a leaf's null count, or its bounds, are contradicted. */
    Found leaf(int ordinal, Reach reach) {
        return keep(ordinal, () -> {
            RoaringBitmap counts = new RoaringBitmap();
            RoaringBitmap bounds = new RoaringBitmap();
            List<Leaf> alone = Contradictions.leavesOf(streamsOf(part.streams(), ordinal));
            for (int block = 0; block < part.blockCount(); block++) {
                if (!alone.isEmpty() && isSuspect(block, ordinal)) {
                    add(in(alone, block).reachingRecords(alone.get(0)), block, counts);
                    add(in(alone, block).bounds(alone.get(0), reach), block, bounds);
                }
            }
            if (!counts.isEmpty()) {
                counts.and(recordCounts());
            }
            bounds.or(counts);
            return new Found(counts, bounds);
        });
    }

    /** Those of the streams that {@link #leaf} reads first. */
    static List<StreamId> streamsOf(List<StreamId> streams, int leaf) {
        List<StreamId> chosen = new ArrayList<>(List.of(StreamId.NUM_RECORDS));
        streams.stream()
                .filter(stream -> stream.role().isOfLeaf() && stream.column() == leaf)
                .forEach(chosen::add);
        return chosen;
    }

    /** Works out a block's marks from its statistics. */
    LongVector marks(int block) {
        return decoded.marks(part, block, (stream, values) -> {});
    }

    boolean isSuspect(int block, long leaf) {
        return !part.footer.hasMarks() || mayConcern(part.bounds(StreamId.SUSPECTS), block, leaf);
    }

    boolean isKept(int leaf) {
        return part.object.kept(numberOf(leaf), false) != null;
    }

    /** The search reads through the cache, so it cannot be one of the cache's loads. */
    private Found keep(long leaf, Supplier<Found> search) {
        if (part.object.kept(numberOf(leaf), true) instanceof Found known) {
            return known;
        }
        Found found = search.get();
        return part.object.keep(numberOf(leaf), () -> found);
    }

    /** Follows the numbers of the part's sections. */
    private int numberOf(long leaf) {
        return PartSections.leading(part.segments().zones())
                + part.footer.streamCodes().length
                + (int) (leaf - Contradictions.ANY_LEAF);
    }

    private Contradictions in(List<Leaf> leaves, int block) {
        return new Contradictions(leaves, decoded.open(part, block, (stream, values) -> {}));
    }

    private void add(BitSet rowsOfBlock, int block, RoaringBitmap rowsOfRun) {
        rowsOfBlock.stream().forEach(row -> rowsOfRun.add(part.blockFirstRow(block) + row));
    }
}
