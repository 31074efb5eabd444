package dev.ledgerline.cli;

import dev.ledgerline.client.TableClient;
import picocli.CommandLine.Option;

/** Lets a script say that it knows deletion vectors. */
final class VectorsOption {
    @Option(names = "--deletion-vectors", description = "The caller skips the rows in each file's deletionVector.")
    private boolean isKnown;

    TableClient statedIn(TableClient table) {
        return isKnown ? table.withDeletionVectors() : table;
    }
}
