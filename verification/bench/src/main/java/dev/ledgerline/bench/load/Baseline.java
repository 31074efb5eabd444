package dev.ledgerline.bench.load;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.client.TableClient;

/** Every run starts from the files that {@code synth} left, since that is where the right answers start. */
public final class Baseline {
    /** Of a commit after which the table has those files. */
    public static final String AUTHOR = "bench reset";

    private static final int COMMITS_SEARCHED = 10;

    private Baseline() {}

    /** Undoes earlier runs, if there were any, with a restore. */
    public static void reset(TableClient table) {
        TableInfo info = table.describe();
        if (!holds(table, info)) {
            table.restore(lastSyntheticVersion(info), CommitOptions.NONE.withAuthor(AUTHOR));
        }
    }

    public static void require(TableClient table) {
        if (!holds(table, table.describe())) {
            throw LedgerlineException.badRequest(
                    "The table " + table.name()
                            + " has changed since `synth` wrote it. Give --after, or run `bench rewind` or `bench reset`; and start all shards before --start-at.");
        }
    }

    private static boolean holds(TableClient table, TableInfo info) {
        if (info.version() < lastSyntheticVersion(info)) {
            throw LedgerlineException.badRequest(
                    "`synth` did not finish the table " + table.name() + ". Drop it, and run `synth` again.");
        }
        for (CommitInfo commit : table.history(null, COMMITS_SEARCHED)) {
            if (commit.version() == lastSyntheticVersion(info) || AUTHOR.equals(commit.author())) {
                return true;
            }
            if (commit.added() + commit.removed() > 0) {
                return false;
            }
        }
        return false;
    }

    private static long lastSyntheticVersion(TableInfo info) {
        return new Windows(TableSpec.of(info.definition())).lastVersion();
    }
}
