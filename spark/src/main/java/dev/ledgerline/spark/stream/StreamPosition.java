package dev.ledgerline.spark.stream;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.FileChanges;
import org.jspecify.annotations.Nullable;

/**
 * How far a stream has read: all of a version, unless one of the last two says otherwise.
 *
 * @param timeMillis when that version was committed, which tells it from another of its number in a copy of the table
 * @param adds if not 0, only so many of the files that the version added
 * @param nextPath if not null, only the version's live files below this path, as part of the first snapshot
 */
public record StreamPosition(
        long version, long timeMillis, long adds, @Nullable String nextPath) {
    static StreamPosition after(TableInfo table) {
        return new StreamPosition(table.version(), table.timeAsLogged().toEpochMilli(), 0, null);
    }

    static StreamPosition after(CommitInfo commit, long adds) {
        return new StreamPosition(
                commit.version(), commit.timeAsLogged().toEpochMilli(), adds == commit.added() ? 0 : adds, null);
    }

    FileChanges.Place place() {
        return new FileChanges.Place(version, adds);
    }

    StreamPosition withNextPath(@Nullable String path) {
        return new StreamPosition(version, timeMillis, 0, path);
    }
}
