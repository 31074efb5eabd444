package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyFilter;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.run.lookup.PageKeys;
import dev.ledgerline.core.run.lookup.PartFilters;
import dev.ledgerline.core.store.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Up to 65,536 consecutive rows of a run, in one object. All its streams are cut into blocks at the same rows, at most
 * {@link #MAX_BLOCK_ROWS} apart. Rows are numbered as in the run. Thread-safe.
 */
public final class Part {
    public static final int MAX_ROWS = RunFormat.PART_ROWS;
    public static final int MAX_BLOCK_ROWS = RunFormat.BLOCK_ROWS;

    final RunObject object;
    public final Footer footer;
    private final int firstRow;
    /** Immutable, so a race does no harm. */
    private @Nullable Recent recent;

    private @Nullable Recent beforeRecent;

    private record Recent(int section, Retained value) {}

    Part(RunObject object, Footer footer, int firstRow) {
        this.object = object;
        this.footer = footer;
        this.firstRow = firstRow;
    }

    public int firstRow() {
        return firstRow;
    }

    public int rows() {
        return footer.rows();
    }

    public boolean contains(int row) {
        return row >= firstRow && row - firstRow < rows();
    }

    public int blockCount() {
        return footer.zones();
    }

    public int blockFirstRow(int block) {
        return firstRow + footer.zoneStart(block);
    }

    public int blockRows(int block) {
        return footer.zoneRows(block);
    }

    public int blockOf(int row) {
        return footer.zoneOf(row - firstRow);
    }

    /** The streams in which some row has a value. */
    public List<StreamId> streams() {
        return footer.streams();
    }

    /** The same, less the one that the writer derived. */
    List<StreamId> committedStreams() {
        return streams().stream()
                .filter(stream -> !stream.equals(StreamId.SUSPECTS))
                .toList();
    }

    /** Whether the part's format lacks the stream, so that a reader works it out from the others. */
    public boolean derives(StreamId stream) {
        return !footer.hasMarks() && stream.equals(StreamId.SUSPECTS);
    }

    /** A stream's bounds in each block. */
    public Bounds bounds(StreamId stream) {
        int section = footer.sectionOf(stream);
        if (section < 0 || stream.equals(StreamId.VECTORS)) {
            return Bounds.empty(stream.kind(), blockCount());
        }
        if (blockCount() == 1) {
            return remembered(section, () -> object.keep(section, () -> measure(stream)));
        }
        return footer.hasTiles()
                ? section(section, in -> Bounds.readFrom(in, stream.kind(), blockCount()))
                : directory(section, stream).bounds();
    }

    public Strip strip(int band, int row) {
        return footer.strips().at(this, band, row);
    }

    void forEachStrip(int band, int block, Consumer<Strip> visitor) {
        for (int row = blockFirstRow(block); row < blockFirstRow(block) + blockRows(block); ) {
            Strip strip = strip(band, row);
            visitor.accept(strip);
            row = strip.endRow();
        }
    }

    /** In a part without tiles: a stream's block as stored, or null if none of its rows has a value. */
    @Nullable
    ByteSource openBlock(StreamId stream, int block, SectionReader reader) {
        int section = footer.sectionOf(stream);
        if (section < 0) {
            return null;
        }
        Extents extents = blockExtents(section, stream);
        int index = blockCount() > 1 ? block : section;
        return extents.length(index) == 0 ? null : reader.open(object, extents.offset(index), extents.length(index));
    }

    /** Visits where a stream's block lies, if it is stored. */
    void visitBlock(StreamId stream, int block, Extents.Stretches visitor) {
        int section = footer.sectionOf(stream);
        if (section >= 0 && footer.hasTiles()) {
            forEachStrip(Band.numberOf(stream), block, strip -> strip.visit(visitor));
        } else if (section >= 0) {
            blockExtents(section, stream).visit(blockCount() > 1 ? block : section, visitor);
        }
    }

    private Extents blockExtents(int section, StreamId stream) {
        return blockCount() > 1 ? directory(section, stream).blocks() : footer.sections();
    }

    /** Says that most of the part is about to be read. */
    public void prefetch() {
        long[] end = {footer.sections().end()};
        // Without stored bounds, tiles come last.
        if (blockCount() == 1 && object.cached() != null) {
            streams()
                    .forEach(stream ->
                            visitBlock(stream, 0, (offset, length) -> end[0] = Math.max(end[0], offset + length)));
        }
        object.prefetch(0, end[0]);
    }

    /** Says that all of a stream's blocks are about to be read. */
    public void prefetch(StreamId stream) {
        if (object.cached() != null && blockCount() > 1) {
            List<Span> spans = new ArrayList<>();
            for (int block = 0; block < blockCount(); block++) {
                visitBlock(stream, block, (offset, length) -> spans.add(new Span(offset, length)));
            }
            Span.joined(spans, 0).forEach(span -> object.prefetch(span.offset(), span.length()));
        }
    }

    /** Visits what a search reads before it reads a page: the filters and indexes. */
    void visitFilters(Extents.Stretches visitor) {
        footer.sections().forEachStretch(PartSections.leading(segments().zones()), visitor);
    }

    /** Visits all of the object but its footer and its blocks: entry pages, filters, indexes and directories. */
    void visitAllButBlocks(Extents.Stretches visitor) {
        int segments = segments().zones();
        PageIndex pages = pageIndex();
        for (int segment = 0; segment < segments; segment++) {
            int page = segment * RunFormat.SEGMENT_PAGES;
            visitor.accept(pages.offset(page), (long) pages.length(page) + pages.bytesAfter(page));
        }
        int directories = blockCount() > 1 ? footer.streamCodes().length : 0;
        footer.sections().forEachStretch(PartSections.leading(segments) + directories, visitor);
    }

    KeyZones segments() {
        return footer.keys();
    }

    int segmentFirstRow(int segment) {
        return firstRow + segment * RunFormat.SEGMENT_ROWS;
    }

    int segmentRows(int segment) {
        return Math.min(RunFormat.SEGMENT_ROWS, rows() - segment * RunFormat.SEGMENT_ROWS);
    }

    public PartFilters filters() {
        return object.keep(PartSections.filter(0), () -> {
            SectionReader reader = new SectionReader(0);
            KeyFilter[] filters = new KeyFilter[segments().zones()];
            Arrays.setAll(filters, segment -> filter(segment, reader));
            return new PartFilters(filters, segments());
        });
    }

    /** What {@link #filters} has left in the cache, which can be asked without opening the part. */
    static @Nullable PartFilters keptFilters(RunObject part, boolean isUse) {
        return (PartFilters) part.kept(PartSections.filter(0), isUse);
    }

    /** Straight from the store, and not kept. */
    KeyFilter filter(int segment, SectionReader reader) {
        return object.decode(footer, PartSections.filter(segment), reader, KeyFilter::readFrom);
    }

    /** A filter that lies in the reader's buffer, and is valid until its next use. */
    KeyFilter passingFilter(int segment, SectionReader reader) {
        return object.decode(footer, PartSections.filter(segment), reader, KeyFilter::over);
    }

    /** The first row of the only page of a segment that can hold the path. */
    int pageStartFor(int segment, byte[] path, int offset, int length) {
        int pages = RunFormat.groups(segmentRows(segment), RunFormat.PAGE_ROWS);
        if (pages == 1) {
            return segmentFirstRow(segment);
        }
        int section = PartSections.pageKeys(segment, segments().zones());
        PageKeys keys = section(section, in -> PageKeys.readFrom(in, pages));
        return segmentFirstRow(segment) + keys.pageOf(path, offset, length) * RunFormat.PAGE_ROWS;
    }

    PageIndex pageIndex() {
        int pages = RunFormat.groups(rows(), RunFormat.PAGE_ROWS);
        return section(PartSections.PAGE_INDEX, in -> PageIndex.readFrom(in, pages));
    }

    BytesVector partitionDictionary() {
        return object.section(footer, PartSections.PARTITION_DICTIONARY, in -> PartitionDictionary.readFrom(in, rows()))
                .texts();
    }

    /** A part that seems to have no streams, and so holds little however wide the table is. */
    Part entriesOnly() {
        return new Part(object, footer.withoutStreams(), firstRow);
    }

    private BlockDirectory directory(int section, StreamId stream) {
        return section(section, in -> BlockDirectory.readFrom(in, stream.kind(), blockCount()));
    }

    private <T extends Retained> T section(int number, Function<ByteSource, T> decoder) {
        return remembered(number, () -> object.section(footer, number, decoder));
    }

    /**
     * Remembers the last two sections, which readers ask for again for each block or key. Those repeats would also make
     * the cache take the directories of a passing merge for popular ones.
     */
    @SuppressWarnings("unchecked")
    private <T extends Retained> T remembered(int number, Supplier<T> load) {
        Recent last = recent;
        if (last == null || last.section() != number) {
            Recent older = beforeRecent;
            beforeRecent = last;
            last = older != null && older.section() == number ? older : new Recent(number, load.get());
            recent = last;
        }
        return (T) last.value();
    }

    private Bounds measure(StreamId stream) {
        Vector values = stream.kind().newVector();
        new BlockReader().read(this, stream, 0, values);
        return Bounds.of(values, new int[rows()]);
    }
}
