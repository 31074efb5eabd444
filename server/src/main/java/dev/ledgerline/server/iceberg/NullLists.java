package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.vacuum.StockFolders;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StructLists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** PyIceberg turns a null list or map of structs into an empty one, when it reads and when it writes. This refuses both. */
record NullLists(Resources resources, WaitingThreads readers, TableInfo table) {
    /** The property of a snapshot by which its writer states that it had none. */
    static final String NONE = "ledgerline.no-null-lists";

    private static final int FILES_AT_ONCE = 256;
    private static final int KEY_BYTES = 256;

    /** Names the rows of a run whose files have none in a column. */
    private record Passed(String location, String tableId, RunId run, String column) {}

    private record Unread(Pages pages, long size, int row) {}

    /** Files outside its folder come from {@code add_files}, and were written by something else. */
    void requireNoneLost(Pages file, long size) {
        for (Field column : table.schema()) {
            if (StructLists.areIn(column.type())
                    && file.name().startsWith(StockFolders.of(table.id()).data() + "/")
                    && StructLists.EMPTY
                            .mayBeIn(file, size, column.physicalName())
                            .orElse(true)) {
                throw LedgerlineException.badRequest(
                        ("The column '%s' has an empty list or map of structs, which may have been null before PyIceberg stored it."
                                        + " Nothing was written. Append with Ledgerline's Python package, or if none was null, set the snapshot property %s=true.")
                                .formatted(column.name(), NONE));
            }
        }
    }

    void requireNoneRead(Collection<Selection> files, BitSet selected, Function<EntryCursor, Store> folders) {
        selected.stream()
                .filter(position -> position < table.schema().size())
                .mapToObj(table.schema()::get)
                .filter(column -> StructLists.areIn(column.type()))
                .forEach(column -> files.forEach(some -> requireNone(some, column, folders)));
    }

    private void requireNone(Selection files, Field column, Function<EntryCursor, Store> folders) {
        Passed key = new Passed(table.location(), table.id(), files.run().ref().id(), column.physicalName());
        RoaringBitmap known = resources.cache().peek(key);
        if (known != null && known.contains(files.rows())) {
            return;
        }
        RoaringBitmap passed = known == null ? new RoaringBitmap() : known.clone();
        Semaphore share = Pages.newShare(resources.memory(), Use.PLAN);
        List<Unread> batch = new ArrayList<>();
        for (EntryCursor entry = files.run().entries(RoaringBitmap.andNot(files.rows(), passed)); entry.advance(); ) {
            Pages pages = new Pages(resources.memory(), Use.PLAN, folders.apply(entry), entry.path(), share);
            batch.add(new Unread(pages, entry.size(), entry.row()));
            if (batch.size() == FILES_AT_ONCE) {
                drain(batch, column, passed);
            }
        }
        drain(batch, column, passed);
        resources.cache().put(key, passed, KEY_BYTES + passed.getLongSizeInBytes());
    }

    private void drain(List<Unread> batch, Field column, RoaringBitmap passed) {
        readers.forEach(batch.size(), i -> {
            Unread file = batch.get(i);
            // A client finds out for itself that a file is absent.
            StructLists.NULL
                    .mayBeIn(file.pages, file.size, column.physicalName())
                    .ifPresent(found -> {
                        if (found) {
                            throw LedgerlineException.badRequest(
                                    ("%s/%s may have a null list or map of structs in the column '%s', which PyIceberg would give as an empty one."
                                                    + " Select other columns, or read the table with Ledgerline's Python package.")
                                            .formatted(
                                                    file.pages.store().location(), file.pages.name(), column.name()));
                        }
                        synchronized (passed) {
                            passed.add(file.row);
                        }
                    });
        });
        batch.clear();
    }
}
