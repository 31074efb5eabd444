package dev.ledgerline.rows.append;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a repeat from another batch under an epoch that the table has passed. Where the log and the store no longer show
 * what that epoch brought, the batch counts as a repeat. Python's {@code _epochs.py} has the same rules.
 *
 * @param now the table at a version that has this epoch or a later one
 */
record UsedEpoch(TableClient table, TableInfo now, String app, long epoch) {
    private static final int HISTORY_PAGE = 1000;
    private static final Set<CommitKind> SET_EPOCHS =
            EnumSet.of(CommitKind.RESTORE, CommitKind.RECOVER, CommitKind.IMPORT);
    private static final Set<ErrorCode> CANNOT_TELL =
            EnumSet.of(ErrorCode.VERSION_EXPIRED, ErrorCode.FORBIDDEN, ErrorCode.CORRUPT);

    /** @param batch readable data files with the rows that the writer has now */
    void requireRepeat(Engine engine, Supplier<List<LocalFile>> batch) {
        TableInfo then = firstWithIt();
        if (then == null || then.version() == 0) {
            return;
        }
        String problem;
        if (lastIn(then) != epoch) {
            problem = "went past the epoch %d of %s without it, at version %d";
        } else if (then.definition().revision() != now.definition().revision()
                || !differs(engine, then.version(), batch)) {
            return;
        } else {
            problem = "got other rows under the epoch %d of %s, at version %d";
        }
        if (!wereEpochsSetSince(then.version())) {
            throw LedgerlineException.conflict(
                    "The table " + problem.formatted(epoch, app, then.version())
                            + ", so this batch is no repeat. Nothing was written. To add it, give it an epoch above "
                            + lastIn(now) + ".",
                    now.version());
        }
    }

    /** Steps back ever further, and then closes in. Null if the version before that one has expired. */
    private @Nullable TableInfo firstWithIt() {
        TableInfo with = now;
        long without = -1;
        boolean isSure = false;
        for (long step = 1; with.version() - without > 1; step *= 2) {
            long version = without < 0 ? Math.max(0, with.version() - step) : (without + with.version()) / 2;
            TableInfo found = unlessUnknown(() -> table.describe(At.version(version)));
            if (found != null && lastIn(found) >= epoch) {
                with = found;
            } else {
                without = version;
                isSure = found != null;
            }
        }
        return isSure ? with : null;
    }

    private long lastIn(TableInfo version) {
        return version.epochs().getOrDefault(app, -1L);
    }

    private boolean differs(Engine engine, long version, Supplier<List<LocalFile>> batch) {
        TableFolder folder = new TableFolder(now.location());
        List<LocalFile> committed = unlessUnknown(() -> folder.fetch(addedBy(version), engine.scratch()));
        if (committed == null) {
            return false;
        }
        String given = FileScan.of(engine, now.definition(), batch.get());
        String both = "((%1$s) EXCEPT ALL (%2$s)) UNION ALL ((%2$s) EXCEPT ALL (%1$s))";
        return Boolean.TRUE.equals(unlessUnknown(() -> engine.number("SELECT count(*) FROM ("
                        + both.formatted(given, FileScan.of(engine, now.definition(), committed)) + ")")
                > 0));
    }

    private List<DataFile> addedBy(long version) {
        List<DataFile> added = new ArrayList<>();
        table.changes(version - 1, version, Duration.ZERO, new ChangeListener() {
            @Override
            public void commit(CommitInfo commit) {}

            @Override
            public void add(DataFile file) {
                added.add(file);
            }

            @Override
            public void remove(String path, boolean dataChange) {}
        });
        return added;
    }

    /** The version that was found may then not be the batch's own commit. */
    private boolean wereEpochsSetSince(long version) {
        for (long before = now.version() + 1; before > version; before -= HISTORY_PAGE) {
            if (table.history(before, (int) Math.min(HISTORY_PAGE, before - version)).stream()
                    .anyMatch(commit -> SET_EPOCHS.contains(commit.kind()))) {
                return true;
            }
        }
        return false;
    }

    private static <T> @Nullable T unlessUnknown(Supplier<T> look) {
        try {
            return look.get();
        } catch (LedgerlineException e) {
            if (!CANNOT_TELL.contains(e.code())) {
                throw e;
            }
            return null;
        }
    }
}
