package dev.ledgerline.spark.write;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeKey;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.transport.Refusal;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.staging.WrittenFolder;
import dev.ledgerline.spark.Spellings;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.dml.MatchedColumns;
import dev.ledgerline.spark.scan.FileSelection;
import dev.ledgerline.spark.scan.PartitionFilter;
import dev.ledgerline.spark.scan.Slice;
import dev.ledgerline.spark.stream.MicroBatch;
import dev.ledgerline.spark.transaction.Holds;
import dev.ledgerline.spark.transaction.RunningStatement;
import dev.ledgerline.spark.transaction.provenance.Provenance;
import dev.ledgerline.spark.transaction.provenance.TableMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one version of the runs that executors wrote. Runs on the driver.
 *
 * @param folder the one in which the tasks began to write, or null if there were none
 * @param batch null unless a stream commits
 */
public record Commit(
        TableRef table,
        Effect effect,
        List<Handle> written,
        @Nullable WrittenFolder folder,
        @Nullable MicroBatch batch) {
    private static final Logger LOG = LoggerFactory.getLogger(Commit.class);

    /** Well within what a coordinator takes in one commit, and few enough for plans to stay quick until compaction. */
    private static final int MOST_RUNS = 256;

    private static final int FOLD_FAN_IN = 32;

    public Commit(TableRef table, Effect effect, List<Handle> written) {
        this(table, effect, written, null, null);
    }

    /** Returns false if there was nothing to commit. */
    public boolean apply(CommitOptions options) {
        try {
            return applyHeld(options);
        } finally {
            Holds.release(table);
        }
    }

    private boolean applyHeld(CommitOptions options) {
        Change change = folded(Stream.concat(written.stream().map(Handle::change), removals().stream())
                .toList());
        if (change.addCount() + change.removeCount() == 0) {
            return false;
        }
        String author = SparkSession.active().sparkContext().sparkUser();
        CommitResult result;
        try {
            result = send(
                    change,
                    options.withAuthor(author)
                            .withMergeKey(
                                    effect.operation().equals("update") ? MergeKey.OF_UPDATE : MatchedColumns.find()));
        } catch (Refusal refusal) {
            // After any other failure the commit may yet land, and would need its files.
            if (refusal.code() == ErrorCode.CONFLICT && !refusal.followsLostReply()) {
                new TableStore(table).discard(written);
                if (!effect.remedy().isEmpty()) {
                    throw LedgerlineException.conflict(
                            refusal.detail() + " " + effect.remedy(),
                            refusal.currentVersion().orElse(table.version()));
                }
            }
            throw refusal;
        }
        if (result.skipped()) {
            LOG.warn(
                    "Skipped batch {} of {}: at version {}, the table {} has that batch already.",
                    options.epoch(),
                    options.app(),
                    result.version(),
                    table.name());
            if (!result.followsLostReply()) {
                new TableStore(table).discard(written);
            }
        } else {
            if (folder != null) {
                folder.requireStillHolds(newFiles());
            }
            new TableStore(table).withdraw(Handle.notes(written));
            Spellings.renewCachesIfSeveral(table);
        }
        return true;
    }

    private CommitResult send(Change change, CommitOptions options) {
        Actions actions = Actions.handle(change.toBytes());
        TableMemory memory = Provenance.memory(table);
        boolean tookRowsFromProgram = options.app() == null
                && RunningStatement.find().isPresent()
                && !RunningStatement.untraced(table).isEmpty();
        Lock turn = memory.turnToCommit(effect.passesOwn());
        turn.lock();
        try {
            Actions checked = actions;
            if (folder != null) {
                WrittenFolder.Guard guard = folder.guard(newFiles());
                checked = actions.checkedBy(guard.beforeAttempt()).withFilesSeen(guard.seesAll());
            }
            CommitOptions stated = effect.after(memory, table).stateIn(options);
            CommitResult result = batch == null
                    ? table.client().commitForResult(checked, stated)
                    : batch.commit(checked, stated, written);
            // A stream runs beside the program, like another writer.
            if (options.app() == null) {
                memory.committed(
                        result.version(),
                        effect,
                        change.removeCount() > 0 || effect.marks() != Effect.Marks.NONE,
                        tookRowsFromProgram);
            }
            return result;
        } finally {
            turn.unlock();
        }
    }

    private WrittenFolder.Paths newFiles() {
        return new TableStore(table).addedBy(written);
    }

    /** Has executors fetch the replaced files once more, and write them down as runs of removes. */
    private List<Change> removals() {
        FileSelection replaced = effect.replaced();
        PartitionFilter partitions = effect.partitions();
        return replaced == null ? List.of() : onExecutors(replaced.slices(), slice -> remove(slice, partitions));
    }

    /** Has executors merge the runs of a job with many tasks into fewer. */
    private Change folded(List<Change> changes) {
        Change all = Change.concat(changes);
        if (all.adds().size() + all.removes().size() <= MOST_RUNS) {
            return all;
        }
        List<Handle> groups = new ArrayList<>();
        for (int from = 0; from < changes.size(); from += FOLD_FAN_IN) {
            groups.add(new Handle(Change.concat(changes.subList(from, Math.min(changes.size(), from + FOLD_FAN_IN)))));
        }
        TableRef target = table;
        return folded(onExecutors(groups, group -> new TableStore(target).fold(group.change())));
    }

    private static <T> List<Change> onExecutors(List<T> inputs, Function<T, Handle> task) {
        return Handle.fromExecutors(inputs, task).stream().map(Handle::change).toList();
    }

    private static Handle remove(Slice slice, PartitionFilter partitions) {
        List<DataFile> files =
                slice.fetch().stream().filter(partitions::holdsFor).toList();
        return new TableStore(slice.table()).record(change -> files.forEach(file -> change.remove(file.path())));
    }
}
