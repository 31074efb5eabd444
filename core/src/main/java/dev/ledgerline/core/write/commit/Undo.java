package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The actions that undo the commits after some version. It follows the log, and each step costs what was committed
 * since the last, not the table. Not thread-safe, and unusable after a failure.
 */
final class Undo implements AutoCloseable {
    private static final int BATCH_ROWS = 4096;

    /** The selections, what the pieces have found, and the copies that a step makes of them. */
    private static final int BITMAPS_AT_ONCE = 6;

    private final TableLog table;
    private final Storage storage;
    private final Snapshot target;
    private final Allowance.Share place;
    private final Loan memory;
    /** The rows of the target that {@link #adds} holds. */
    private final Selection copied = new Selection();

    private final List<Piece> adds = new ArrayList<>();
    private final List<Piece> removes = new ArrayList<>();
    private long version;
    private long mostBitmapBytes;

    /** A run of actions, which remembers where its paths were found. No two share a path. */
    private record Piece(RunRef run, PathSet paths) {}

    /** Waits until its bitmaps, at a bit for each row of the table, fit beside those of other restores. */
    Undo(TableLog table, TableState target) {
        this.table = table;
        this.storage = table.storage();
        this.target = target.files();
        this.version = target.version();
        long rows = Math.max(rowsOf(this.target), rowsOf(table.head().peek().files()));
        this.place = storage.resources().restores().take(BITMAPS_AT_ONCE * rows / Byte.SIZE);
        this.memory = storage.resources().cache().newLoan();
    }

    private static long rowsOf(Snapshot files) {
        return files.refs().stream().mapToLong(RunRef::rows).sum();
    }

    @Override
    public void close() {
        memory.close();
        place.close();
    }

    /** The only version that the actions may follow. */
    long version() {
        return version;
    }

    List<RunRef> adds() {
        return adds.stream().map(Piece::run).toList();
    }

    List<RunRef> removes() {
        return removes.stream().map(Piece::run).toList();
    }

    /** The rows that the actions end in {@code files}, which are those of {@link #version} in any layout. */
    List<Rows> killedIn(Snapshot files) {
        return Stream.concat(removes.stream(), adds.stream())
                .flatMap(piece -> piece.paths.liveRowsIn(files).stream())
                .toList();
    }

    /** Takes in the commits up to {@code head}. */
    void advance(TableState head) {
        if (head.version() <= version) {
            return;
        }
        Selection toAdd = new Selection();
        Selection toRemove = new Selection();
        table.versions().forEach(head, version, head.version(), commit -> {
            for (List<RunRef> runs :
                    List.of(commit.change().adds(), commit.change().removes())) {
                PathSet paths = PathSet.of(storage, runs);
                toAdd.include(paths.liveRowsIn(target));
                toRemove.include(paths.liveRowsIn(head.files()));
            }
        });
        mostBitmapBytes = Math.max(mostBitmapBytes, Math.max(copied.bytes() + toAdd.bytes(), toRemove.bytes()));
        memory.resize(BITMAPS_AT_ONCE * mostBitmapBytes);
        toAdd.exclude(copied.rows());
        copied.include(toAdd.rows());
        if (!toAdd.rows().isEmpty()) {
            List<MaskedRun> rows = target.openOnly(toAdd.rows(), storage);
            RunRef copy = RunMerger.mergeAsDataChanges(rows, storage.runs(), head.slot());
            append(adds, storage.readBack(copy, Cores.Priority.BULK));
        }
        adds.forEach(piece -> toRemove.exclude(piece.paths.liveRowsIn(head.files())));
        reviseRemoves(toRemove, head);
        version = head.version();
    }

    /** Only live paths may be removed, so a piece of which another commit has removed some is written again. */
    private void reviseRemoves(Selection toRemove, TableState head) {
        for (Piece piece : List.copyOf(removes)) {
            List<Rows> live = piece.paths.liveRowsIn(head.files());
            if (Rows.count(live) == piece.paths.size()) {
                toRemove.exclude(live);
            } else {
                toRemove.include(live);
                removes.remove(piece);
            }
        }
        append(removes, writeRemoves(head.files().openOnly(toRemove.rows(), storage), head.slot()));
    }

    private void append(List<Piece> pieces, @Nullable RunRef run) {
        if (run != null) {
            pieces.add(new Piece(run, PathSet.of(storage, List.of(run))));
        }
    }

    private @Nullable RunRef writeRemoves(List<MaskedRun> rows, long bornSlot) {
        long bytes = PathSet.readAheadBytes(storage, rows.size());
        try (Reservation unused = storage.resources().memory().reserve(MemoryBudget.Use.COMMIT, "restore", bytes);
                RunWriter writer = storage.runs().writer(bornSlot, 0, MemoryBudget.Use.COMMIT)) {
            RowBatch batch = new RowBatch();
            for (KeyMerge paths = new KeyMerge(rows, bytes); paths.advance(); ) {
                EntryCursor entry = paths.cursor();
                batch.addEntry(entry.pathBytes(), 0, entry.pathLength(), 0, 0, RowBatch.DATA_CHANGE);
                if (batch.rows() == BATCH_ROWS) {
                    writer.append(batch);
                    batch.clear();
                }
            }
            writer.append(batch);
            return writer.finish();
        }
    }

    /** Some rows of one snapshot. */
    private static final class Selection {
        private final Map<RunId, RoaringBitmap> byRun = new LinkedHashMap<>();

        void include(List<Rows> more) {
            more.forEach(some -> of(some.run()).or(some.rows()));
        }

        void exclude(List<Rows> others) {
            others.forEach(some -> of(some.run()).andNot(some.rows()));
        }

        List<Rows> rows() {
            return byRun.entrySet().stream()
                    .filter(run -> !run.getValue().isEmpty())
                    .map(run -> new Rows(run.getKey(), run.getValue()))
                    .toList();
        }

        long bytes() {
            return byRun.values().stream()
                    .mapToLong(RoaringBitmap::getLongSizeInBytes)
                    .sum();
        }

        private RoaringBitmap of(RunId run) {
            return byRun.computeIfAbsent(run, id -> new RoaringBitmap());
        }
    }
}
