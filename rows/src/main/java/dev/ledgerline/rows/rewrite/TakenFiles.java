package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Follows a table to know which files other writers have removed or replaced since a version. Like {@link PlannedFiles}
 * it keeps hashes, so it now and then takes another file for such a one, and never the reverse. A file whose deletion
 * vector has only grown is not taken.
 */
final class TakenFiles implements ChangeListener {
    private final TableClient table;
    private final RoaringBitmap hashes = new RoaringBitmap();
    private final Map<String, DataFile> marked = new HashMap<>();
    private final @Nullable BatchWatch watch;
    private boolean hasMissedChanges;
    private long version;
    private long ownVersion = -1;
    private boolean isOwnCommit;

    /** @param watch stands in for changes that have expired. Without one, those are a failure */
    TakenFiles(TableClient table, long version, @Nullable BatchWatch watch) {
        this.watch = watch;
        this.table = table;
        this.version = version;
    }

    void beginBatch() {
        if (watch != null) {
            watch.clear();
        }
    }

    /** The files that nobody else has touched, up to the newest version. */
    List<DataFile> without(List<DataFile> files) {
        catchUp(files);
        return files.stream()
                .filter(file -> !hashes.contains(file.path().hashCode()) && hasOnlyLostRows(file))
                .toList();
    }

    private void catchUp(List<DataFile> files) {
        if (watch != null && watch.include(files) && hasMissedChanges) {
            goOnFrom(watch.look());
            return;
        }
        try {
            version = table.changes(version, null, Duration.ZERO, this);
        } catch (LedgerlineException e) {
            if (watch == null || e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            hasMissedChanges = true;
            goOnFrom(watch.look());
        }
    }

    private void goOnFrom(BatchWatch.Look look) {
        version = look.version();
        marked.clear();
        marked.putAll(look.live());
        look.gone().forEach(path -> hashes.add(path.hashCode()));
    }

    private boolean hasOnlyLostRows(DataFile file) {
        DataFile now = marked.get(file.path());
        return now == null
                || (now.size() == file.size()
                        && now.partitionValues().equals(file.partitionValues())
                        && DeletedRows.of(now.deletionVector()).contains(DeletedRows.of(file.deletionVector())));
    }

    /** The rows that others have deleted from a file of the last answer. */
    RoaringBitmap deletedFrom(DataFile file) {
        return RoaringBitmap.andNot(
                DeletedRows.of(marked.getOrDefault(file.path(), file).deletionVector()),
                DeletedRows.of(file.deletionVector()));
    }

    /** As of which the last answer holds. */
    long version() {
        return version;
    }

    /** Names the one commit that the caller has made since the last answer. */
    void passOver(long ownVersion) {
        this.ownVersion = ownVersion;
        if (ownVersion == version + 1) {
            version = ownVersion;
        }
    }

    @Override
    public void commit(CommitInfo commit) {
        isOwnCommit = commit.version() == ownVersion;
    }

    @Override
    public void add(DataFile file) {
        if (file.deletionVector() == null) {
            take(file.path());
        } else {
            marked.put(file.path(), file.withStats(null));
        }
    }

    @Override
    public void remove(String path, boolean dataChange) {
        take(path);
    }

    private void take(String path) {
        if (!isOwnCommit) {
            hashes.add(path.hashCode());
        }
    }
}
