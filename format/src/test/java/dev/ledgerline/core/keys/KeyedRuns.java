package dev.ledgerline.core.keys;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Runs with keys in a store on the heap, and a plain model of them. Closing it fails on leaked memory or spills. */
final class KeyedRuns implements AutoCloseable {
    static final int COLUMNS = 3;
    static final int INLINE = 256 << 10;

    /** By path, the hashes of each column that has a list. */
    static final class Files {
        final TreeMap<String, Map<Integer, long[]>> byPath = new TreeMap<>();

        /** Column 0 has few distinct keys and one that nearly every file holds; the others' keys seldom repeat. */
        static Files random(Random random, int count, int mostKeys) {
            Files files = new Files();
            double known = random.nextBoolean() ? 1 : random.nextDouble();
            int columns = 1 + random.nextInt(COLUMNS);
            while (files.byPath.size() < count) {
                Map<Integer, long[]> keys = new HashMap<>();
                for (int column = 0; column < columns; column++) {
                    long distinct = column == 0 ? 1 + (long) count * mostKeys / 20 : Long.MAX_VALUE;
                    long[] hashes = random.longs(random.nextInt(mostKeys + 1), 0, distinct)
                            .map(KeyHash::of)
                            .toArray();
                    if (hashes.length > 1) {
                        hashes[0] = column == 0 ? KeyHash.of(0) : random.nextInt(2) * (KeyHash.END - 1);
                    }
                    if (random.nextDouble() < known) {
                        keys.put(column, hashes);
                    }
                }
                files.byPath.put("f" + random.nextInt(8 * count), keys);
            }
            return files;
        }
    }

    final MemoryStore store = new MemoryStore();
    final Runs runs;
    private final TestResources resources;

    KeyedRuns(long heapBytes) {
        this(TestResources.create(heapBytes));
    }

    KeyedRuns(TestResources resources) {
        this.resources = resources;
        this.runs = new Runs(store, resources.resources());
    }

    Run write(Files files, int inlineLimitBytes) {
        RowBatch batch = new RowBatch();
        files.byPath.forEach((path, keys) -> {
            int row = batch.addEntry(path, 1, 0);
            keys.forEach((column, hashes) -> batch.setKeys(row, column, hashes, hashes.length));
        });
        try (RunWriter writer = runs.writer(7, inlineLimitBytes, Use.COMMIT)) {
            writer.append(batch);
            return open(writer.finish());
        }
    }

    /** From its serialised reference, as another process would. */
    Run open(RunRef ref) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ref.writeTo(new DataOutputStream(bytes));
        assertEquals(ref.serializedBytes(), bytes.size());
        return runs.open(RunRef.readFrom(ByteBuffer.wrap(bytes.toByteArray())));
    }

    List<String> objects() {
        return store.list("runs/", "", Integer.MAX_VALUE);
    }

    /** Reads every posting in order, and then seeks at random. */
    static void assertHolds(Files expected, Run run, Random random) {
        run.verify();
        assertEquals(expected.byPath.size(), run.rows());
        for (int column = 0; column < COLUMNS; column++) {
            RoaringBitmap withoutKeys = new RoaringBitmap();
            LongStream.Builder all = LongStream.builder();
            int row = 0;
            for (Map<Integer, long[]> keys : expected.byPath.values()) {
                for (long hash : keys.getOrDefault(column, new long[0])) {
                    all.add(hash * run.rows() + row);
                }
                if (!keys.containsKey(column)) {
                    withoutKeys.add(row);
                }
                row++;
            }
            long[] postings = all.build().sorted().distinct().toArray();
            KeyIndex index = run.keys(column);
            assertEquals(withoutKeys, index.rowsWithoutKeys());
            assertEquals(postings.length, index.count());
            KeyCursor cursor = index.cursor();
            for (long posting : postings) {
                assertTrue(cursor.next());
                assertEquals(posting, cursor.hash() * run.rows() + cursor.row());
            }
            assertFalse(cursor.next());
            for (int longestStep = 3; longestStep < 8L * postings.length; longestStep *= 4) {
                assertSeeks(postings, run.rows(), index.cursor(), random, longestStep);
            }
        }
    }

    private static void assertSeeks(long[] postings, int rows, KeyCursor cursor, Random random, int longestStep) {
        for (int at = 0; at < postings.length; ) {
            long hash = postings[Math.min(postings.length - 1, at + random.nextInt(longestStep))] / rows
                    + random.nextInt(3)
                    - 1;
            int found = Arrays.binarySearch(postings, at, postings.length, hash * rows);
            at = found < 0 ? -found - 1 : found;
            assertEquals(at < postings.length, cursor.seek(hash));
            if (at < postings.length) {
                assertEquals(postings[at], cursor.hash() * rows + cursor.row());
                assertEquals(++at < postings.length, cursor.next());
            }
        }
    }

    @Override
    public void close() {
        resources.close();
    }
}
