package dev.ledgerline.spark.stream;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.CommitReader;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.FileChanges;
import dev.ledgerline.client.TableClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Goes through the files that a table's commits have appended, in the order of the log. Not thread-safe. */
final class AppendedFiles {
    private final TableClient table;
    private final StreamBatch batch;
    private final Predicate<CommitInfo> skips;
    private final StreamPosition stop;
    private final CommitReader commits;

    /** @param skips whether to pass over a commit that changed rows */
    AppendedFiles(TableClient table, StreamBatch batch, Predicate<CommitInfo> skips, StreamPosition stop) {
        this.table = table;
        this.batch = batch;
        this.skips = skips;
        this.stop = stop;
        this.commits = new CommitReader(table, stop.version());
    }

    /** Fills the batch until it is full or has come to the stop. It ends before a change, and fails if it begins with one. */
    void fill() {
        while (batch.room() > 0 && !batch.end().place().equals(stop.place())) {
            long next = batch.end().version() + (batch.end().adds() > 0 ? 0 : 1);
            if (next > stop.version() || !take(commits.commit(next))) {
                return;
            }
        }
    }

    /** Returns false if the batch must end before this commit. */
    private boolean take(CommitInfo commit) {
        long adds = commit.version() == stop.version() && stop.adds() > 0 ? stop.adds() : commit.added();
        long taken = batch.end().adds();
        Map<String, DataFile> replaced = onlyAdds(commit) ? replacedBy(commit) : Map.of();
        if (onlyAdds(commit) && (taken > 0 || keepsRows(commit, replaced))) {
            while (taken < adds && batch.room() > 0) {
                List<DataFile> page = commits.adds(commit, taken, Math.min(adds - taken, batch.room()));
                for (int i = 0; i < page.size() && batch.room() > 0; i++, taken++) {
                    if (page.get(i).dataChange()
                            && !replaced.containsKey(page.get(i).path())) {
                        batch.add(page.get(i));
                    }
                }
            }
            batch.reach(StreamPosition.after(commit, taken));
        } else if (!commit.dataChange() || commit.added() + commit.removed() == 0 || skips.test(commit)) {
            batch.reach(StreamPosition.after(commit, commit.added()));
        } else if (batch.end().equals(batch.start())) {
            throw new LedgerlineException(
                    ErrorCode.CONFLICT,
                    ("Version %s of '%s' (%s) is not an append: it changed, deleted or brought back rows, which a stream cannot show."
                                    + " To pass over such versions, with any rows that they inserted, restart with the option skipChangeCommits set to true."
                                    + " To read the whole table anew, use a new checkpointLocation.")
                            .formatted(commit.version(), table.name(), commit.operation()));
        } else {
            return false;
        }
        return true;
    }

    private static boolean onlyAdds(CommitInfo commit) {
        return commit.dataChange() && commit.onlyAppends();
    }

    /** An add of a live path replaces its entry, as to renew its statistics, and appends nothing. */
    private Map<String, DataFile> replacedBy(CommitInfo commit) {
        Map<String, DataFile> replaced = new HashMap<>();
        if (commit.replaced() > 0) {
            table.ended(commit.version()).toList().forEach(file -> replaced.put(file.path(), file));
        }
        return replaced;
    }

    /** The log tells that itself, but for the commits of earlier releases. */
    private boolean keepsRows(CommitInfo commit, Map<String, DataFile> replaced) {
        for (long seen = 0; commit.effect() == null && !replaced.isEmpty() && seen < commit.added(); ) {
            for (DataFile add : commits.adds(commit, seen, commit.added() - seen)) {
                seen++;
                DataFile old = replaced.getOrDefault(add.path(), add);
                if (!FileChanges.isSameFile(old, add) || !Objects.equals(old.deletionVector(), add.deletionVector())) {
                    return false;
                }
            }
        }
        return true;
    }
}
