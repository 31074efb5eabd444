package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.Band;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.BlockSlice;
import dev.ledgerline.core.run.PartWriter;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills in a merged part's statistics, one band at a time. An input block that stays whole is copied as it is stored. The
 * other rows are gathered in one band's vectors, up to a quarter of the part at a time, so memory depends on neither the number
 * of inputs nor the number of columns. Not thread-safe.
 */
final class StreamMerger {
    /** If a band has more text than this, it is gathered in shorter steps. */
    private static final int MOST_TEXT_BYTES = 2 << 20;

    private static final int STEPS_PER_PART = 4;

    private final PartPlan plan;
    private final Runnable pause;
    private final BlockReader reader = new BlockReader();
    private final List<Vector> idleVectors = new ArrayList<>();

    /** The plan's target rows, counted from the start of the step. */
    private final int[] targets;

    private final List<BlockSlice> scattered = new ArrayList<>();
    /** For each block of the part, the one block that all its rows come from, if any. */
    private final List<@Nullable BlockSlice> originals = new ArrayList<>();

    /** @param pause runs between steps */
    StreamMerger(PartPlan plan, Runnable pause) {
        this.plan = plan;
        this.pause = pause;
        this.targets = new int[plan.targetRows.length];
    }

    void writeStreams(PartWriter part) {
        List<BlockSlice> slices = plan.slices();
        slices.stream().filter(slice -> slice.block() == 0).forEach(slice -> slice.part()
                .prefetch());
        cutBlocks(part, slices);
        for (List<StreamId> streams : Band.divide(
                streamCodes(slices).stream().mapToObj(StreamId::ofCode).toList())) {
            Band band = new Band(streams, this::takeVector);
            writeBand(part, band);
            idleVectors.addAll(List.of(band.vectors));
            idleVectors.removeIf(
                    vector -> vector instanceof BytesVector text && text.data.length > MOST_TEXT_BYTES / 4);
        }
    }

    private void cutBlocks(PartWriter part, List<BlockSlice> slices) {
        scattered.clear();
        originals.clear();
        List<BlockSlice> kept = new ArrayList<>();
        slices.forEach(slice -> (plan.staysWhole(slice) ? kept : scattered).add(slice));
        kept.sort(Comparator.comparingInt(plan::firstTargetRow));
        for (BlockSlice slice : kept) {
            addFreshBlocks(part, plan.firstTargetRow(slice));
            part.addBlocksUpTo(plan.firstTargetRow(slice) + slice.size());
            originals.add(slice);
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

    private Vector takeVector(StreamId stream) {
        for (int i = idleVectors.size() - 1; i >= 0; i--) {
            if (idleVectors.get(i).kind() == stream.kind()) {
                return idleVectors.remove(i);
            }
        }
        return stream.kind().newVector();
    }

    private void writeBand(PartWriter part, Band band) {
        int written = 0;
        for (int block = 0; block < part.blockCount(); block++) {
            BlockSlice original = originals.get(block);
            if (original != null) {
                writeRows(part, band, written, part.blockStart(block));
                part.copyBand(band.streams, block, original, reader.tiles());
                written = part.blockStart(block + 1);
                pause.run();
            }
        }
        writeRows(part, band, written, part.blockStart(part.blockCount()));
    }

    private void writeRows(PartWriter part, Band band, int firstRow, int endRow) {
        // A block's vectors fit the processor's cache. Many inputs take longer steps, or each tile is read many times.
        int step = Math.max(
                RunFormat.BLOCK_ROWS,
                Integer.highestOneBit(
                        Math.min(scattered.size() * RunFormat.TILE_ROWS, targets.length / STEPS_PER_PART)));
        int shortestStep = band.number == Band.OF_VECTORS ? 1 : RunFormat.TILE_ROWS;
        for (int from = firstRow; from < endRow; ) {
            pause.run();
            int to = Math.min(endRow, from + step);
            if (gather(band, from, to, step > shortestStep ? MOST_TEXT_BYTES : Long.MAX_VALUE)) {
                part.writeBand(band, from, to, null, 0);
                from = to;
            } else {
                step /= 2;
            }
        }
    }

    /** Makes the band's vectors hold the part's rows {@code [from, to)}, unless they have too much text. */
    private boolean gather(Band band, int from, int to, long mostTextBytes) {
        for (Vector values : band.vectors) {
            values.clear();
            values.extendTo(to - from);
        }
        for (BlockSlice whole : scattered) {
            BlockSlice slice = whole.where(plan.targetRows, from, to);
            for (int i = slice.from(); i < slice.to(); i++) {
                targets[i] = plan.targetRows[i] - from;
            }
            if (slice.size() > 0 && !reader.gather(slice, band, plan.sourceRows, targets, mostTextBytes)) {
                return false;
            }
        }
        return true;
    }
}
