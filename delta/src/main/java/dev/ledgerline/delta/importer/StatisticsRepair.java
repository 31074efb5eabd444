package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.ActionSchema;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.delta.log.LiveFiles;
import dev.ledgerline.delta.log.Workers;

/**
 * Commits a table's imported files again, with only those of their statistics that an import would keep now, and
 * that agree with each other. It does not need the Delta log, which may have moved on.
 */
public final class StatisticsRepair {
    private StatisticsRepair() {}

    /** The version that it made, and how many files that holds. */
    public record Result(long version, long files) {}

    public static Result run(String root, Store store, String name, Resources resources) {
        try (Ledger ledger = Ledger.embedded(store, resources)) {
            Table table = ledger.table(name);
            return table.reading(At.newest(), view -> {
                if (!root.equals(view.definition().root())) {
                    throw LedgerlineException.badRequest(
                            "The table '" + name + "' was not imported from " + root + ".");
                }
                Change change = importedFiles(table, view, new Workers(resources).bytesEach());
                // A table without commits of its own can still catch up afterwards.
                CommitInfo last = ImportedTable.lastCommit(table);
                boolean isFollowing = ImportedTable.isFollowing(table);
                CommitOptions options = CommitOptions.NONE
                        .withOperation(isFollowing ? ImportedTable.OPERATION : "mend statistics")
                        .withAuthor(isFollowing ? last.author() : null)
                        .withVersion(view.version() + 1)
                        .withSchemaVersion(view.version());
                return new Result(
                        isFollowing ? table.adopt(change, options) : table.commit(change, options), change.addCount());
            });
        }
    }

    private static Change importedFiles(Table table, View view, long batchBytes) {
        ActionWriter writer = new ActionWriter(view.definition());
        LiveFiles live = new LiveFiles(view.definition(), batchBytes);
        JsonBuffer line = new JsonBuffer(1 << 12);
        try (ChangeBuilder change = table.newChange(ActionSchema.ofImportedFiles(view.definition()))) {
            for (MaskedRun run : view.files()) {
                live.forEachBatch(run, 0, run.run().rows(), files -> {
                    Contradictions.removeFrom(files);
                    for (int row = 0; row < files.rows(); row++) {
                        long flags = files.flags().get(row);
                        if ((flags & RowBatch.EXTERNAL) != 0
                                || FileAction.isCopy(files.paths().text(row))) {
                            files.flags().set(row, flags & ~RowBatch.DATA_CHANGE);
                            line.clear();
                            writer.add(files, row, line);
                            change.feed(line.array(), 0, line.size());
                        }
                    }
                });
            }
            return change.finish();
        }
    }
}
