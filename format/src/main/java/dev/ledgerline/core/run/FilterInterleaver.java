package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.KeyFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
        return 2 * WRITTEN_AT_ONCE_BYTES
                + segments * (KeyFilter.bytesFor(RunFormat.SEGMENT_ROWS) + RunFormat.MAX_PATH_BYTES);
    }

    /**
     * Returns null if the local disk has no room. It does not yield to commits: without the file they may take every
     * core, and would keep it from ever being finished.
     */
    @Nullable
    InterleavedFilters write() {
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
        InterleavedFilters.Zone next = new InterleavedFilters.Zone(file.size(), runsOfBuckets(zone));
        zones.add(next);
        int step = Math.max(1, WRITTEN_AT_ONCE_BYTES / next.lineBytes());
        for (int from = 0; from < InterleavedFilters.LINES; from += step) {
            if (!appendLines(zone, from, Math.min(InterleavedFilters.LINES, from + step), next.lineBytes())) {
                return false;
            }
        }
        return true;
    }

    private boolean appendLines(List<Segment> zone, int from, int to, int lineBytes) {
        int length = (to - from) * lineBytes;
        lines.reserve(length);
        Arrays.fill(lines.bytes, 0, length, (byte) 0);
        int filled = 0;
        for (Segment segment : zone) {
            segment.filter().scatter(from, to, lines.bytes, filled, lineBytes);
            filled += segment.filter().bucketsPerFullBucket() * KeyFilter.BUCKET_BYTES;
        }
        for (int start = 0; start < length; start += lineBytes) {
            LittleEndian.putInt(
                    lines.bytes,
                    start + filled,
                    InterleavedFilters.checksum(lines.bytes, start, filled, file.size() + start));
        }
        return file.append(ByteBuffer.wrap(lines.bytes, 0, length)) >= 0;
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
