package dev.ledgerline.command;

import dev.ledgerline.client.TableClient;
import java.io.Writer;
import org.jspecify.annotations.Nullable;

/** Prints a table's changed rows. The module that reads rows provides it, through {@link java.util.ServiceLoader}. */
public interface RowFeed {
    enum Format {
        JSON,
        CSV
    }

    /** Prints those of the versions after {@code from}, up to {@code to}, or for ever if that is null. */
    void print(TableClient table, long from, @Nullable Long to, Format format, Writer out);
}
