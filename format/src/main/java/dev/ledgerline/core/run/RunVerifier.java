package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyFilter;
import dev.ledgerline.core.run.lookup.KeyZones;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads a whole run back from the store. It keeps what it needs itself, since its run must bypass the cache. */
final class RunVerifier {
    private static final int READ_AHEAD_BYTES = 128 << 10;

    private final Run run;
    private final EntryCursor entries;
    private final SectionReader sections = new SectionReader(READ_AHEAD_BYTES);
    private final BlockReader blocks = new BlockReader();
    private final Vector[] vectors = Kind.newVectors();
    private final Map<StreamId, Bounds> partBounds = new HashMap<>();

    /** As the open part states them. */
    private final Map<StreamId, Bounds> blockBounds = new HashMap<>();

    private final DecodedBlock decoded = new DecodedBlock(blocks);
    private int[] presentRows = {};

    RunVerifier(Run uncached) {
        this.run = uncached;
        this.entries = uncached.entries();
    }

    /** Checks that every byte of every {@code stride}-th part is as it was written. The manifest goes with part 0. */
    void verifyChecksums(int first, int stride, Runnable pause) {
        for (int index = first; index < run.partCount(); index += stride) {
            verifyChecksums(index, pause);
        }
        if (first == 0 && run.hasManifest()) {
            run.streams().forEach(run::bounds);
        }
    }

    void verifyChecksums(int index, Runnable pause) {
        Part part = run.part(index);
        part.prefetch();
        PageIndex pages = part.pageIndex();
        for (int page = 0; page < RunFormat.groups(part.rows(), RunFormat.PAGE_ROWS); page++) {
            sections.open(part.object, pages.offset(page), pages.length(page), pages.bytesAfter(page));
        }
        Extents leading = part.footer.sections();
        for (int section = 0; section < PartSections.leading(part.segments().zones()); section++) {
            if (leading.length(section) > 0) {
                sections.open(part.object, leading.offset(section), leading.length(section));
            }
        }
        for (List<StreamId> band : Band.divide(part.streams())) {
            pause.run();
            verifyChecksums(part, band);
        }
    }

    private void verifyChecksums(Part part, List<StreamId> band) {
        for (StreamId stream : band) {
            if (!part.footer.hasTiles()) {
                IntStream.range(0, part.blockCount()).forEach(block -> part.openBlock(stream, block, sections));
            } else if (part.blockCount() > 1) {
                part.bounds(stream);
            }
        }
        for (int block = 0; block < part.blockCount(); block++) {
            part.forEachStrip(
                    Band.numberOf(band.get(0)), block, strip -> blocks.tiles().forEachTile(part, strip, tile -> {}));
        }
    }

    /** Checks that all that helps to skip rows agrees with the rows. Reading them checks sums and order. */
    void verify(Runnable pause) {
        for (int index = 0; index < run.partCount(); index++) {
            Part part = run.part(index);
            part.prefetch();
            blockBounds.clear();
            for (int segment = 0; segment < part.segments().zones(); segment++) {
                pause.run();
                verifySegment(part, segment);
            }
            require(isAt(part.segments(), part.segments().zones()), part.object, "its last path is misstated");
            for (int block = 0; block < part.blockCount(); block++) {
                verifyBlock(part, block, pause);
            }
            if (run.hasManifest()) {
                for (StreamId stream : knownStreams(part)) {
                    partBounds
                            .computeIfAbsent(stream, same -> Bounds.empty(stream.kind(), run.partCount()))
                            .cover(index, blockBounds.computeIfAbsent(stream, part::bounds), 0, part.blockCount());
                }
                boolean isListed = run.manifest()
                                .keys()
                                .paths()
                                .compare(index, part.segments().paths(), 0)
                        == 0;
                require(isListed, run.object(RunFormat.MANIFEST), "a part's first path is misstated");
            }
        }
        if (run.hasManifest()) {
            verifyManifest();
        }
    }

