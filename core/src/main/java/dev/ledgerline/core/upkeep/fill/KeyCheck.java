package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.keys.KeyCursor;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.KeyReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the files that hold a value which their keys lack. An index is in the order of hashes, so one pass over it sums
 * up the keys of many files, and only a file whose values give another sum is looked up. Not thread-safe.
 */
public final class KeyCheck {
    private static final int SUMS_AT_ONCE = 1 << 21;
    private static final int FILES_AT_ONCE = 1 << 14;

    private final List<Leaf> columns;
    private final KeyReader reader;
    private final MemoryBudget budget;
    private final Consumer<String> problems;

    /** A file that cannot be read is passed over, and so are keys that a file does not hold, which hide no row. */
    public KeyCheck(TableDefinition table, KeyReader reader, MemoryBudget budget, Consumer<String> problems) {
        this.columns = table.keyLeaves();
        this.reader = reader;
        this.budget = budget;
        this.problems = problems;
    }

    public void check(MaskedRun masked) {
        Run run = masked.run();
        RoaringBitmap keyed = new RoaringBitmap();
        for (Leaf column : columns) {
            keyed.or(RoaringBitmap.flip(run.keys(column.ordinal()).rowsWithoutKeys(), 0L, run.rows()));
        }
        masked.dead().removeFrom(keyed);
        while (!keyed.isEmpty()) {
            RoaringBitmap rows = keyed.selectRange(keyed.first(), (long) keyed.first() + SUMS_AT_ONCE / columns.size());
            keyed.andNot(rows);
            check(run, rows);
        }
    }

    private void check(Run run, RoaringBitmap rows) {
        int first = rows.first();
        List<long[]> sums = columns.stream()
                .map(column -> sums(run.keys(column.ordinal()), first, rows.last()))
                .toList();
        while (!rows.isEmpty()) {
            RoaringBitmap batch = rows.limit(FILES_AT_ONCE);
            rows.andNot(batch);
            List<KeyReader.FileRef> files = KeyReader.FileRef.of(run, batch);
            int[] numbers = batch.toArray();
            try (KeyFetcher keys = new KeyFetcher(reader, columns, files, budget)) {
                for (int i = 0; i < numbers.length; i++) {
                    Map<Integer, long[]> read = keys.next().hashes();
                    for (int column = 0; column < columns.size(); column++) {
                        long[] hashes = read.get(columns.get(column).ordinal());
                        if (hashes != null
                                && LongStream.of(hashes).map(KeyCheck::term).sum()
                                        != sums.get(column)[numbers[i] - first]) {
                            lookUp(run, numbers[i], files.get(i).path(), columns.get(column), hashes);
                        }
                    }
                }
            }
        }
    }

    private static long[] sums(KeyIndex index, int firstRow, int lastRow) {
        long[] sums = new long[lastRow - firstRow + 1];
        for (KeyCursor key = index.cursor(); key.next(); ) {
            if (key.row() >= firstRow && key.row() <= lastRow) {
                sums[key.row() - firstRow] += term(key.hash());
            }
        }
        return sums;
    }

    /** Never 0. */
    private static long term(long hash) {
        return KeyHash.END + hash;
    }

    private void lookUp(Run run, int row, String path, Leaf column, long[] hashes) {
        KeyIndex index = run.keys(column.ordinal());
        if (!index.rowsWithoutKeys().contains(row) && !hasAll(index.cursor(), row, hashes)) {
            problems.accept(("%s holds values of '%s' that its keys lack, so plans miss their rows. Commit it again"
                            + " with all its keys, or with none, which workers then fill in.")
                    .formatted(path, column.name()));
        }
    }

    private static boolean hasAll(KeyCursor keys, int row, long[] hashes) {
        return LongStream.of(hashes)
                .allMatch(hash -> keys.rowsWith(new long[] {hash}).contains(row));
    }
}
