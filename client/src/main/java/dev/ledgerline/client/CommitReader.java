package dev.ledgerline.client;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads consecutive commits and their adds in bounded memory: many small ones at once, and a large one in pages. Not thread-safe. */
public final class CommitReader {
    private static final int HISTORY_PAGE = 1000;
    private static final int ADDS_PAGE = 5000;

    private final TableClient table;
    private final long lastVersion;
    private final Map<Long, List<DataFile>> fetched = new HashMap<>();
    private List<CommitInfo> known = List.of();

    public CommitReader(TableClient table, long lastVersion) {
        this.table = table;
        this.lastVersion = lastVersion;
    }

    public CommitInfo commit(long version) {
        return from(version).get(0);
    }

    /** At least one of a commit's adds after the first {@code skip}, and at most {@code limit}. It must have that many. */
    public List<DataFile> adds(CommitInfo commit, long skip, long limit) {
        if (commit.added() + commit.removed() > ADDS_PAGE || skip > 0) {
            return page(commit, skip, Math.min(limit, ADDS_PAGE));
        }
        if (!fetched.containsKey(commit.version())) {
            fetchFrom(commit.version());
        }
        return Objects.requireNonNull(fetched.get(commit.version())).subList(0, (int) limit);
    }

    private List<CommitInfo> from(long version) {
        long index = known.isEmpty() ? -1 : version - known.get(0).version();
        if (index < 0 || index >= known.size()) {
            int count = (int) Math.min(HISTORY_PAGE, lastVersion - version + 1);
            List<CommitInfo> commits = new ArrayList<>(table.history(version + count, count));
            if (commits.size() < count) {
                throw new LedgerlineException(ErrorCode.VERSION_EXPIRED, "Version " + version + " has expired.");
            }
            Collections.reverse(commits);
            known = commits;
            index = 0;
        }
        return known.subList((int) index, known.size());
    }

    private void fetchFrom(long first) {
        long last = first;
        long actions = 0;
        for (CommitInfo commit : from(first)) {
            actions += commit.added() + commit.removed();
            last = actions <= ADDS_PAGE ? commit.version() : last;
        }
        fetched.clear();
        table.changes(first - 1, last, Duration.ZERO, new Adds());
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

        /** Statistics are most of an add's bytes, and only a vector needs the count of rows in them. */
        @Override
        public void add(DataFile file) {
            files.add(file.deletionVector() == null ? file.withStats(null) : file);
        }

        @Override
        public void remove(String path, boolean dataChange) {}
    }
}
