package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.api.KeyProgress;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds a table's live files that lack the keys of some key column. Thread-safe. */
public final class KeylessRows {
    private final Storage storage;
    private volatile Complete complete = new Complete(List.of(), Set.of());

    /** Runs that have no such file, and so never will. */
    private record Complete(List<String> columns, Set<RunId> runs) {}

    public KeylessRows(Storage storage) {
        this.storage = storage;
    }

    /** Oldest run first. The caller may change the bitmaps. */
    public List<Rows> in(TableState state) {
        if (!state.exists() || state.definition().keyColumns().isEmpty()) {
            return List.of();
        }
        TableDefinition definition = state.definition();
        Complete last = complete;
        Set<RunId> known = last.columns.equals(definition.keyColumns()) ? last.runs : Set.of();
        List<Leaf> columns = definition.keyLeaves();
        Set<RunId> whole = new HashSet<>();
        List<Rows> keyless = new ArrayList<>();
        for (LiveRun run : state.files().runs()) {
            RoaringBitmap rows = known.contains(run.id()) ? new RoaringBitmap() : in(run, columns);
            if (rows.isEmpty()) {
                whole.add(run.id());
            } else {
                keyless.add(new Rows(run.id(), rows));
            }
        }
        complete = new Complete(definition.keyColumns(), whole);
        return keyless;
    }

    /** Counts them, and adds what the sequencer has {@code told}, if anything. */
    public KeyProgress progress(TableState state, @Nullable KeyProgress told) {
        long files = Rows.count(in(state));
        boolean awaitsCommit = state.files().beforeFills() != null;
        return told == null
                ? new KeyProgress(files, 0, null, false, awaitsCommit)
                : new KeyProgress(
                        files,
                        Math.min(files, told.unreadableFiles()),
                        told.problem(),
                        told.hasWorkers(),
                        awaitsCommit);
    }

    private RoaringBitmap in(LiveRun live, List<Leaf> columns) {
        Run run = storage.runs().open(live.ref());
        RoaringBitmap rows = new RoaringBitmap();
        columns.forEach(column -> rows.or(run.keys(column.ordinal()).rowsWithoutKeys()));
        if (!rows.isEmpty()) {
            live.dead().mask(storage).removeFrom(rows);
        }
        return rows;
    }
}
