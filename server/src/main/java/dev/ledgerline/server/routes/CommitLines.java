package dev.ledgerline.server.routes;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.Staging;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.table.CommitView;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.ListingSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The actions of consecutive versions as JSON Lines, in the order in which they are stored. */
final class CommitLines implements ListingSource.Source {
    private static final int PIECE_BYTES = 128 << 10;

    /** Statistics are decoded a block at a time, which only a long step repays. */
    private static final int MOST_STEP_BYTES = 2 << 20;

    private static final int MOST_STEP_ROWS = 512;

    /** A path, and the fields around it. */
    private static final int ENTRY_BYTES = PathRules.LONGEST_PATH_BYTES + 256;

    /** The decoded rows, their text, and the slack of growing buffers. */
    private static final int BYTES_HELD_PER_BYTE = 3;

    private final Table table;
    private final long lastVersion;
    private final boolean framed;
    private final StoredVectors vectors = new StoredVectors();
    private final JsonBuffer out = new JsonBuffer(4 << 10);
    private final Deque<CommitView> commits = new ArrayDeque<>();
    private final Deque<Unsent> runs = new ArrayDeque<>();

    private final MemoryBudget budget;
    private final Staging staging;

    /** For the commits that were last fetched. */
    private final Loan fetched;

    private @Nullable Columns columns;
    private long version;
    private int nextRow;
    private long rowsToSkip;
    private long rowsToSend = Long.MAX_VALUE;
    private boolean ended;
    private boolean readerKnowsVectors;

    private record Unsent(Run run, boolean adds) {}

    /** A writer for one definition, and its memory. */
    private record Columns(TableDefinition definition, RowSizes sizes, ActionWriter writer, Reservation memory) {
        static long bytesFor(RowSizes sizes, int rows) {
            return sizes.emptyBatchBytes()
                    + BYTES_HELD_PER_BYTE * (PIECE_BYTES + rows * (ENTRY_BYTES + sizes.mostBytes()));
        }
    }

    private CommitLines(Resources resources, Table table, long afterVersion, long lastVersion, boolean framed) {
        this.budget = resources.memory();
        this.staging = new Staging(resources.disk());
        this.fetched = resources.cache().newLoan();
        this.table = table;
        this.version = afterVersion;
        this.lastVersion = lastVersion;
        this.framed = framed;
    }

    /**
     * Up to {@code limit} of a version's actions, after the first {@code skip}.
     *
     * @param framed whether an end line follows the actions
     */
    static CommitLines actionsOf(
            Resources resources, Table table, long version, long skip, long limit, boolean framed) {
        CommitView commit = table.commitAt(version);
        CommitLines lines = new CommitLines(resources, table, version, version, framed);
        lines.rowsToSkip = skip;
        lines.rowsToSend = limit;
        lines.begin(commit);
        return lines;
    }

    /** Puts a commit line before each version's actions, and an end line after the last. */
    static CommitLines feed(Resources resources, Table table, long afterVersion, long lastVersion) {
        table.requireFollowable(afterVersion);
        return new CommitLines(resources, table, afterVersion, lastVersion, true);
    }

    /** Otherwise it fails at the first add that has a deletion vector, and at removes, whose files may have had one. */
    CommitLines knowingVectors(boolean knows) {
        readerKnowsVectors = knows;
        return this;
    }

    @Override
    public @Nullable ByteBuffer next() {
        out.clear();
        while (!ended && out.size() < PIECE_BYTES) {
            if (!runs.isEmpty()) {
                writeRows(runs.getFirst());
            } else if (version < lastVersion) {
                CommitView commit = nextCommit();
                frame("commit", commit.info());
                begin(commit);
            } else {
                frame("end", Map.of("version", lastVersion));
                ended = true;
            }
        }
        return out.size() == 0 ? null : out.view();
    }

    private CommitView nextCommit() {
        version++;
        if (commits.isEmpty()) {
            commits.addAll(table.commits(version, lastVersion));
            fetched.resize(commits.stream()
                    .flatMap(commit -> Stream.concat(commit.adds().stream(), commit.removes().stream()))
                    .mapToLong(run -> Layout.inlineBytes(run.ref()))
                    .sum());
        }
        return commits.removeFirst();
    }

    private void begin(CommitView commit) {
        if (columns == null || !columns.definition.equals(commit.definition())) {
            prepare(commit.definition());
        }
        commit.adds().forEach(run -> runs.add(new Unsent(run.through(staging), true)));
        commit.removes().forEach(run -> runs.add(new Unsent(run, false)));
    }

    /** Waits for the memory of one row, holding none. */
    private void prepare(TableDefinition definition) {
        release();
        RowSizes sizes = RowSizes.of(definition, true);
        long bytes = Math.min(Columns.bytesFor(sizes, 1), budget.limitBytes(Use.PLAN));
        ActionWriter writer = new ActionWriter(
                definition,
                StatsColumns.ALL,
                ImportedFiles.of(
                        definition, table.folder().location(), definition.root() != null && table.keepsSpares()));
        columns = new Columns(definition, sizes, writer, budget.reserve(Use.PLAN, "reading a commit", bytes));
    }

    /** As many of {@code wanted} rows as there is memory for now, and at least one. */
    private int affordableRows(Columns current, int wanted) {
        long stepBytes = Math.min(MOST_STEP_BYTES, budget.shareBytes(Use.PLAN) / 16);
        int rows =
                (int) Math.min(Math.min(wanted, MOST_STEP_ROWS), stepBytes / (ENTRY_BYTES + current.sizes.mostBytes()));
        for (; rows > 1; rows /= 2) {
            long bytes = Columns.bytesFor(current.sizes, rows);
            if (bytes <= current.memory.bytes() || current.memory.tryResize(bytes)) {
                return rows;
            }
        }
        return 1;
    }

    private void writeRows(Unsent unsent) {
        Columns current = Objects.requireNonNull(columns);
        int skipped = (int) Math.min(rowsToSkip, unsent.run.rows() - nextRow);
        rowsToSkip -= skipped;
        nextRow += skipped;
        int wanted = (int) Math.min(rowsToSend, unsent.run.rows() - nextRow);
        if (wanted == 0) {
            runs.removeFirst();
            nextRow = 0;
            return;
        }
        if (!readerKnowsVectors
                && (unsent.adds ? StoredVectors.mayBeIn(unsent.run) : current.definition.writesDeletionVectors())) {
            throw DeletionVector.unknownToReader();
        }
        int count = vectors.rowsInStep(unsent.run, nextRow, affordableRows(current, wanted));
        RoaringBitmap rows = RoaringBitmap.bitmapOfRange(nextRow, (long) nextRow + count);
        if (unsent.adds) {
            current.writer.committedAdds(unsent.run, rows, out);
        } else {
            current.writer.removes(unsent.run, rows, out);
        }
        nextRow += count;
        rowsToSend -= count;
    }

    private void frame(String name, Object value) {
        if (framed) {
            out.raw(Json.toBytes(Map.of(name, value)));
            out.raw('\n');
        }
    }

    private void release() {
        if (columns != null) {
            columns.memory.close();
            columns = null;
        }
    }

    @Override
    public void close() {
        release();
        fetched.close();
        staging.close();
    }
}
