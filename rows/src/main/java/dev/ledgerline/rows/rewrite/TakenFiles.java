package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.time.Duration;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Follows a table to know which files other writers have removed or replaced since a version. Like {@link PlannedFiles}
 * it keeps hashes, so it now and then takes another file for such a one, and never the reverse.
 */
final class TakenFiles implements ChangeListener {
    private final TableClient table;
    private final RoaringBitmap hashes = new RoaringBitmap();
    private long version;
    private long ownVersion = -1;
    private boolean isOwnCommit;

    TakenFiles(TableClient table, long version) {
        this.table = table;
        this.version = version;
    }

    /** The files that nobody else has touched, up to the newest version. */
    List<DataFile> without(List<DataFile> files) {
        version = table.changes(version, null, Duration.ZERO, this);
        return files.stream()
                .filter(file -> !hashes.contains(file.path().hashCode()))
                .toList();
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
        take(file.path());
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
