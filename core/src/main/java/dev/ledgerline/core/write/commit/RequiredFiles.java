package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.FilesFound;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.StoreException;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit from adding a file that the table's folder lacks, unless the table has {@link
 * TableProperties#REQUIRE_FILES} set to {@code false}. Thread-safe.
 */
public final class RequiredFiles {
    /** Of the files in a bucket that were found as a merge's results arrived, so many get a request each at its commit. */
    private static final int FILES_ASKED_FOR_AGAIN = 10_000;

    private final TableLog table;
    private final Storage storage;
    private final FileSearch search;
    private final EarlierTable earlier;

    public RequiredFiles(TableLog table) {
        this.table = table;
        this.storage = table.storage();
        this.search = new FileSearch(storage, table.dataFiles());
        this.earlier = new EarlierTable(table);
    }

    /** A look that has begun. */
    interface Look {
        /** For a write that adds no file. It settles nothing. */
        Look NONE = () -> new Result(null, null, null);

        Result await();
    }

    /**
     * @param isRequired whether the table needs files, if the look has shown that
     * @param objection why the change cannot be committed, if it cannot
     * @param found otherwise, which files it is known to have
     */
    record Result(
            @Nullable Boolean isRequired,
            @Nullable String objection,
            @Nullable FilesFound found) {

        /** The definition that the commit must log, given the one that it {@code brings}. That settles an earlier release's table. */
        @Nullable
        TableDefinition settling(@Nullable TableDefinition brings, TableState draft) {
            TableDefinition next = brings == null ? draft.definition() : brings;
            return isRequired != null && TableProperties.canSettleFiles(next.properties())
                    ? next.requiringFiles(isRequired)
                    : brings;
        }
    }

    /** May ask the store, for a table of an earlier release that does not say. */
    boolean areRequiredIn(TableState state) {
        Boolean stated = statedIn(state);
        return stated != null ? stated : earlier.hasFiles(state);
    }

    Look begin(CommitRequest request, TableState state) {
        if (request.change().addCount() == 0 || !mayBeRequiredIn(state)) {
            return Look.NONE;
        } else if (wereSeen(request) && request.write().merge() == null) {
            // A receiver of release 0.5.0 may have passed over entries that are too small to have rows.
            return () -> new Result(true, null, FilesFound.REAL);
        }
        Cores cores = request.change().addCount() <= FileSearch.FEW_PATHS
                        && !table.dataFiles().isRemote()
                ? Cores.inline()
                : storage.resources().cores();
        Future<Result> look = cores.submitBlocking(() -> lookFor(request, state));
        return () -> {
            if (!look.isDone()) {
                StoreWaits.announce();
            }
            return Cores.await(look);
        };
    }

    private Result lookFor(CommitRequest request, TableState state) {
        Change change = request.change();
        List<MaskedRun> adds = storage.openWhole(change.adds());
        String absent;
        try {
            // A result may be an hour old.
            absent = wereSeen(request)
                    ? search.askingForOneIn((change.addCount() - 1) / FILES_ASKED_FOR_AGAIN + 1)
                            .anyAbsent(adds)
                    : search.anyAbsent(adds);
        } catch (StoreException failure) {
            if (!failure.isDenied()) {
                throw failure;
            }
            throw new StoreException(
                    failure.detail() + " If coordinators are not to see data files, " + remedy(), failure);
        }
        if (absent == null) {
            return new Result(true, null, FilesFound.ALL);
        }
        return areRequiredIn(state) ? new Result(true, objectionTo(absent), null) : new Result(false, null, null);
    }

    /** A coordinator has just opened the files of a stock writer. */
    private static boolean wereSeen(CommitRequest request) {
        return request.write() instanceof Write.Stock
                || request.options().sender().sawFiles();
    }

    static boolean mayNeedLook(CommitRequest request, TableState state) {
        return request.change().addCount() > 0 && !wereSeen(request) && mayBeRequiredIn(state);
    }

    public static boolean mayBeRequiredIn(TableState state) {
        return !Boolean.FALSE.equals(statedIn(state));
    }

    private static @Nullable Boolean statedIn(TableState state) {
        return TableProperties.requiresFiles(state.definition().properties());
    }

    /** Whether the folder has the file of each add. Dozens of results may ask at once. */
    public boolean hasAll(Change change) {
        return search.anyAbsent(storage.openWhole(change.adds()), FileSearch.SMALL_ROUND_BYTES) == null;
    }

    private String objectionTo(String absent) {
        return "The commit adds '%s', which has no file in %s. Store each file before its commit. If this table's files come later, or lie elsewhere, %s"
                .formatted(absent, table.dataFiles().location(), remedy());
    }

    private String remedy() {
        return "run 'ledgerline alter %s --property %s=false'.".formatted(table.name(), TableProperties.REQUIRE_FILES);
    }
}
