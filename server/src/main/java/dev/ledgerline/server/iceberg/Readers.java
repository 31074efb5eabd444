package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.server.http.Exchange;

/** Tells the clients that apply a table's name mapping from those that may take a file's columns by position. */
final class Readers {
    static final String HEADER = "Ledgerline-Name-Mapping";

    private Readers() {}

    /**
     * No client names its engine. Spark pins every scan to a snapshot and ignores letter case. Unless told otherwise,
     * Flink pins none, and the generic and Arrow readers do neither.
     */
    static boolean mayGoByPosition(Exchange exchange, JsonNode request) {
        boolean likeSpark = request.hasNonNull("snapshot-id")
                && !request.path("case-sensitive").asBoolean(true);
        return !likeSpark && !"true".equalsIgnoreCase(exchange.header(HEADER));
    }
}
