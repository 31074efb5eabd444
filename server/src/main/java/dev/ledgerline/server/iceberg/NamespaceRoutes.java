package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Namespaces;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.routes.Tables;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The catalog's listings. A namespace exists for a token while that covers a table in it. */
record NamespaceRoutes(Ledger ledger, Admission lanes) {
    void list(Exchange exchange) {
        List<String> parent = exchange.query().levels("parent");
        answer(exchange, parent, tables -> Map.of("namespaces", Namespaces.below(parent, tables)));
    }

    void load(Exchange exchange) {
        List<String> levels = exchange.path().levels("namespace");
        Map<String, Object> reply = Map.of("namespace", levels, "properties", Map.of());
        if (Namespaces.isDefault(levels)) {
            exchange.sendJson(200, reply);
        } else {
            answer(exchange, levels, tables -> reply);
        }
    }

    void listTables(Exchange exchange) {
        List<String> levels = exchange.path().levels("namespace");
        answer(exchange, levels, tables -> {
            List<?> identifiers = Namespaces.shortNames(levels, tables).stream()
                    .map(name -> Map.of("namespace", levels, "name", name))
                    .toList();
            return Map.of("identifiers", identifiers);
        });
    }

    private void answer(Exchange exchange, List<String> levels, Function<List<String>, Object> reply) {
        exchange.runIn(lanes.reads(), () -> {
            List<String> tables = Tables.visibleTo(exchange, ledger::tables);
            if (!Namespaces.isInUse(levels, tables)) {
                throw LedgerlineException.notFound(IcebergErrors.NO_SUCH_NAMESPACE + " '" + String.join(".", levels)
                        + "'. One exists while a table's name begins with it and a dot.");
            }
            exchange.sendJson(200, reply.apply(tables));
        });
    }
}
