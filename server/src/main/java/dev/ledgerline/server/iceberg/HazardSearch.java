package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.Pages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** Opens planned files, even those that conform, for what harms only some scans. It remembers those that passed. */
record HazardSearch(
        Resources resources, WaitingThreads readers, TableInfo table, Function<EntryCursor, Store> folders) {
    private static final int FILES_AT_ONCE = 256;
    private static final int KEY_BYTES = 256;

    interface Test {
        /** Empty if the file is absent or no Parquet, which a client finds out for itself. */
        Optional<Boolean> finds(Pages file, long size);
    }

    /** Names the rows of a run whose files have passed. */
    private record Passed(String location, String tableId, RunId run, List<?> sought) {}

    private record Unread(Pages pages, long size, int row) {}

    /**
     * @param sought is equal only for tests that find the same
     * @param problem the rest of a refusal that starts with the file's name
     */
    void requireNone(Collection<Selection> files, List<?> sought, Test test, String problem) {
        for (Selection some : files) {
            search(some, sought, test, file -> {
                throw LedgerlineException.badRequest(
                        file.pages.store().location() + "/" + file.pages.name() + " " + problem);
            });
        }
    }

    /** The rows of the files in which the test finds something. */
    RoaringBitmap find(Selection files, List<?> sought, Test test) {
        RoaringBitmap found = new RoaringBitmap();
        search(files, sought, test, file -> {
            synchronized (found) {
                found.add(file.row);
            }
        });
        return found;
    }

    private void search(Selection files, List<?> sought, Test test, Consumer<Unread> onFound) {
        Passed key = new Passed(table.location(), table.id(), files.run().ref().id(), sought);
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
                drain(batch, test, onFound, passed);
            }
        }
        drain(batch, test, onFound, passed);
        resources.cache().put(key, passed, KEY_BYTES + passed.getLongSizeInBytes());
    }

    private void drain(List<Unread> batch, Test test, Consumer<Unread> onFound, RoaringBitmap passed) {
        readers.forEach(batch.size(), i -> {
            Unread file = batch.get(i);
            test.finds(file.pages, file.size).ifPresent(found -> {
                if (found) {
                    onFound.accept(file);
                    return;
                }
                synchronized (passed) {
                    passed.add(file.row);
                }
            });
        });
        batch.clear();
    }
}
