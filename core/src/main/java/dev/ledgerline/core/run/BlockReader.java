package dev.ledgerline.core.run;

import org.jspecify.annotations.Nullable;

/** Decodes statistics. It holds only buffers, so one serves any number of runs. Not thread-safe. */
public final class BlockReader {
    private final SectionReader sections = new SectionReader(0);
    private final SectionReader highSections = new SectionReader(0);
    private final VectorDecoder decoder = new VectorDecoder();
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
        ByteSource in = part.openBlock(stream, block, sections);
        if (in == null) {
            into.clear();
            into.extendTo(to - from);
            return;
        }
        try {
            decoder.read(in, part.blockRows(block), from, to, into);
        } catch (MalformedException e) {
            throw part.object.corrupt(e);
        }
    }

    /** Reads a block of {@code numRecords}, in which a count that another statistic contradicts is missing. */
    public void readRecordCounts(Part part, int block, LongVector into) {
        read(part, StreamId.NUM_RECORDS, block, into);
        if (part.footer.mayHaveSuspects()) {
            int first = part.blockFirstRow(block);
            new SuspectBlocks(part, this)
                    .recordCounts().selectRange(first, (long) first + part.blockRows(block)).stream()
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
            PackedNumbers lows = allPresent(part.openBlock(low, block, sections), rows);
            PackedNumbers highs = lows == null ? null : allPresent(part.openBlock(high, block, highSections), rows);
            return lows == null || highs == null || PackedNumbers.mayOverlap(lows, highs, rows, floor, ceiling);
        } catch (MalformedException e) {
            throw part.object.corrupt(e);
        }
    }

    private static @Nullable PackedNumbers allPresent(@Nullable ByteSource in, int rows) {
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
        for (BlockSlice slice : BlockSlice.cut(run, rows, from, to)) {
            StagedBlock staged = run.staging == null ? null : run.staging.forRead(slice, rows);
            if (staged != null && staged.copy(slice, rows, targetRows, into)) {
                continue;
            }
            for (StreamId stream : slice.part().committedStreams()) {
                Vector vector = into.vector(stream);
                vector.extendTo(into.rows());
                copy(slice, stream, rows, targetRows, vector);
            }
        }
    }

    /** All of the slice's block, valid until this reader's next use. */
    Vector decode(BlockSlice slice, StreamId stream) {
        Vector decoded = scratch[stream.kind().code()];
        read(slice.part(), stream, slice.block(), decoded);
        return decoded;
    }

    /** For each i of the slice, copies the run's row {@code rows[i]} to the existing row {@code targets[i]}. */
    void copy(BlockSlice slice, StreamId stream, int[] rows, int[] targets, Vector into) {
        Vector decoded = scratch[stream.kind().code()];
        int first = rows[slice.from()];
        int start = slice.part().blockFirstRow(slice.block());
        read(slice.part(), stream, slice.block(), first - start, rows[slice.to() - 1] + 1 - start, decoded);
        into.copyRows(decoded, first, rows, targets, slice.from(), slice.to());
    }
}
