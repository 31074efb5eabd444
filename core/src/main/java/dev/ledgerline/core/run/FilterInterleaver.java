package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.CacheFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes {@link InterleavedFilters}, in one pass over the runs' filters. It reads no entry. For one use. */
final class FilterInterleaver {
    /** A zone repeats the segments that reach into it from the one before, which this keeps to a third of the file. */
    private static final int NEW_SEGMENTS_PER_REPEATED = 2;

    private static final int FEWEST_NEW_SEGMENTS = 32;
    private static final int WRITTEN_AT_ONCE_BYTES = 128 << 10;

    private final List<Run> runs;
    private final CacheFile file;
    private final Queue<Cursor> unfinished = new PriorityQueue<>(Cursor::compareFirstPath);
    private final SectionReader reader = new SectionReader(0);
    private final ByteSink lines = new ByteSink(0);
    private final BytesVector firstPaths = new BytesVector();
    private final List<InterleavedFilters.Zone> zones = new ArrayList<>();

    /** @param end no path of the segment lies above it */
    @SuppressWarnings("ArrayRecordComponent")
    private record Segment(int run, KeyFilter filter, byte[] end) {}

    /** At the next segment of one run. */
    private final class Cursor {
        private final int run;
        private int partNumber;
        private Part part;
        private int segment;

        Cursor(int run) {
            this.run = run;
            this.part = runs.get(run).part(0).entriesOnly();
        }

        int compareFirstPath(Cursor other) {
            return part.segments()
                    .paths()
                    .compare(segment, other.part.segments().paths(), other.segment);
        }

        byte[] firstPath() {
            return part.segments().paths().get(segment);
        }

        Segment read() {
            return new Segment(
                    run, part.filter(segment, reader), part.segments().paths().get(segment + 1));
        }

        boolean advance() {
            if (++segment < part.segments().zones()) {
                return true;
            } else if (++partNumber == runs.get(run).partCount()) {
                return false;
            }
            part = runs.get(run).part(partNumber).entriesOnly();
            segment = 0;
            return true;
        }
    }

    /** @param file an empty one */
    FilterInterleaver(List<Run> runs, CacheFile file) {
        this.runs = runs;
        this.file = file;
    }

    static long memoryBytesFor(int runs) {
        long segments = FEWEST_NEW_SEGMENTS + (NEW_SEGMENTS_PER_REPEATED + 2L) * runs;
        return 2 * WRITTEN_AT_ONCE_BYTES + segments * (KeyFilter.bytesFor(Layout.SEGMENT_ROWS) + Layout.MAX_PATH_BYTES);
    }

    /**
     * Returns null if the local disk has no room.
     *
     * @param pause runs between slices of the work
     */
    @Nullable
    InterleavedFilters write(Runnable pause) {
        for (int run = 0; run < runs.size(); run++) {
            unfinished.add(new Cursor(run));
        }
        List<Segment> zone = new ArrayList<>();
        while (!unfinished.isEmpty()) {
            int number = zones.size();
            firstPaths.set(number, unfinished.element().firstPath());
            zone.removeIf(segment -> firstPaths.compare(number, segment.end(), 0, segment.end().length) > 0);
            addNext(Math.max(FEWEST_NEW_SEGMENTS, NEW_SEGMENTS_PER_REPEATED * zone.size()), zone);
            if (!append(zone)) {
                return null;
            }
            pause.run();
        }
        return new InterleavedFilters(runs.stream().map(Run::ref).toList(), firstPaths, zones, file);
    }

    private void addNext(int count, List<Segment> zone) {
        for (int added = 0; added < count && !unfinished.isEmpty(); added++) {
            Cursor lowest = unfinished.remove();
            zone.add(lowest.read());
            if (lowest.advance()) {
                unfinished.add(lowest);
            }
        }
    }

    private boolean append(List<Segment> zone) {
        zones.add(new InterleavedFilters.Zone(file.size(), runsOfBuckets(zone)));
        for (int line = 0; line < InterleavedFilters.LINES; line++) {
            int start = lines.size;
            for (Segment segment : zone) {
                segment.filter().writeBucketsFor(line, lines);
            }
            lines.writeInt(InterleavedFilters.checksum(lines.bytes, start, lines.size - start, file.size() + start));
            if (lines.size >= WRITTEN_AT_ONCE_BYTES || line + 1 == InterleavedFilters.LINES) {
                if (file.append(ByteBuffer.wrap(lines.bytes, 0, lines.size)) < 0) {
                    return false;
                }
                lines.size = 0;
            }
        }
        return true;
    }

    private static short[] runsOfBuckets(List<Segment> zone) {
        short[] runs = new short
                [zone.stream()
                        .mapToInt(segment -> segment.filter().bucketsPerFullBucket())
                        .sum()];
        int bucket = 0;
        for (Segment segment : zone) {
            for (int i = 0; i < segment.filter().bucketsPerFullBucket(); i++) {
                runs[bucket++] = (short) segment.run();
            }
        }
        return runs;
    }
}
