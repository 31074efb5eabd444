package dev.ledgerline.server.routes;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.Sender;
import dev.ledgerline.api.schema.CharPadding;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.server.http.Exchange;
import java.util.stream.Stream;

/** What a client says that it knows. */
final class ClientFeatures {
    private ClientFeatures() {}

    static boolean knowsVectors(Exchange exchange) {
        return knows(exchange, DeletionVector.FEATURE);
    }

    static void requireNoUnknownPadding(Exchange exchange, TableDefinition table) {
        if (!knows(exchange, CharPadding.FEATURE)) {
            CharPadding.requireRemoved(table);
        }
    }

    static boolean knows(Exchange exchange, String feature) {
        String features = exchange.header(DeletionVector.HEADER);
        return features != null
                && Stream.of(features.split(",", -1)).map(String::strip).anyMatch(feature::equals);
    }

    static Sender sender(Exchange exchange) {
        return exchange.access().sender().knowingVectors(knowsVectors(exchange));
    }
}
