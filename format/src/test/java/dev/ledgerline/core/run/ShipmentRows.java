package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Rows for {@link RunBenchmark}: random paths, and in each 40 columns 12 whole numbers, 8 doubles, 2 decimals, 6 times
 * and 12 strings, whose bounds are unrelated to the path.
 */
final class ShipmentRows {
    private static final long DAY_MILLIS = 86_400_000;
    private static final long START_MILLIS = 1_796_083_200_000L;
    private static final byte[] PARTITION = "{\"event_date\":\"2026-12-01\"}".getBytes(UTF_8);
    private static final byte[] LETTERS = "0123456789abcdefghijklmnopqrstuv".getBytes(UTF_8);

    private final SplittableRandom random;
    private final int columns;
    private final String folder;

    ShipmentRows(long seed, int columns, int pathBytes) {
        this.random = new SplittableRandom(seed);
        this.columns = columns;
        this.folder = "event_date=2026-12-01/" + "x".repeat(Math.max(0, pathBytes - 71));
    }

    /** Ascending paths in one of {@code slices} equal ranges of all paths. */
    String[] paths(int count, int slice, int slices) {
        long width = Long.divideUnsigned(-1, slices);
        String[] paths = new String[count];
        Arrays.setAll(paths, row -> {
            long high = width * slice + Long.remainderUnsigned(random.nextLong(), width);
            return folder + "part-" + new UUID(high, random.nextLong()) + ".parquet";
        });
        Arrays.sort(paths);
        return paths;
    }

    void fill(RowBatch batch, String[] paths) {
        batch.clear();
        for (String path : paths) {
            int row = batch.addEntry(
                    path, 20_000 + random.nextInt(4_000_000), START_MILLIS + random.nextLong(DAY_MILLIS));
            batch.setPartitionValues(row, PARTITION, 0, PARTITION.length);
        }
        for (int column = 0; column < columns; column++) {
            // The stride mixes the types, so that the first few columns have some of each.
            int type = column * 17 % 40;
            Kind kind = type < 12 ? Kind.LONG : type < 20 ? Kind.DOUBLE : type < 28 ? Kind.LONG : Kind.BYTES;
            Vector lows = batch.vector(StreamId.min(column, kind));
            Vector highs = batch.vector(StreamId.max(column, kind));
            LongVector nulls = batch.longs(StreamId.nullCount(column));
            for (int row = 0; row < paths.length; row++) {
                nulls.set(row, type % 4 == 0 ? random.nextInt(200) : 0);
                if (random.nextInt(type % 10 == 3 ? 20 : 100_000) > 0) {
                    setBound(lows, row, type);
                    setBound(highs, row, type);
                }
            }
        }
    }

    private void setBound(Vector vector, int row, int type) {
        if (vector instanceof LongVector longs) {
            boolean isTime = type >= 22;
            longs.set(
                    row,
                    isTime
                            ? (START_MILLIS + random.nextLong(DAY_MILLIS)) * 1000
                            : random.nextLong(16L << (type % 12 * 3)));
        } else if (vector instanceof DoubleVector doubles) {
            doubles.set(row, type < 14 ? random.nextGaussian() : random.nextInt(1_000_000) / 100.0);
        } else {
            // Half of the string columns have few values; the others hold identifiers.
            int letters = type < 34 ? 1 : 4 + 2 * (type - 34);
            byte[] text = Arrays.copyOf("SHP-2026-".getBytes(UTF_8), 9 + letters);
            for (int i = 9; i < text.length; i++) {
                text[i] = LETTERS[random.nextInt(type % 2 == 0 ? 16 : 32)];
            }
            ((BytesVector) vector).set(row, text);
        }
    }
}
