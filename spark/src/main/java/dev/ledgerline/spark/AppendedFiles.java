package dev.ledgerline.spark;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Goes through the files that a table's commits have appended, in the order of the log. Not thread-safe. */
final class AppendedFiles {
    private static final int HISTORY_PAGE = 1000;
    private static final int ADDS_PAGE = 5000;

    private final TableClient table;
    private final StreamBatch batch;
    private final Predicate<CommitInfo> skips;
    /** The adds of small commits, by version. One request fetches many. */
    private final Map<Long, List<DataFile>> fetched = new HashMap<>();

    /** @param skips whether to pass over a commit that changed rows */
    AppendedFiles(TableClient table, StreamBatch batch, Predicate<CommitInfo> skips) {
        this.table = table;
        this.batch = batch;
        this.skips = skips;
    }

    /** Fills the batch until it is full or has come to {@code stop}. It ends before a change, and fails if it begins with one. */
    void fill(StreamPosition stop) {
        while (batch.room() > 0 && !batch.end().equals(stop)) {
            List<CommitInfo> commits = nextCommits(stop.version());
            if (commits.isEmpty()) {
                return;
            }
            Set<Long> readding = ReaddedFiles.versionsAmong(commits, table);
            for (int i = 0; i < commits.size() && batch.room() > 0; i++) {
                CommitInfo commit = commits.get(i);
                long adds = commit.version() == stop.version() && stop.adds() > 0 ? stop.adds() : commit.added();
                if (!take(commits.subList(i, commits.size()), adds, readding.contains(commit.version()))) {
                    return;
                }
            }
        }
    }

    /** Takes the first of {@code commits}, up to that many of its adds. Returns false if the batch must end before it. */
    private boolean take(List<CommitInfo> commits, long adds, boolean readds) {
        CommitInfo commit = commits.get(0);
        long taken = batch.end().adds();
        if (onlyAdds(commit) && !(readds && taken == 0 && replacesRows(commit))) {
            while (taken < adds && batch.room() > 0) {
                List<DataFile> page = adds(commits, taken, Math.min(adds - taken, batch.room()));
                Set<String> known =
                        readds ? ReaddedFiles.liveBefore(commit, page, table).keySet() : Set.of();
                for (int i = 0; i < page.size() && batch.room() > 0; i++, taken++) {
                    if (page.get(i).dataChange() && !known.contains(page.get(i).path())) {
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

    /** The files that a restore adds were in the table before. */
    private static boolean onlyAdds(CommitInfo commit) {
        return commit.dataChange() && !commit.endsRows() && !commit.operation().equals("restore");
    }

    private boolean replacesRows(CommitInfo commit) {
        for (long skip = 0; skip < commit.added(); skip += ADDS_PAGE) {
            if (ReaddedFiles.anyDiffers(commit, page(commit, skip, ADDS_PAGE), table)) {
                return true;
            }
        }
        return false;
    }

    /** The next that the batch lacks, oldest first, and few more than it has room for. */
    private List<CommitInfo> nextCommits(long lastVersion) {
        long first = batch.end().version() + (batch.end().adds() > 0 ? 0 : 1);
        int count = (int) Math.min(HISTORY_PAGE, lastVersion - first + 1);
        List<CommitInfo> newestFirst = count < 1 ? List.of() : table.history(first + count, count);
        if (newestFirst.size() < count) {
            throw new LedgerlineException(ErrorCode.VERSION_EXPIRED, "Version " + first + " has expired.");
        }
        List<CommitInfo> commits = new ArrayList<>();
        long adds = -batch.end().adds();
        for (int i = count - 1; i >= 0 && adds < batch.room(); i--) {
            CommitInfo commit = newestFirst.get(i);
            commits.add(commit);
            adds += onlyAdds(commit) ? commit.added() : 0;
        }
        return commits;
    }

    /** At least one of the first commit's adds after {@code skip}. */
    private List<DataFile> adds(List<CommitInfo> commits, long skip, long limit) {
        CommitInfo commit = commits.get(0);
        if (commit.added() > ADDS_PAGE || skip > 0) {
            return page(commit, skip, Math.min(limit, ADDS_PAGE));
        }
        if (!fetched.containsKey(commit.version())) {
            fetchLeading(commits);
        }
        return Objects.requireNonNull(fetched.get(commit.version())).subList(0, (int) limit);
    }

    private void fetchLeading(List<CommitInfo> commits) {
        long last = commits.get(0).version();
        long actions = 0;
        for (CommitInfo commit : commits) {
            actions += commit.added() + commit.removed();
            last = actions <= ADDS_PAGE ? commit.version() : last;
        }
        fetched.clear();
        table.changes(commits.get(0).version() - 1, last, Duration.ZERO, new Adds());
    }

    private List<DataFile> page(CommitInfo commit, long skip, long limit) {
        Adds adds = new Adds();
        table.actions(commit.version(), skip, limit, adds);
        if (adds.files.isEmpty()) {
            throw new LedgerlineException(
                    ErrorCode.INTERNAL, "Version " + commit.version() + " lists fewer files than the history says.");
        }
        return adds.files;
    }

    private final class Adds implements ChangeListener {
        private List<DataFile> files = new ArrayList<>();

        @Override
        public void commit(CommitInfo commit) {
            files = new ArrayList<>();
            fetched.put(commit.version(), files);
        }

        @Override
        public void add(DataFile file) {
            files.add(file.withStats(null));
        }

        @Override
        public void remove(String path, boolean dataChange) {}
    }
}
