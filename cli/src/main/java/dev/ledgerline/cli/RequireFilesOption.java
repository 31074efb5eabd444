package dev.ledgerline.cli;

import dev.ledgerline.api.schema.TableProperties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The default of {@link TableProperties#REQUIRE_FILES} in the tables that a process creates. */
final class RequireFilesOption {
    @Option(
            names = "--require-files",
            paramLabel = "true|false",
            arity = "1",
            description = "With false, new tables take entries that have no files (LEDGERLINE_REQUIRE_FILES; true).")
    private @Nullable Boolean stated;

    boolean value() {
        return stated != null ? stated : TableProperties.requireFilesByDefault();
    }

    /** Whether the option was given, or the variable has changed the default. */
    boolean isChosen() {
        return stated != null || !value();
    }
}