    private void verifySegment(Part part, int segment) {
        KeyFilter filter = part.passingFilter(segment, sections);
        for (int i = 0; i < part.segmentRows(segment); i++) {
            entries.seek(part.segmentFirstRow(segment) + i);
            byte[] path = entries.pathBytes();
            int length = entries.pathLength();
            require(i > 0 || isAt(part.segments(), segment), part.object, "a segment's first path is misstated");
            require(filter.mayContain(Hashes.of(path, 0, length)), part.object, "a filter lacks a path");
            int inPage = i % RunFormat.PAGE_ROWS;
            if (inPage == 0 || inPage == RunFormat.PAGE_ROWS - 1 || i == part.segmentRows(segment) - 1) {
                int pageStart = part.pageStartFor(segment, path, 0, length);
                require(pageStart == entries.row() - inPage, part.object, "its index leads to the wrong page");
            }
            entries.partitionId();
        }
    }

    private static List<StreamId> knownStreams(Part part) {
        return Band.divide(part.streams()).stream().flatMap(List::stream).toList();
    }

    /** The search for contradictions decodes most streams, and their bounds are checked on its way. */
    private void verifyBlock(Part part, int block, Runnable pause) {
        Set<StreamId> unchecked = new LinkedHashSet<>(knownStreams(part));
        if (part.footer.hasMarks()) {
            LongVector marks = decoded.marks(part, block, (stream, values) -> {
                if (unchecked.remove(stream)) {
                    verifyBounds(part, block, stream, values);
                    pause.run();
                }
            });
            verifyMarks(part, block, marks);
        }
        if (unchecked.remove(StreamId.VECTORS)) {
            int first = part.blockFirstRow(block);
            part.forEachStrip(
                    Band.OF_VECTORS,
                    block,
                    strip -> blocks.read(
                            part,
                            StreamId.VECTORS,
                            block,
                            strip.firstRow() - first,
                            strip.endRow() - first,
                            vectors[Kind.BYTES.code()]));
        }
        for (StreamId stream : unchecked) {
            Vector values = vectors[stream.kind().code()];
            blocks.read(part, stream, block, values);
            verifyBounds(part, block, stream, values);
        }
    }

    /** The bounds of a lone block are not stored, so it need only be readable. */
    private void verifyBounds(Part part, int block, StreamId stream, Vector values) {
        if (part.blockCount() > 1) {
            presentRows = presentRows.length < values.size ? new int[values.size] : presentRows;
            Bounds stated = blockBounds.computeIfAbsent(stream, part::bounds);
            require(
                    stated.sameZone(block, Bounds.of(values, presentRows), 0),
                    part.object,
                    "a block's bounds are misstated");
        }
    }

    private void verifyMarks(Part part, int block, LongVector actual) {
        Vector stated = vectors[Kind.LONG.code()];
        blocks.read(part, StreamId.SUSPECTS, block, stated);
        for (int row = 0; row < actual.size; row++) {
            boolean isMarked = !actual.present[row] || (stated.isPresent(row) && stated.compare(row, actual, row) == 0);
            require(isMarked, part.object, "a row with contradictory statistics is not marked");
        }
    }

    private void verifyManifest() {
        RunObject object = run.object(RunFormat.MANIFEST);
        require(isAt(run.manifest().keys(), run.partCount()), object, "its last path is misstated");
        List<StreamId> streams = run.streams();
        require(streams.size() == partBounds.size(), object, "its streams are not those of its parts");
        for (StreamId stream : streams) {
            Bounds stated = run.bounds(stream);
            Bounds actual = partBounds.get(stream);
            for (int part = 0; part < run.partCount(); part++) {
                require(actual != null && stated.sameZone(part, actual, part), object, "a part's bounds are misstated");
            }
        }
    }

    private boolean isAt(KeyZones zones, int index) {
        return zones.paths().compare(index, entries.pathBytes(), 0, entries.pathLength()) == 0;
    }

    private static void require(boolean holds, RunObject object, String problem) {
        if (!holds) {
            throw object.corrupt(problem);
        }
    }
}
