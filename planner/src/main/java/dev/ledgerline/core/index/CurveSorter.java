package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.codec.ByteSink;
import java.util.Arrays;

/**
 * Puts any number of records into the {@linkplain CurveOrder curve's order}, in bounded memory. Those that do not fit
 * are dealt into {@link Buckets} on the local disk, and each bucket is then sorted in the same way. For one thread.
 */
final class CurveSorter {
    /** Records that this many rounds have not parted are alike, so any order of them will do. */
    private static final int MOST_ROUNDS = 3;

    /** A sample's quantiles are not exact, so a bucket is meant to be smaller than a batch. */
    private static final double BUCKET_FILL = 0.65;

    private static final int MOST_BUCKETS = 512;
    private static final int LEAST_BUCKET_BUFFER_BYTES = 8 << 10;

    private final FacetStreams column;
    private final Resources resources;
    private final TreeWriter tree;
    private final Runnable betweenSlices;
    private final int batchBytes;
    private final Records batch;
    private final Records chunk;
    private CurveOrder curve = new CurveOrder(0);

    CurveSorter(
            FacetStreams column,
            int partitionColumns,
            long memoryBytes,
            Resources resources,
            TreeWriter tree,
            Runnable betweenSlices) {
        this.column = column;
        this.resources = resources;
        this.tree = tree;
        this.betweenSlices = betweenSlices;
        // The other half is for a second copy of the intervals, and for the order.
        this.batchBytes = (int) (memoryBytes / 2);
        this.batch = new Records(column.newIntervals(), partitionColumns, new ByteSink(0));
        this.chunk = new Records(column.newIntervals(), partitionColumns, new ByteSink(0));
    }

    void sort(RecordSource source) {
        sort(source, MOST_ROUNDS);
    }

    private void sort(RecordSource source, int roundsLeft) {
        if (!source.read(chunk)) {
            return;
        }
        long expectedBytes = source.expectedRecords() * weightOf(chunk) / chunk.count();
        allocate((int) Math.min(batchBytes, expectedBytes + expectedBytes / 8));
        if (expectedBytes <= batchBytes) {
            batch.makeRoom((int) source.expectedRecords());
        }
        if (expectedBytes <= batchBytes || roundsLeft == 0) {
            sortInBatches(source);
        } else {
            int most = Math.min(MOST_BUCKETS, batchBytes / LEAST_BUCKET_BUFFER_BYTES);
            sortInBuckets(source, (int) Math.min(most, 1 + expectedBytes / (BUCKET_FILL * batchBytes)), roundsLeft);
        }
    }

    private static long weightOf(Records records) {
        return Math.max(records.bytes.size, 2 * records.keyBytes());
    }

    private void allocate(int bytes) {
        if (batch.bytes.bytes.length < bytes) {
            batch.bytes.bytes = Arrays.copyOf(batch.bytes.bytes, bytes);
        }
    }

    private void sortInBatches(RecordSource source) {
        do {
            if (batch.count() > 0 && weightOf(batch) + weightOf(chunk) > batchBytes) {
                writeBatch();
            }
            int bytes = batch.bytes.size + chunk.bytes.size;
            if (bytes > batch.bytes.bytes.length) {
                allocate(Math.max(bytes, Math.min(batchBytes, 2 * bytes)));
            }
            batch.bytes.write(chunk.bytes.bytes, 0, chunk.bytes.size);
            batch.takeAppended();
            betweenSlices.run();
        } while (source.read(chunk));
        writeBatch();
    }

    private void writeBatch() {
        if (curve.capacity() < batch.count()) {
            curve = new CurveOrder(batch.count() + batch.count() / 4);
        }
        tree.add(batch, curve.sort(batch.keys), betweenSlices);
        batch.clear();
    }

    private void sortInBuckets(RecordSource source, int count, int roundsLeft) {
        try (Buckets buckets =
                new Buckets(column, chunk.partitionColumns, source.sample(), count, batch.bytes.bytes, resources)) {
            long records = 0;
            do {
                buckets.deal(chunk);
                records += chunk.count();
                betweenSlices.run();
            } while (source.read(chunk));
            for (RecordSource bucket : buckets.finish()) {
                sort(bucket, bucket.expectedRecords() > records * 7 / 8 ? 0 : roundsLeft - 1);
            }
        }
    }
}
