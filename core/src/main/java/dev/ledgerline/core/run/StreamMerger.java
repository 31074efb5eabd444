package dev.ledgerline.core.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills in a merged part's statistics, one stream at a time. An input block whose rows stay together remains a block:
 * it is copied as it is stored, or encoded again without its dead rows. The others are decoded and scattered into the
 * one output vector, so memory depends on neither the number of inputs nor the number of columns. Not thread-safe.
 */
final class StreamMerger {
    /** A stream whose text is longer than this in one part is merged in halves. */
    private static final int MOST_TEXT_BYTES = 2 << 20;

    private final PartPlan plan;
    private final Runnable pause;
    private final BlockReader reader = new BlockReader();
    private final SectionReader copier = new SectionReader(0);
    private final Vector[] merged = Kind.newVectors();

    private final List<BlockSlice> scattered = new ArrayList<>();
    /** For each block of the part, the one block that all its rows come from, if any. */
    private final List<@Nullable BlockSlice> originals = new ArrayList<>();

    /** @param pause runs between streams */
    StreamMerger(PartPlan plan, Runnable pause) {
        this.plan = plan;
        this.pause = pause;
    }

    void writeStreams(PartWriter part) {
        List<BlockSlice> slices = plan.slices();
        slices.stream().filter(slice -> slice.block() == 0).forEach(slice -> slice.part()
                .prefetch());
        cutBlocks(part, slices);
        streamCodes(slices).stream().mapToObj(StreamId::ofCode).forEach(stream -> {
            pause.run();
            writeBlocks(part, stream, 0, part.blockCount());
        });
    }

    private void cutBlocks(PartWriter part, List<BlockSlice> slices) {
        scattered.clear();
        originals.clear();
        List<BlockSlice> kept = new ArrayList<>();
        slices.forEach(slice -> (plan.staysTogether(slice) ? kept : scattered).add(slice));
        kept.sort(Comparator.comparingInt(plan::firstTargetRow));
        for (BlockSlice slice : kept) {
            addFreshBlocks(part, plan.firstTargetRow(slice));
            part.addBlocksUpTo(plan.firstTargetRow(slice) + slice.size());
            originals.add(slice);
            plan.countWithinBlock(slice);
        }
        addFreshBlocks(part, part.entries().rows());
    }

    private void addFreshBlocks(PartWriter part, int endRow) {
        part.addBlocksUpTo(endRow);
        while (originals.size() < part.blockCount()) {
            originals.add(null);
        }
    }

    private static BitSet streamCodes(List<BlockSlice> slices) {
        BitSet codes = new BitSet();
        for (BlockSlice slice : slices) {
            for (int code : slice.part().footer.streamCodes()) {
                if (StreamId.isKnown(code)) {
                    codes.set(code);
                }
            }
            if (slice.part().derives(StreamId.SUSPECTS)) {
                codes.set(StreamId.SUSPECTS.code());
            }
        }
        return codes;
    }

    private void writeBlocks(PartWriter part, StreamId stream, int from, int to) {
        Vector values = merged[stream.kind().code()];
        if (!scatter(part, stream, from, to, values)) {
            writeBlocks(part, stream, from, (from + to) >>> 1);
            writeBlocks(part, stream, (from + to) >>> 1, to);
            return;
        }
        for (int block = from; block < to; block++) {
            BlockSlice original = originals.get(block);
            if (original == null) {
                part.writeBlock(stream, block, values, null, part.blockStart(block));
            } else if (original.size() == original.part().blockRows(original.block())
                    && !original.part().derives(stream)) {
                part.copyBlock(stream, block, original, copier);
            } else {
                Vector decoded = reader.decode(original, stream);
                part.writeBlock(stream, block, decoded, plan.sourceRows, original.from());
            }
        }
    }

    /** Gathers the rows of the blocks {@code [from, to)}. Gives up if they are several and have too much text. */
    private boolean scatter(PartWriter part, StreamId stream, int from, int to, Vector values) {
        values.clear();
        values.extendTo(part.blockStart(to));
        boolean isWholePart = to - from == part.blockCount();
        for (BlockSlice whole : scattered) {
            BlockSlice slice =
                    isWholePart ? whole : whole.where(plan.targetRows, part.blockStart(from), part.blockStart(to));
            if (slice.size() > 0) {
                reader.copy(slice, stream, plan.sourceRows, plan.targetRows, values);
            }
            if (to - from > 1 && values instanceof BytesVector text && text.dataBytes > MOST_TEXT_BYTES) {
                return false;
            }
        }
        return true;
    }
}
