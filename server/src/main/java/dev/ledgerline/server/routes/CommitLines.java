package dev.ledgerline.server.routes;

import dev.ledgerline.api.Json;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.table.CommitView;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Listing;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The actions of consecutive versions as JSON Lines, in the order in which they are stored. */
final class CommitLines implements Listing.Source {
    private static final int PIECE_BYTES = 128 << 10;

    /** Rows are decoded with all their statistics, so fewer go in a step when there are more columns. */
    private static final int CELLS_PER_STEP = 16_384;

    private final Table table;

    private final long lastVersion;
    private final boolean framed;
    private final JsonBuffer out = new JsonBuffer(4 << 10);
    private final Deque<CommitView> commits = new ArrayDeque<>();
    private final Deque<Unsent> runs = new ArrayDeque<>();

    private long version;
    private int nextRow;
    private boolean ended;

    private record Unsent(Run run, boolean adds, ActionWriter writer, int rowsPerStep) {}

    private CommitLines(Table table, long afterVersion, long lastVersion, boolean framed) {
        this.table = table;

        this.version = afterVersion;
        this.lastVersion = lastVersion;
        this.framed = framed;
    }

    static CommitLines actionsOf(Table table, long version) {
        CommitView commit = table.commitAt(version);
        CommitLines lines = new CommitLines(table, version, version, false);
        lines.begin(commit);
        return lines;
    }

    /** Puts a commit line before each version's actions, and an end line after the last. */
    static CommitLines feed(Table table, long afterVersion, long lastVersion) {
        return new CommitLines(table, afterVersion, lastVersion, true);
    }

    @Override
    public @Nullable ByteBuffer next() {
        out.clear();
        while (!ended && out.size() < PIECE_BYTES) {
            if (!runs.isEmpty()) {
                writeRows(runs.getFirst());
            } else if (version < lastVersion) {
                begin(nextCommit());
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
        }
        return commits.removeFirst();
    }

    private void begin(CommitView commit) {

        frame("commit", commit.info());
        ActionWriter writer = new ActionWriter(commit.definition());
        int rowsPerStep =
                Math.min(512, CELLS_PER_STEP / commit.definition().leaves().size());
        commit.adds().forEach(run -> runs.add(new Unsent(run, true, writer, rowsPerStep)));
        commit.removes().forEach(run -> runs.add(new Unsent(run, false, writer, rowsPerStep)));
    }

    private void writeRows(Unsent unsent) {
        int count = Math.min(unsent.rowsPerStep, unsent.run.rows() - nextRow);
        RoaringBitmap rows = RoaringBitmap.bitmapOfRange(nextRow, (long) nextRow + count);
        if (unsent.adds) {
            unsent.writer.committedAdds(unsent.run, rows, out);
        } else {
            unsent.writer.removes(unsent.run, rows, out);
        }
        nextRow += count;
        if (nextRow == unsent.run.rows()) {
            runs.removeFirst();
            nextRow = 0;
        }
    }

    private void frame(String name, Object value) {
        if (framed) {
            out.raw(Json.toBytes(Map.of(name, value)));
            out.raw('\n');
        }
    }

    @Override
    public void close() {}
}
