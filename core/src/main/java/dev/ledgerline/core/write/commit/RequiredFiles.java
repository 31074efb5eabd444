package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.log.FilesFound;
import dev.ledgerline.core.log.snapshot.LiveSample;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit from adding a file that the table's folder lacks, unless the table has {@link
 * TableProperties#REQUIRE_FILES} set to {@code false}. Thread-safe.
 */
public final class RequiredFiles {
    /** So many of the files that were found as a merge's results arrived are looked for again at its commit. */
    private static final int FILES_SOUGHT_AGAIN = 1024;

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
        /** For a write that names no file. It settles nothing. */
        Look NONE = () -> new Result(null, null, null);

        Result await();
    }

    /**
     * @param isRequired whether the table needed files when the look began, if that was asked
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
        Boolean stated = statedIn(state);
        boolean isMerge = request.write().merge() != null;
        if (request.change().addCount() + request.change().removeCount() == 0) {
            return Look.NONE;
        } else if (stated != null && (!stated || (!isMerge && !mayNeedLook(request, state)))) {
            Result known = lookFor(request, stated);
            return () -> known;
        }
        Cores cores = request.change().addCount() <= FileSearch.FEW_PATHS
                        && !table.dataFiles().isRemote()
                ? Cores.inline()
                : storage.resources().cores();
        Future<Result> look = cores.submitBlocking(() -> lookFor(request, areRequiredIn(state)));
        return () -> {
            if (!look.isDone()) {
                StoreWaits.announce();
            }
            return Cores.await(look);
        };
    }

    private Result lookFor(CommitRequest request, boolean isRequired) {
        Change change = request.change();
        if (!isRequired || change.addCount() == 0) {
            return new Result(isRequired, null, null);
        } else if (!wereSeen(request)) {
            return resultOf(search.anyAbsent(storage.openWhole(change.adds())), FilesFound.ALL);
        } else if (request.write().merge() != null) {
            return resultOf(search.anyAbsent(someAddsOf(change)), FilesFound.ALL);
        }
        // A receiver of release 0.5.0 may have passed over entries that are too small to have rows.
        return resultOf(null, FilesFound.REAL);
    }

    /** A result may be an hour old. A folder that was replaced since lacks many of the files, so some tell. */
    private List<MaskedRun> someAddsOf(Change change) {
        return change.adds().stream()
                .map(run -> storage.openOnly(run, LiveSample.spread(run.rows(), shareOf(run, change))))
                .toList();
    }

    private static int shareOf(RunRef run, Change change) {
        return (int) Math.ceil((double) FILES_SOUGHT_AGAIN * run.rows() / Math.max(1, change.addCount()));
    }

    private Result resultOf(@Nullable String absent, FilesFound found) {
        return absent == null ? new Result(true, null, found) : new Result(true, objectionTo(absent), null);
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
        return ("The commit adds '%s', which has no file in %s. Store each file before its commit. If this table's files come"
                        + " later, or lie elsewhere, run 'ledgerline alter %s --property %s=false'.")
                .formatted(absent, table.dataFiles().location(), table.name(), TableProperties.REQUIRE_FILES);
    }
}
