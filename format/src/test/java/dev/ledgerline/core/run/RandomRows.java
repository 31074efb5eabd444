package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Rows of a seeded shape, chosen to reach every encoding and its edges. */
public final class RandomRows {
    private static final long[] EDGE_LONGS = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 1L << 56, (1L << 56) - 1};
    private static final double[] EDGE_DOUBLES = {
        Double.NaN, -0.0, 0.0, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, Double.MIN_VALUE, 1e300, 0x1p63
    };

    private final Random random;
    private final int pathShape;
    private final int partitions;
    private final Map<StreamId, Supplier<Object>> streams = new LinkedHashMap<>();

    public RandomRows(Random random, int streamCount) {
        this.random = random;
        pathShape = random.nextInt(5);
        partitions = pick(1, 3, 500);
        for (int i = 0; i < streamCount; i++) {
            Kind kind = List.of(Kind.values()).get(random.nextInt(4));
            Supplier<Object> values = values(kind);
            int missingPerThousand = pick(0, 0, 1, 300, 999);
            streams.put(
                    StreamId.min(random.nextInt(6), kind),
                    () -> random.nextInt(1000) < missingPerThousand ? null : values.get());
        }
    }

    public SortedSet<String> paths(int count) {
        TreeSet<String> paths = new TreeSet<>();
        while (paths.size() < count) {
            paths.add(path());
        }
        return paths;
    }

    List<Row> rows(int count) {
        return rowsAt(paths(count));
    }

    public List<Row> rowsAt(Iterable<String> paths) {
        List<Row> rows = new ArrayList<>();
        for (String path : paths) {
            Map<StreamId, Object> values = new HashMap<>();
            streams.forEach((stream, supplier) -> values.compute(stream, (key, old) -> supplier.get()));
            String partition = partitions == 1 ? "" : "{\"day\":\"" + random.nextInt(partitions) + "\"}";
            rows.add(new Row(path, anyLong(), anyLong(), random.nextInt(16), partition, values));
        }
        return rows;
    }

    String path() {
        return switch (pathShape) {
            case 0 -> "day=" + random.nextInt(20) + "/part-" + Long.toHexString(random.nextLong()) + ".parquet";
            // Many of these are prefixes and suffixes of one another.
            case 1 -> text(1 + random.nextInt(24), 'a', 2);
            case 2 -> text(1 + random.nextInt(12), 0, 256);
            case 3 -> "p".repeat(random.nextInt(50) == 0 ? 1000 : 150) + text(random.nextInt(9), '0', 10) + ".x";
            default -> "f" + random.nextInt(10_000_000);
        };
    }

    private Supplier<Object> values(Kind kind) {
        return switch (kind) {
            case LONG -> longs();
            case DOUBLE -> doubles();
            case INT128 -> {
                int bits = pick(1, 40, 64, 127);
                yield () -> random.nextBoolean() ? new BigInteger(bits, random) : new BigInteger(bits, random).not();
            }
            case BYTES -> strings();
        };
    }

    private Supplier<Object> longs() {
        long base = anyLong();
        long step = pick(1, 1, 2, 1000, 86_400_000, -7);
        int bits = random.nextInt(65);
        int edgesPerThousand = pick(0, 0, 1, 100);
        return () -> random.nextInt(1000) < edgesPerThousand
                ? anyLong()
                : base + step * (bits == 0 ? 0 : random.nextLong() >>> (64 - bits));
    }

    private Supplier<Object> doubles() {
        int shape = random.nextInt(4);
        int edgesPerThousand = pick(0, 2, 200, 900);
        double scale = Math.pow(10, random.nextInt(13));
        return () -> Double.doubleToRawLongBits(
                random.nextInt(1000) < edgesPerThousand
                        ? EDGE_DOUBLES[random.nextInt(EDGE_DOUBLES.length)]
                        : shape == 0
                                ? random.nextGaussian()
                                : shape == 1 ? random.nextFloat() - 0.5f : random.nextInt() / scale);
    }

    private Supplier<Object> strings() {
        String prefix = "SHP-".repeat(pick(0, 0, 1, 20));
        int longest = pick(0, 1, 2, 12, 40, 256);
        int letters = pick(2, 16, 256);
        return () -> prefix + text(random.nextInt(longest + 1), 0, letters);
    }

    private long anyLong() {
        return random.nextInt(8) == 0
                ? EDGE_LONGS[random.nextInt(EDGE_LONGS.length)]
                : random.nextLong() >> random.nextInt(64);
    }

    private String text(int length, int firstLetter, int letters) {
        char[] text = new char[length];
        for (int i = 0; i < length; i++) {
            text[i] = (char) (firstLetter + random.nextInt(letters));
        }
        return new String(text);
    }

    private int pick(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
