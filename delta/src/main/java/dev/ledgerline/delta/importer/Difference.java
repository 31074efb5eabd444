package dev.ledgerline.delta.importer;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.delta.log.LiveFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Cuts a catch-up down to what the table does not hold yet, so that followers of its changes get no rows twice. A file
 * that is live, and has only been described anew, is added as no change of data. Not thread-safe.
 */
final class Difference {
    private final List<MaskedRun> held;
    private final Supplier<RunWriter> writers;
    private final LiveFiles batches;
    private final BlockReader reader = new BlockReader();
    private final RowBatch live = new RowBatch();
    private final boolean onlyMovesRows;
    private boolean changesData;

    /** For each action of the batch at hand, the row of {@link #live} that has its path, or -1. */
    private int[] liveRows = {};

    /**
     * @param held the table's live files
     * @param onlyMovesRows whether the actions are {@link Compactions}. Only a file that is still as imported is then removed
     */
    Difference(
            TableDefinition table,
            List<MaskedRun> held,
            Supplier<RunWriter> writers,
            long memoryBytes,
            boolean onlyMovesRows) {
        this.onlyMovesRows = onlyMovesRows;
        this.held = held;
        this.writers = writers;
        batches = new LiveFiles(table, memoryBytes / 2);
    }

    /** @param runs those that hold the runs of {@code sorted} */
    Change of(Change sorted, Runs runs) {
        List<RunRef> adds = copy(sorted.adds(), runs, true);
        List<RunRef> removes = copy(sorted.removes(), runs, false);
        return new Change(adds, removes, !onlyMovesRows && (changesData || !removes.isEmpty()), sorted.digest());
    }

    /** Whether the table has one of these files in another partition. */
    boolean hasMovedAnyOf(List<RunRef> adds, Runs runs) {
        AtomicBoolean moved = new AtomicBoolean();
        for (RunRef ref : adds) {
            batches.forEachBatch(MaskedRun.whole(runs.open(ref)), 0, ref.rows(), files -> {
                findLive(files.paths(), files.rows());
                if (IntStream.range(0, files.rows())
                        .anyMatch(row -> liveRows[row] >= 0 && isInAnotherPartition(files, row))) {
                    moved.set(true);
                }
            });
        }
        return moved.get();
    }

    private boolean isInAnotherPartition(RowBatch adds, int row) {
        return differ(adds, row, stream -> stream.role() == StreamId.Role.PARTITION);
    }

    private List<RunRef> copy(List<RunRef> sorted, Runs runs, boolean areAdds) {
        List<RunRef> copies = new ArrayList<>();
        for (RunRef ref : sorted) {
            Run run = runs.open(ref);
            try (RunWriter copy = writers.get()) {
                batches.forEachBatch(MaskedRun.whole(run), 0, run.rows(), actions -> {
                    findLive(actions.paths(), actions.rows());
                    IntPredicate counts = areAdds ? row -> keepAdd(actions, row) : row -> keepRemove(actions, row);
                    int[] kept =
                            IntStream.range(0, actions.rows()).filter(counts).toArray();
                    if (onlyMovesRows) {
                        Arrays.stream(kept).forEach(row -> markAsNoChange(actions, row));
                    }
                    copy.append(actions, kept, 0, kept.length);
                });
                Stream.ofNullable(copy.finish()).forEach(copies::add);
            }
        }
        return copies;
    }

    private void findLive(BytesVector paths, int count) {
        KeyBatch keys = new KeyBatch(count);
        for (int row = 0; row < count; row++) {
            keys.add(paths.data(), paths.start(row), paths.length(row));
        }
        liveRows = new int[count];
        Arrays.fill(liveRows, -1);
        live.clear();
        for (MaskedRun files : held) {
            Map<Integer, Integer> keysByRow = new HashMap<>();
            files.run().find(keys, (key, row) -> keysByRow.put(row, key));
            if (keysByRow.isEmpty()) {
                continue;
            }
            RoaringBitmap found = new RoaringBitmap();
            keysByRow.keySet().forEach(found::add);
            files.dead().removeFrom(found);
            int[] rows = found.toArray();
            int first = live.rows();
            keysByRow.forEach((row, key) -> {
                int place = Arrays.binarySearch(rows, row);
                if (place >= 0) {
                    liveRows[key] = first + place;
                }
            });
            reader.readRows(files.run(), rows, 0, rows.length, live);
        }
    }

    private boolean keepRemove(RowBatch removes, int row) {
        return liveRows[row] >= 0
                && (!onlyMovesRows || isAsImported(removes.paths().text(row), liveRows[row]));
    }

    private boolean isAsImported(String path, int liveRow) {
        int flags = (int) live.flags().get(liveRow);
        return !RowBatch.hasVector(flags) && ((flags & RowBatch.EXTERNAL) != 0 || FileAction.isCopy(path));
    }

    private static void markAsNoChange(RowBatch actions, int row) {
        actions.flags().set(row, actions.flags().get(row) & ~RowBatch.DATA_CHANGE);
    }

    /** Clears the flag of an add that is kept although it brings no rows. */
    private boolean keepAdd(RowBatch adds, int row) {
        int old = liveRows[row];
        if (old < 0 || adds.sizes().get(row) != live.sizes().get(old) || isInAnotherPartition(adds, row)) {
            changesData = true;
            return true;
        }
        markAsNoChange(adds, row);
        return adds.modificationTimes().get(row) != live.modificationTimes().get(old)
                || adds.partitionValues().compare(row, live.partitionValues(), old) != 0
                || differ(adds, row, stream -> true);
    }

    private boolean differ(RowBatch adds, int row, Predicate<StreamId> among) {
        for (RowBatch side : List.of(adds, live)) {
            for (StreamId stream : side.streams()) {
                if (among.test(stream) && !isSame(adds.vector(stream), row, live.vector(stream), liveRows[row])) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isSame(Vector one, int row, Vector other, int otherRow) {
        return one.isPresent(row) == other.isPresent(otherRow)
                && (!one.isPresent(row) || one.compare(row, other, otherRow) == 0);
    }
}
