package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.command.ByteSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a table's files are looked after. Each option stands for a property. */
final class PackingOptions {
    @Option(
            names = "--upkeep",
            paramLabel = "auto|manual",
            description = "Whether the table is packed and vacuumed without a command (manual).")
    private @Nullable String upkeep;

    @Option(
            names = "--cluster-by",
            paramLabel = "COLUMNS",
            description = "The columns by which packing sorts rows, or '' for none.")
    private @Nullable List<String> clusterBy;

    @Option(
            names = "--target-size",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "The size of packed files (128MiB).")
    private @Nullable Long targetBytes;

    @Option(
            names = "--deletion-vectors",
            negatable = true,
            description = "Whether changes mark rows as deleted instead of rewriting their files (no).")
    private @Nullable Boolean deletionVectors;

    /** The properties to set, and with a null value those to remove. */
    Map<String, @Nullable String> properties() {
        Map<String, @Nullable String> properties = new HashMap<>();
        if (upkeep != null) {
            properties.put(UpkeepSettings.UPKEEP, upkeep);
        }
        List<String> columns = IndexOptions.names(clusterBy);
        if (columns != null) {
            if (columns.stream().anyMatch(name -> name.contains(","))) {
                throw LedgerlineException.badRequest("--cluster-by cannot take a column with a comma in its name.");
            }
            properties.put(UpkeepSettings.CLUSTER_BY, columns.isEmpty() ? null : String.join(",", columns));
        }
        if (targetBytes != null) {
            properties.put(UpkeepSettings.TARGET_FILE_SIZE, targetBytes.toString());
        }
        if (deletionVectors != null) {
            properties.put(TableProperties.DELETION_VECTORS, deletionVectors ? "true" : null);
        }
        return properties;
    }
}
