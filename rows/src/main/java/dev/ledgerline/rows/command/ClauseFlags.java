package dev.ledgerline.rows.command;

import static dev.ledgerline.rows.rewrite.MergeClauses.ALWAYS;
import static dev.ledgerline.rows.rewrite.MergeClauses.NEVER;
import static java.util.Objects.requireNonNullElse;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.rows.rewrite.MergeClauses;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what {@code merge} does with each row. */
final class ClauseFlags {
    @Option(
            names = "--update-if",
            paramLabel = "SQL",
            description = "Update a match only if this holds of source.COLUMN and target.COLUMN.")
    private @Nullable String updateIf;

    @Option(names = "--delete-if", paramLabel = "SQL", description = "Delete a match instead if this holds.")
    private @Nullable String deleteIf;

    @Option(
            names = "--insert-if",
            paramLabel = "SQL",
            description = "Insert a row without a match only if this holds of source.COLUMN.")
    private @Nullable String insertIf;

    @Option(names = "--only-update", description = "Insert nothing.")
    private boolean onlyUpdate;

    @Option(names = "--only-insert", description = "Leave every match as it is.")
    private boolean onlyInsert;

    @Option(names = "--delete-matches", description = "Delete every match, and insert nothing.")
    private boolean deleteMatches;

    @Option(
            names = "--newest-by",
            paramLabel = "COLUMNS",
            description = "Apply source rows with one key in the order of these columns, the greatest last.")
    private List<String> newestBy = new ArrayList<>();

    MergeClauses clauses() {
        if (onlyInsert && (onlyUpdate || deleteMatches || updateIf != null || deleteIf != null)) {
            throw LedgerlineException.badRequest("--only-insert leaves matches alone, so no option may change them.");
        }
        if (deleteMatches && (onlyUpdate || updateIf != null || deleteIf != null || insertIf != null)) {
            throw LedgerlineException.badRequest(
                    "--delete-matches deletes every match and does nothing else. Use --delete-if to combine changes.");
        }
        if (onlyUpdate && insertIf != null) {
            throw LedgerlineException.badRequest("--only-update inserts nothing, so it contradicts --insert-if.");
        }
        return new MergeClauses(
                requireNonNullElse(deleteIf, deleteMatches ? ALWAYS : NEVER),
                requireNonNullElse(updateIf, onlyInsert ? NEVER : ALWAYS),
                requireNonNullElse(insertIf, onlyUpdate || deleteMatches ? NEVER : ALWAYS),
                ColumnNames.of(newestBy));
    }
}
