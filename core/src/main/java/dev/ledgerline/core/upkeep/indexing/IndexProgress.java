package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.api.IndexReport;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reports on a table's indexes. */
public final class IndexProgress {
    private IndexProgress() {}

    /** Asks the store about those that are not open. Small runs count as done, since they need no stored index. */
    public static IndexReport of(TableState state, Storage storage, Indexes indexes) {
        List<LiveRun> runs = state.files().runs().stream()
                .filter(run -> Indexes.areStored(run.ref()))
                .toList();
        List<IndexedColumn> declared = IndexedColumn.declaredIn(state.definition());
        List<IndexReport.Column> columns = new ArrayList<>();
        for (IndexedColumn column : IndexedColumn.of(state)) {
            AtomicLong pendingFiles = new AtomicLong();
            AtomicLong bytes = new AtomicLong();
            storage.fetchSideBySide(runs.size(), i -> {
                ColumnIndex index = indexes.open(storage.runs().open(runs.get(i).ref()), column.streams());
                pendingFiles.addAndGet(index == null ? runs.get(i).liveRows() : 0);
                bytes.addAndGet(index == null ? 0 : index.storedBytes());
            });
            columns.add(new IndexReport.Column(
                    column.name(), declared.contains(column), lastUse(column, state), pendingFiles.get(), bytes.get()));
        }
        return new IndexReport(state.files().liveFiles(), columns);
    }

    private static @Nullable Instant lastUse(IndexedColumn column, TableState state) {
        return state.upkeep().adopted().stream()
                .filter(adopted -> adopted.id().equals(column.id()))
                .map(adopted -> Instant.ofEpochMilli(adopted.usedMillis()))
                .findAny()
                .orElse(null);
    }
}
