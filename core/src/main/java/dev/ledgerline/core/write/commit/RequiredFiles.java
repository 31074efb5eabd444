package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit from adding a file that the table's folder lacks. The property {@link TableProperties#REQUIRE_FILES} says
 * whether that rule holds. Without it, it holds if most live entries have their files. Thread-safe.
 */
final class RequiredFiles {
    private static final int SAMPLED_FILES = 15;

    private final TableLog table;
    private final Storage storage;

    /** How many more paths may come or go before a table that was found to have entries alone is sampled again. */
    private final AtomicLong exemptPaths = new AtomicLong();

    RequiredFiles(TableLog table) {
        this.table = table;
        this.storage = table.storage();
    }

    /** A look that has begun. */
    interface Look {
        Look NONE = () -> null;

        /** Why the change cannot be committed, or null. */
        @Nullable
        String await();
    }

    Look begin(Change change, TableState state) {
        String stated = state.definition().properties().get(TableProperties.REQUIRE_FILES);
        boolean isStated = "true".equals(stated);
        boolean isExempt =
                exemptPaths.addAndGet(-pathsOf(change)) > 0 || state.files().liveFiles() == 0;
        if (change.addCount() == 0 || "false".equals(stated) || (isExempt && !isStated)) {
            return Look.NONE;
        }
        boolean areFew = change.addCount() <= FileSearch.FEW_PATHS;
        Cores cores = areFew && !table.dataFiles().isRemote()
                ? Cores.inline()
                : storage.resources().cores();
        Future<Optional<String>> look = cores.submitBlocking(() -> {
            if (isStated) {
                return Optional.ofNullable(anyAbsent(change));
            } else if (areFew) {
                return Optional.ofNullable(lookBeforeSampling(change, state));
            }
            return Optional.ofNullable(hasFiles(state, change) ? anyAbsent(change) : null);
        });
        return () -> Cores.await(look).map(this::objectionTo).orElse(null);
    }

    /** For a change whose paths are not known here, such as a restore. */
    void forgetSample() {
        exemptPaths.set(0);
    }

    private String objectionTo(String absent) {
        return ("The commit adds '%s', which has no file in %s. Store each file before its commit. A table whose files come"
                        + " later, or lie elsewhere, needs the property %s=false.")
                .formatted(absent, table.dataFiles().location(), TableProperties.REQUIRE_FILES);
    }

    /** So a commit that has its files pays for no sample. */
    private @Nullable String lookBeforeSampling(Change change, TableState state) {
        String absent;
        try {
            absent = anyAbsent(change);
        } catch (LedgerlineException e) {
            if (hasFiles(state, change)) {
                throw e;
            }
            return null;
        }
        return absent != null && hasFiles(state, change) ? absent : null;
    }

    private @Nullable String anyAbsent(Change change) {
        return new FileSearch(storage, table.dataFiles()).anyAbsent(storage.openWhole(change.adds()));
    }

    private boolean hasFiles(TableState state, Change next) {
        List<LiveSample.File> sample = LiveSample.of(storage, state.files(), SAMPLED_FILES);
        AtomicInteger stored = new AtomicInteger();
        storage.fetchSideBySide(sample.size(), i -> {
            if (isStored(sample.get(i), state.definition().root())) {
                stored.incrementAndGet();
            }
        });
        boolean hasFiles = 2 * stored.get() > sample.size();
        exemptPaths.set(stored.get() == 0 ? state.files().liveFiles() / 2 - pathsOf(next) : 0);
        return hasFiles;
    }

    private static long pathsOf(Change change) {
        return change.addCount() + change.removeCount();
    }

    private boolean isStored(LiveSample.File file, @Nullable String root) {
        if (!file.isImported() || root == null) {
            return isIn(table::dataFiles, file.path());
        }
        return isIn(() -> table.dataFiles().under(SpareRoot.folderFor(root)), file.path())
                || isIn(() -> Stores.open(root), file.path());
    }

    /** False too if the store takes no such name, or does not let coordinators see data files. */
    private static boolean isIn(Supplier<Store> folder, String path) {
        try {
            return folder.get().size(path) >= 0;
        } catch (LedgerlineException e) {
            if (e.code().status() < 500 || (e instanceof StoreException failure && failure.isDenied())) {
                return false;
            }
            throw e;
        }
    }
}
