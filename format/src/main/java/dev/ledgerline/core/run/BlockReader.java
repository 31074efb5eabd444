package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.PackedNumbers;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.codec.VectorDecoder;
import dev.ledgerline.core.run.codec.VectorEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes statistics. It holds only buffers, so one serves any number of runs. Not thread-safe. */
public final class BlockReader {
    private final SectionReader sections = new SectionReader(0);
    private final SectionReader highSections = new SectionReader(0);
    private final VectorDecoder decoder = new VectorDecoder();
    private final TileReader tiles = new TileReader();
    private final Vector[] scratch = Kind.newVectors();
    private int[] targetRows = {};

    /** Makes {@code into}, of the stream's kind, hold one block: its row 0 is the block's first row. */
    public void read(Part part, StreamId stream, int block, Vector into) {
        read(part, stream, block, 0, part.blockRows(block), into);
    }

    /** The same for just the block's rows {@code [from, to)}, counted from its start. */
    public void read(Part part, StreamId stream, int block, int from, int to, Vector into) {
        if (into.kind() != stream.kind() || from < 0 || from > to || to > part.blockRows(block)) {
            throw new IllegalArgumentException(
                    "Cannot read rows " + from + " to " + to + " of a block of " + stream + " as " + into.kind());
        }
        if (part.derives(stream)) {
            LongVector marks = new SuspectBlocks(part, this).marks(block);
            into.clear();
            for (int row = from; row < to; row++) {
                into.copy(row - from, marks, row);
            }
            return;
        }
        try {
            if (part.footer.hasTiles() && part.footer.sectionOf(stream) >= 0) {
                int first = part.blockFirstRow(block);
                tiles.read(part, stream, first + from, first + to, into);
                return;
            }
            ByteSource in = part.openBlock(stream, block, sections);
            if (in == null) {
                into.clear();
                into.extendTo(to - from);
            } else {
                decoder.read(in, part.blockRows(block), from, to, into);
            }
        } catch (MalformedException e) {
            throw part.object.corrupt(e);
        }
    }

    /** Reads some of a block's {@code numRecords}. A count that another statistic contradicts is missing. */
    public void readRecordCounts(Part part, int block, int from, int to, LongVector into) {
        read(part, StreamId.NUM_RECORDS, block, from, to, into);
        if (part.footer.mayHaveSuspects()) {
            int first = part.blockFirstRow(block) + from;
            new SuspectBlocks(part, this)
                    .recordCounts().selectRange(first, (long) first + to - from).stream()
                            .forEach(row -> into.setMissing(row - first));
        }
    }

    /**
     * False only if no row of the block has {@code low <= ceiling} and {@code high >= floor}, and none lacks either
     * value. Both streams are of {@link Kind#LONG}. Several times faster than reading them.
     */
    public boolean mayOverlap(Part part, StreamId low, StreamId high, int block, long floor, long ceiling) {
        int rows = part.blockRows(block);
        try {
            if (part.footer.hasTiles()) {
                return tiles.mayOverlap(part, low, high, block, floor, ceiling);
            }
            PackedNumbers lows = allPresent(part.openBlock(low, block, sections), rows);
            PackedNumbers highs = lows == null ? null : allPresent(part.openBlock(high, block, highSections), rows);
            return lows == null || highs == null || PackedNumbers.mayOverlap(lows, highs, rows, floor, ceiling);
        } catch (MalformedException e) {
            throw part.object.corrupt(e);
        }
    }

    static @Nullable PackedNumbers allPresent(@Nullable ByteSource in, int rows) {
        return in == null || in.readByte() != VectorEncoder.ALL_PRESENT ? null : PackedNumbers.readFrom(in, rows);
    }

    /** Appends the ascending {@code rows[from, to)} of a run to a batch, with all their statistics. */
    public void readRows(Run run, int[] rows, int from, int to, RowBatch into) {
        if (targetRows.length < to) {
            targetRows = new int[to];
        }
        EntryCursor entries = run.entries();
        for (int i = from; i < to; i++) {
            entries.seek(rows[i]);
            targetRows[i] = into.addEntry(entries);
        }
        List<StreamId> streams = run.streams().stream()
                .filter(stream -> !stream.equals(StreamId.SUSPECTS))
                .toList();
        streams.forEach(stream -> into.vector(stream).extendTo(into.rows()));
        readBands(run, BlockSlice.cut(run, rows, from, to), Band.over(into, streams), rows, targetRows, into);
    }

    /** {@link #gather} for several bands, whose vectors are those of {@code into}. */
    void readBands(Run run, List<BlockSlice> slices, List<Band> bands, int[] rows, int[] targets, RowBatch into) {
        int streams = bands.stream().mapToInt(band -> band.codes.length).sum();
        for (BlockSlice slice : slices) {
            Footer footer = slice.part().footer;
            // Staging decodes every stream.
            boolean mayStage = !footer.hasTiles() && 2 * streams >= footer.streamCodes().length;
            StagedBlock staged = mayStage && run.staging != null ? run.staging.forRead(slice, rows) : null;
            if (staged == null || !staged.copy(slice, rows, targets, into)) {
                bands.forEach(band -> gather(slice, band, rows, targets, Long.MAX_VALUE));
            }
        }
    }

    /**
     * For each i of the slice, copies the run's row {@code rows[i]} to the row {@code targets[i]} of the band's vectors,
     * which exists and is missing. Gives up, and returns false, once they hold more than {@code mostTextBytes}.
     */
    public boolean gather(BlockSlice slice, Band band, int[] rows, int[] targets, long mostTextBytes) {
        if (slice.part().footer.hasTiles()) {
            try {
                return tiles.gather(slice, band, rows, targets, mostTextBytes);
            } catch (MalformedException e) {
                throw slice.part().object.corrupt(e);
            }
        }
        for (int i = 0; i < band.codes.length; i++) {
            copy(slice, band.streams.get(i), rows, targets, band.vectors[i]);
            if (band.textBytes() > mostTextBytes) {
                return false;
            }
        }
        return true;
    }

    public TileReader tiles() {
        return tiles;
    }

    private void copy(BlockSlice slice, StreamId stream, int[] rows, int[] targets, Vector into) {
        Vector decoded = scratch[stream.kind().code()];
        int first = rows[slice.from()];
        int start = slice.part().blockFirstRow(slice.block());
        read(slice.part(), stream, slice.block(), first - start, rows[slice.to() - 1] + 1 - start, decoded);
        into.copyRows(decoded, first, rows, targets, slice.from(), slice.to());
    }
}
