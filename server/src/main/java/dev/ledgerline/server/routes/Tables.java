package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Exchange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What every route under /v1/tables/{table} does alike. */
record Tables(Ledger ledger, Resources resources) {
    private static final String ID = "Ledgerline-Table-Id";

    /** Opens the request's table, which may block. A request that names an id never reaches another table. */
    Table open(Exchange exchange) {
        return open(exchange, exchange.header(ID));
    }

    Table open(Exchange exchange, @Nullable String id) {
        Allowance.Share memory = ledger.admit(exchange.table());
        if (memory != null) {
            exchange.steps().holdDuringStep(memory::close);
        }
        return identified(exchange, ledger.table(exchange.table(), id));
    }

    /** Lets clients tell a table that was dropped and created again from one whose versions went backwards. */
    static Table identified(Exchange exchange, Table table) {
        exchange.setHeaderLater(ID, table::id);
        return table;
    }

    static At at(Exchange exchange) {
        return new At(
                exchange.query().optionalNumber("version"), exchange.query().optionalTime("timestamp"));
    }

    static void sendVersion(Exchange exchange, int status, long version) {
        exchange.sendJson(status, Map.of("version", version));
    }
}
