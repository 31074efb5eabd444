package dev.ledgerline.core.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The plain model of a row. Bytes are held as Latin-1 strings, which order as unsigned bytes do, and doubles as their
 * bits, so that equality is exact.
 */
public record Row(String path, long size, long time, int flags, String partition, Map<StreamId, Object> values) {
    static byte[] bytes(String latin1) {
        return latin1.getBytes(ISO_8859_1);
    }

    static RowBatch batchOf(List<Row> rows) {
        RowBatch batch = new RowBatch();
        for (Row row : rows) {
            int at = batch.addEntry(bytes(row.path), 0, row.path.length(), row.size, row.time, row.flags);
            batch.setPartitionValues(at, bytes(row.partition), 0, row.partition.length());
            row.values.forEach((stream, value) -> {
                switch (stream.kind()) {
                    case LONG -> batch.longs(stream).set(at, (Long) value);
                    case DOUBLE -> batch.doubles(stream).set(at, Double.longBitsToDouble((Long) value));
                    case INT128 -> batch.int128s(stream).set(at, (BigInteger) value);
                    case BYTES -> batch.bytes(stream).set(at, bytes((String) value));
                }
            });
        }
        return batch;
    }

    public static List<Row> readAll(Run run) {
        return read(run, IntStream.range(0, run.rows()).toArray());
    }

    static List<Row> read(Run run, int[] chosen) {
        RowBatch batch = new RowBatch();
        new BlockReader().readRows(run, chosen, 0, chosen.length, batch);
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < batch.rows(); row++) {
            Map<StreamId, Object> values = new HashMap<>();
            for (StreamId stream : batch.streams()) {
                Object value = valueOf(batch.vector(stream), row);
                if (value != null) {
                    values.put(stream, value);
                }
            }
            rows.add(new Row(
                    (String) valueOf(batch.paths(), row),
                    batch.sizes().get(row),
                    batch.modificationTimes().get(row),
                    (int) batch.flags().get(row),
                    (String) valueOf(batch.partitionValues(), row),
                    values));
        }
        return rows;
    }

    static Object valueOf(Vector vector, int row) {
        if (!vector.isPresent(row)) {
            return null;
        }
        return switch (vector.kind()) {
            case LONG -> ((LongVector) vector).get(row);
            case DOUBLE -> Double.doubleToRawLongBits(((DoubleVector) vector).get(row));
            case INT128 -> ((Int128Vector) vector).get(row);
            case BYTES -> new String(((BytesVector) vector).get(row), ISO_8859_1);
        };
    }

    public static String pathOf(EntryCursor cursor) {
        return new String(cursor.pathBytes(), 0, cursor.pathLength(), ISO_8859_1);
    }

    public static KeyBatch keysOf(Iterable<String> ascending) {
        KeyBatch keys = new KeyBatch(4);
        ascending.forEach(path -> keys.add(bytes(path), 0, path.length()));
        return keys;
    }
}
