package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.interval.BranchFree;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals records into stretches of the curve that a sample shows to be equally full. All buckets share one spill, in
 * which each chunk ends with the place of its bucket's chunk before, and a checksum. For one thread.
 */
final class Buckets implements AutoCloseable {
    private static final String SPILLED = "records";
    private static final int PLACE_BYTES = Long.BYTES + Integer.BYTES;
    private static final int LINK_BYTES = PLACE_BYTES + Integer.BYTES;
    private static final int RANKS_PER_BUCKET = 16;

    private final FacetStreams column;
    private final int partitionColumns;
    private final Ranks ranks;

    /** The last position on the curve of each bucket but the last. */
    private final long[] limits;

    private final List<Bucket> buckets = new ArrayList<>();
    private final byte[] buffers;
    private final int bufferBytes;
    private final int[] lowRanks = new int[Ranks.STRIP];
    private final int[] highRanks = new int[Ranks.STRIP];
    private final long[] positions = new long[Ranks.STRIP];
    private final int[] chosen = new int[Ranks.STRIP];
    private final int seed;
    private final Spill spill;
    private final Upload upload;
    private long spilledBytes;

    /** @param buffers is free again after {@link #finish} */
    Buckets(
            FacetStreams column,
            int partitionColumns,
            Intervals sample,
            int count,
            byte[] buffers,
            Resources resources) {
        this.column = column;
        this.partitionColumns = partitionColumns;
        if (sample.size() == 0) {
            sample.addUnbounded();
        }
        this.ranks = new Ranks(sample, RANKS_PER_BUCKET * count);
        this.limits = quantiles(sample, count);
        this.buffers = buffers;
        this.bufferBytes = Math.min(RecordSource.CHUNK_BYTES, buffers.length / (limits.length + 1));
        for (int i = 0; i <= limits.length; i++) {
            buckets.add(new Bucket(i * bufferBytes));
        }
        this.seed = (int) resources.platform().randomLong();
        this.spill = resources.disk().newSpill();
        this.upload = spill.upload(SPILLED);
    }

    private long[] quantiles(Intervals sample, int count) {
        long[] all = new long[sample.size()];
        for (int from = 0; from < all.length; from += Ranks.STRIP) {
            System.arraycopy(positions, 0, all, from, place(sample, from));
        }
        Arrays.sort(all);
        return IntStream.range(1, count)
                .mapToLong(i -> all[i * all.length / count])
                .distinct()
                .toArray();
    }

    /** Works out the positions of a strip of intervals, and counts them. */
    private int place(Intervals intervals, int from) {
        int count = Math.min(Ranks.STRIP, intervals.size() - from);
        ranks.rank(intervals, from, count, lowRanks, highRanks);
        for (int i = 0; i < count; i++) {
            positions[i] = CurveOrder.position(lowRanks[i], highRanks[i]);
        }
        return count;
    }

    void deal(Records records) {
        for (int from = 0; from < records.count(); from += Ranks.STRIP) {
            int count = place(records.keys, from);
            BranchFree.firstNotBelow(limits, 0, limits.length, positions, count, chosen);
            for (int i = 0; i < count; i++) {
                buckets.get(chosen[i]).add(records.bytes.bytes, records.start(from + i), records.length(from + i));
            }
        }
    }

    /** In the curve's order. */
    List<? extends RecordSource> finish() {
        buckets.forEach(Bucket::flush);
        upload.finish();
        return buckets;
    }

    @Override
    public void close() {
        spill.close();
    }

    /** Of a chunk's records and the place that follows them. Those of another spill fail it. */
    private int checksum(byte[] bytes, int start, int recordBytes) {
        return Crc32c.of(bytes, start, recordBytes + PLACE_BYTES) ^ seed;
    }

    private final class Bucket implements RecordSource {
        private final int bufferStart;
        private int bufferedBytes;
        private long records;
        private Span last = new Span(0, 0);
        private Span unread = last;

        Bucket(int bufferStart) {
            this.bufferStart = bufferStart;
        }

        void add(byte[] bytes, int start, int length) {
            records++;
            if (bufferedBytes + length + LINK_BYTES > bufferBytes) {
                flush();
            }
            if (length + LINK_BYTES > bufferBytes) {
                spill(Arrays.copyOfRange(bytes, start, start + length + LINK_BYTES), 0, length);
            } else {
                System.arraycopy(bytes, start, buffers, bufferStart + bufferedBytes, length);
                bufferedBytes += length;
            }
        }

        void flush() {
            if (bufferedBytes > 0) {
                spill(buffers, bufferStart, bufferedBytes);
                bufferedBytes = 0;
            }
        }

        private void spill(byte[] bytes, int start, int length) {
            LittleEndian.putLong(bytes, start + length, last.offset());
            LittleEndian.putInt(bytes, start + length + Long.BYTES, (int) last.length());
            LittleEndian.putInt(bytes, start + length + PLACE_BYTES, checksum(bytes, start, length));
            upload.write(ByteBuffer.wrap(bytes, start, length + LINK_BYTES));
            last = new Span(spilledBytes, (long) length + LINK_BYTES);
            unread = last;
            spilledBytes = last.end();
        }

        @Override
        public long expectedRecords() {
            return records;
        }

        @Override
        public Intervals sample() {
            Intervals sample = column.newIntervals();
            Records chunk = new Records(column.newIntervals(), partitionColumns, new ByteSink(0));
            int next = 0;
            for (Span place = last; place.length() > 0; next -= chunk.count()) {
                place = read(place, chunk);
                long samples = Math.min(MOST_SAMPLES, MOST_SAMPLE_BYTES / 2 / (chunk.keyBytes() / chunk.count()));
                for (; next < chunk.count(); next += (int) (1 + records / samples)) {
                    sample.addRange(chunk.keys, next, next + 1);
                }
            }
            return sample;
        }

        @Override
        public boolean read(Records chunk) {
            if (unread.length() == 0) {
                return false;
            }
            unread = read(unread, chunk);
            return true;
        }

        /** Returns the place of the chunk before. */
        private Span read(Span place, Records chunk) {
            chunk.clear();
            ByteSink into = chunk.bytes;
            into.reserve((int) place.length());
            spill.read(SPILLED, place.offset(), into.bytes, 0, (int) place.length());
            into.size = (int) place.length() - LINK_BYTES;
            spill.requireIntact(
                    LittleEndian.getInt(into.bytes, into.size + PLACE_BYTES) == checksum(into.bytes, 0, into.size));
            chunk.takeAppended();
            return new Span(
                    LittleEndian.getLong(into.bytes, into.size),
                    LittleEndian.getInt(into.bytes, into.size + Long.BYTES));
        }
    }
}
