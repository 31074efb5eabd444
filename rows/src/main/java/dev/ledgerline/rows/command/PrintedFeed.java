package dev.ledgerline.rows.command;

import dev.ledgerline.api.At;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.RowFeed;
import dev.ledgerline.rows.query.ChangedRows;
import dev.ledgerline.rows.query.OutputFormat;
import java.io.OutputStream;
import java.io.Writer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Does the work of {@code changes --rows}. */
public final class PrintedFeed implements RowFeed {
    private static final Duration WAIT = Duration.ofSeconds(30);

    @Override
    public void print(TableClient table, long from, @Nullable Long to, Format format, Writer out) {
        var first = table.describe(to == null ? At.newest() : At.version(to));
        ChangedRows rows = new ChangedRows(table, from, first, OutputFormat.valueOf(format.name()), out);
        long reached = first.version();
        rows.printUpTo(reached);
        while (to == null) {
            reached = table.withDeletionVectors().copyChanges(reached, null, WAIT, OutputStream.nullOutputStream());
            rows.printUpTo(reached);
        }
    }
}
