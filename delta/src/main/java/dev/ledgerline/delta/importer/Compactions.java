package dev.ledgerline.delta.importer;

import dev.ledgerline.delta.log.LogFile;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out whether some Delta commits only move rows between files, as {@code OPTIMIZE} does. A table can follow those
 * even after commits of its own, and must if it has no spares of the earlier files. Not thread-safe.
 */
final class Compactions {
    private final List<LogFile> moves = new ArrayList<>();
    private long gainedFiles;
    private boolean changesRows;
    private boolean changesMetadata;

    // Of the commit at hand.
    private long adds;
    private long removes;

    Compactions(List<LogFile> commits) {
        for (int i = 0; i < commits.size() && !changesRows; i++) {
            read(commits.get(i));
        }
    }

    boolean onlyMoveRows() {
        return !changesRows && !moves.isEmpty();
    }

    boolean changesMetadata() {
        return changesMetadata;
    }

    /** Without the commits that only describe files anew, which the table may have removed. */
    List<LogFile> moves() {
        return moves;
    }

    /** How many earlier files the moves replace, if they leave so many new ones. */
    long replacedBy(long newFiles) {
        return newFiles - gainedFiles;
    }

    private void read(LogFile commit) {
        adds = 0;
        removes = 0;
        commit.read(LogFile.Detail.HEADER, (kind, action) -> changesMetadata |= kind.equals("metaData"));
        commit.read(LogFile.Detail.FILES, (kind, action) -> {
            changesRows |= action.path("dataChange").asBoolean(true);
            if (kind.equals("add")) {
                adds++;
            } else {
                removes++;
            }
        });
        // A compacted log no longer tells what each of its commits did.
        changesRows |= (removes > 0 && adds == 0) || commit.isCompactedLog();
        if (removes > 0) {
            moves.add(commit);
            gainedFiles += adds - removes;
        }
    }
}
