package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The records of a run, in the order of its rows. The first of those without bounds are set aside. For one thread. */
final class RunRecords implements RecordSource, IndexContent {
    private static final int PARTS_AHEAD = 4;
    private static final int TEXTS_TO_LEARN_FROM = 256;

    /** Each plan wants these files, so they lie in the head. More would make it too large to keep in memory. */
    private static final int MOST_UNBOUNDED_BYTES = 96 << 10;

    private final ColumnBlocks blocks;
    private final TextPacker texts = new TextPacker();
    private final List<PartitionIds> partitions;
    private final Records unbounded;

    private final Run run;
    private final FacetStreams column;
    private final boolean withEntries;
    private final BlockReader partitionReader = new BlockReader();
    private final EntryCursor entry;
    private final ByteSink padded = new ByteSink(0);
    private Part part;
    private RoaringBitmap contradicted;
    private int partNumber;
    private int announcedParts;
    private int block = -1;
    private int blockFirstRow;
    private int next;
    private int learntRows;

    RunRecords(Run run, FacetStreams column, boolean withEntries) {
        this.withEntries = withEntries;
        this.run = run;
        this.column = column;
        this.blocks = new ColumnBlocks(run, column);
        this.partitions = run.streams().stream()
                .filter(stream -> stream.role() == StreamId.Role.PARTITION)
                .limit(PartitionColumn.MOST_COLUMNS)
                .map(PartitionIds::new)
                .toList();
        this.unbounded = new Records(column.newIntervals(), partitions.size(), new ByteSink(0));
        this.entry = run.entries();
        this.part = run.part(0);
        this.contradicted = blocks.contradictedIn(part);
    }

    @Override
    public long expectedRecords() {
        return blocks.expectedRows();
    }

    @Override
    public Intervals sample() {
        return blocks.sample();
    }

    @Override
    public boolean read(Records chunk) {
        chunk.clear();
        while (chunk.bytes.size < CHUNK_BYTES) {
            if (next < blocks.intervals.size()) {
                boolean forHead = blocks.intervals.isUnbounded(next) && unbounded.bytes.size < MOST_UNBOUNDED_BYTES;
                add(next++, forHead ? unbounded : chunk);
            } else if (!openNextBlock()) {
                break;
            }
        }
        return chunk.count() > 0;
    }

    @Override
    public void writeLegend(ByteSink head) {
        head.writeVarint(blocks.omittedHull().size());
        blocks.omittedHull().pack(head);
        texts.shapes().writeTo(head);
        head.writeVarint(partitions.size());
        partitions.forEach(ids -> ids.writeTo(head));
    }

    @Override
    public Records unbounded() {
        return unbounded;
    }

    private boolean openNextBlock() {
        if (block + 1 == part.blockCount()) {
            if (partNumber + 1 == run.partCount()) {
                return false;
            }
            part = run.part(++partNumber);
            contradicted = blocks.contradictedIn(part);
            block = -1;
        }
        while (announcedParts < Math.min(run.partCount(), partNumber + PARTS_AHEAD) && run.isRemote()) {
            column.prefetch(run.part(announcedParts++));
        }
        blocks.read(part, ++block, contradicted);
        partitions.forEach(ids -> ids.openBlock(partitionReader, part, block));
        blockFirstRow = part.blockFirstRow(block);
        next = 0;
        return true;
    }

    private void add(int number, Records into) {
        int row = blocks.rows[number];
        into.begin(blockFirstRow + row);
        for (int i = 0; i < partitions.size(); i++) {
            into.setPartitionId(i, partitions.get(i).idOf(row));
        }
        if (withEntries) {
            addEntry(blockFirstRow + row, into);
        }
        into.end(blocks.intervals, number);
    }

    private void addEntry(int row, Records into) {
        entry.seek(row);
        int pathCode = packPath(into.bytes);
        int partitionCode = packPartitionValues(into.bytes);
        into.setEntry(
                entry.size(),
                entry.modificationTime(),
                pathCode,
                partitionCode << LeafReader.FLAG_BITS | entry.flags());
    }

    private int packPath(ByteSink out) {
        int code = texts.tryPack(padded(entry), entry.pathLength(), out);
        if (code != TextPacker.NO_SHAPE) {
            return code;
        }
        texts.learn(padded(entry), entry.pathLength());
        if (entry.row() >= learntRows && texts.canLearn(entry.pathLength())) {
            EntryCursor ahead = run.entries();
            learntRows = entry.row() + Math.min(TEXTS_TO_LEARN_FROM, run.rows() - entry.row());
            for (int row = entry.row() + 1; row < learntRows; row++) {
                ahead.seek(row);
                texts.learn(padded(ahead), ahead.pathLength());
            }
        }
        return texts.pack(padded(entry), entry.pathLength(), out);
    }

    private int packPartitionValues(ByteSink out) {
        BytesVector all = entry.partitionDictionary();
        int id = entry.partitionId();
        int code = texts.tryPack(padded(all.data(), all.start(id), all.length(id)), all.length(id), out);
        if (code != TextPacker.NO_SHAPE) {
            return code;
        }
        for (int i = id; i < Math.min(all.size(), id + TEXTS_TO_LEARN_FROM) && texts.canLearn(all.length(i)); i++) {
            texts.learn(padded(all.data(), all.start(i), all.length(i)), all.length(i));
        }
        return texts.pack(padded(all.data(), all.start(id), all.length(id)), all.length(id), out);
    }

    private byte[] padded(EntryCursor cursor) {
        return padded(cursor.pathBytes(), 0, cursor.pathLength());
    }

    /** An array that starts with the text, and goes on for a word. */
    private byte[] padded(byte[] bytes, int start, int length) {
        if (start == 0 && length + Long.BYTES <= bytes.length) {
            return bytes;
        }
        padded.reserve(length + Long.BYTES);
        System.arraycopy(bytes, start, padded.bytes, 0, length);
        return padded.bytes;
    }
}
