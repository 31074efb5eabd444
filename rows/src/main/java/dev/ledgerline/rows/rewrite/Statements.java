package dev.ledgerline.rows.rewrite;

import static dev.ledgerline.rows.rewrite.RowChange.required;
import static java.util.function.Function.identity;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Statement;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.StatementHandler;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Scratch;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Lets a worker take a writer's statement as far as the command of that name would, short of the commit. */
public final class Statements implements StatementHandler {
    /** Twice as long as clients repeat a request. A writer that comes later finds no merge, and starts again. */
    private static final Duration TIME_TO_COMMIT = Duration.ofMinutes(2);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(25);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final TextOptions AS_STAGED = TextOptions.DEFAULTS.withFolderColumns(List.of());

    record Outcome(String merge, long readVersion, boolean byRow, long inserted, long updated, long deleted) {}

    @Override
    public Prepared prepare(Statement statement, LedgerlineClient client) {
        RowChange change = RowChange.parse(statement.change());
        TableClient table = client.table(statement.table()).withId(statement.tableId());
        TableInfo info = table.describe();
        Rewrites rewrites =
                new Rewrites(client, statement.table(), info, new RewriteOptions(false, 0, false, change.author()));
        PreparedMerge merge =
                switch (required(change.operation(), "operation")) {
                    case Work.DELETE -> rewrites.delete(required(change.where(), "where"), identity());
                    case Work.UPDATE ->
                        rewrites.update(required(change.set(), "set"), required(change.where(), "where"), identity());
                    case Work.OVERWRITE ->
                        withSource(
                                info,
                                change,
                                rows -> rewrites.overwrite(
                                        rows, required(change.where(), "where"), AS_STAGED, identity()));
                    default ->
                        withSource(
                                info,
                                change,
                                rows -> rewrites.merge(
                                        rows, required(change.on(), "on"), change.clauses(), AS_STAGED, identity()));
                };
        return new Awaited(table, merge);
    }

    /** Works on a copy, which a store makes without following a link. */
    private static PreparedMerge withSource(TableInfo table, RowChange change, Function<Path, PreparedMerge> prepare) {
        String source = MergeNotes.requireSourceName(required(change.source(), "source"));
        try (Scratch scratch = new Scratch()) {
            Path copy = scratch.newPath();
            try {
                new TableFolder(table.location()).store().getFile(source, 0, copy);
                return prepare.apply(copy);
            } catch (LedgerlineException e) {
                if (e.code() == ErrorCode.CORRUPT && e.detail().contains(source)) {
                    throw LedgerlineException.badRequest("The table's folder lacks the staged rows, " + source + ".");
                }
                throw new LedgerlineException(e.code(), e.detail().replace(copy.toString(), "The source"), e);
            }
        }
    }

    private record Awaited(TableClient table, PreparedMerge prepared) implements Prepared {
        @Override
        public Outcome outcome() {
            RewriteReport report = prepared.report();
            return new Outcome(
                    prepared.merge().id(),
                    report.version(),
                    prepared.byRow(),
                    report.insertedRows(),
                    report.matchedRows() - report.deletedRows(),
                    report.deletedRows());
        }

        @Override
        public void awaitEnd() {
            long endNanos = System.nanoTime() + TIME_TO_COMMIT.toNanos();
            Duration pause = FIRST_PAUSE;
            do {
                Platform.system().sleep(pause);
                pause = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
            } while (mayBeOpen() && System.nanoTime() - endNanos < 0);
        }

        private boolean mayBeOpen() {
            try {
                return MergeLeftovers.isOpen(table, prepared.merge().id());
            } catch (LedgerlineException unanswered) {
                return true;
            }
        }

        @Override
        public void close() {
            prepared.close();
        }
    }
}
