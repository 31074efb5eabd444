package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.ErasureReport;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.ErasureClient;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.StoredPartitions;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Deletes rows, and has the coordinators remove every copy of them. The condition stays with this command and its merges,
 * whose plans go with the earlier versions.
 */
public final class Erase {
    private static final int MOST_ROUNDS = 8;
    private static final int COMMITS_PER_PAGE = 1000;
    private static final Duration PURGES_APART = Duration.ofSeconds(1);

    private final TableClient table;
    private final TableInfo info;
    private final ErasureClient erasure;
    private final MergeDriver driver;
    private final @Nullable String author;
    private final Duration patience;

    private long deletedRows;
    private long rewrittenFiles;
    private long deletedFiles;

    /**
     * What an erasure did.
     *
     * @param deletedFiles those of earlier versions
     * @param discardedFiles those that held such rows, and that a writer had stored and not committed
     */
    public record Report(
            long deletedRows, long rewrittenFiles, long deletedFiles, long discardedFiles, ErasureReport store) {}

    /** It waits up to {@code patience} for others who hold an earlier version. */
    public Erase(LedgerlineClient client, String name, RewriteOptions options, Duration patience) {
        info = client.table(name).describe();
        table = client.table(name).withId(info.id()).withDeletionVectors();
        erasure = table.erasure(patience);
        driver = new MergeDriver(client, table, info, options);
        author = options.author();
        this.patience = patience;
        CharPadding.requireRemoved(info.definition());
    }

    public Report run(String where) {
        Work.Erase work = new Work.Erase(where, Rewrites.now());
        AtomicLong discarded = new AtomicLong();
        try (Engine engine = Engine.openSmall()) {
            Task.confine(engine, info);
            DeleteRule rule = DeleteRule.of(engine, table.name(), info.definition(), where, work.now());
            String condition = rule.selection().scanCondition();
            erasure.prepare();
            deleteUntilClean(new Task.Own(engine, info.definition(), null, rule), condition, work);
            dropHiddenRows();
            // Vacuum notes a file that was stored anew since its removal, and leaves it to the next step.
            deletedFiles = erasure.deleteFiles();
            erasure.siftUncommitted(paths -> {
                List<String> holders = paths.stream()
                        .filter(path -> mayHoldMatch(path, rule, engine))
                        .toList();
                discarded.addAndGet(holders.size());
                return holders;
            });
        }
        return new Report(deletedRows, rewrittenFiles, deletedFiles, discarded.get(), erasure.complete(author));
    }

    /**
     * Ends once the very version from which on the table is kept has been read, and has no such row. A restore or packing
     * may have brought one back before that, and cannot afterwards.
     */
    private void deleteUntilClean(Task.Own own, String condition, Work work) {
        Long kept = null;
        for (int round = 0; round < MOST_ROUNDS; round++) {
            try {
                RewriteReport pass = kept == null
                        ? driver.change(own, condition, work, PreparedMerge::commit)
                        : driver.changeAt(kept, own, condition, work).commit();
                deletedRows += pass.deletedRows();
                rewrittenFiles += pass.rewrittenFiles();
                if (kept == null || !pass.changesNothing()) {
                    kept = erasure.giveUpEarlier();
                }
                if (pass.changesNothing() && pass.version() == kept) {
                    return;
                }
            } catch (LedgerlineException e) {
                // Another erasure abandons this one's merge as it begins, and ends its version.
                boolean isOvertaken = e.code() == ErrorCode.NOT_FOUND
                        || e.code() == ErrorCode.VERSION_EXPIRED
                        || (e.code() == ErrorCode.CONFLICT && kept != null);
                if (!isOvertaken || round == MOST_ROUNDS - 1) {
                    throw e;
                }
                kept = null;
            }
        }
        throw LedgerlineException.conflict(
                "Other writers keep adding rows that meet the condition, so copies of them are left. Stop those, and erase again.",
                table.describe().version());
    }

    /**
     * A vector may hide a row as it was before an update, which the condition need not meet. So every vector that is there
     * now must go. Packing can no longer copy those rows, but a restore can bring their file back.
     */
    private void dropHiddenRows() {
        for (int round = 0; round < MOST_ROUNDS; round++) {
            TableInfo before = table.describe();
            if (!before.definition().mayHaveDeletionVectors()) {
                return;
            }
            purge();
            if (!mayHaveRestore(before.version(), erasure.giveUpEarlier())) {
                return;
            }
        }
        throw unfinished("Restores keep bringing back files that have deletion vectors. Stop those");
    }

    private void purge() {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Optimize.Purged pass = Optimize.purge(table, path -> true, author);
        rewrittenFiles += pass.files();
        for (int round = 1; !pass.contested().isEmpty(); round++) {
            if (round > 1 && System.nanoTime() - deadlineNanos > 0) {
                throw unfinished("Other work keeps using %s, which has a deletion vector. Let that end"
                        .formatted(pass.contested().iterator().next()));
            }
            Platform.system().sleep(PURGES_APART);
            pass = Optimize.purge(table, pass.contested()::contains, author);
            rewrittenFiles += pass.files();
        }
    }

    /** Among the versions above {@code after}, up to {@code last}. Another erasure may have ended some of them. */
    private boolean mayHaveRestore(long after, long last) {
        for (long next = last; next > after; ) {
            List<CommitInfo> page = table.history(next + 1, (int) Math.min(COMMITS_PER_PAGE, next - after));
            if (page.isEmpty() || page.stream().anyMatch(commit -> commit.kind() == CommitKind.RESTORE)) {
                return true;
            }
            next -= page.size();
        }
        return false;
    }

    private LedgerlineException unfinished(String cause) {
        return LedgerlineException.conflict(
                "The rows are deleted, but copies of them may be left. " + cause + ", and erase again.",
                table.describe().version());
    }

    /** Ledgerline's writers store the partition columns too. A file that cannot be read as rows of the table may hold anything. */
    private boolean mayHoldMatch(String path, DeleteRule rule, Engine engine) {
        TableFolder folder = new TableFolder(info.location());
        long size = folder.store().size(path);
        if (size < 0) {
            return false;
        }
        List<LocalFile> fetched = List.of();
        try {
            fetched = folder.fetchUnchecked(List.of(DataFile.of(path, size)), engine.scratch());
            LocalFile file = new LocalFile(
                    fetched.get(0).entry(),
                    engine.withinReach(fetched.get(0).path()),
                    fetched.get(0).location());
            ParquetGroup group = new FileScan(engine, info.definition(), List.of(file))
                    .groups()
                    .get(0);
            Map<String, @Nullable String> partition = StoredPartitions.read(
                            engine, info.definition().partitionColumns(), group)
                    .get(0);
            if (partition.size() < info.definition().partitionBy().size()
                    || info.definition().partitionColumns().stream()
                            .anyMatch(column ->
                                    group.schema().column(column.physicalName()).isEmpty())) {
                return true;
            }
            LocalFile placed = new LocalFile(file.entry().withPartitionValues(partition), file.path(), file.location());
            String matches = rule.matches(FileScan.withFileNumbers(engine, info.definition(), List.of(placed)));
            long rows = engine.number("SELECT count(*) FROM " + matches);
            engine.execute("DROP TABLE " + matches);
            return rows > 0;
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.BAD_REQUEST && e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return true;
        } finally {
            folder.release(fetched);
        }
    }
}
