package dev.ledgerline.server.routes;

import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.core.backup.Recoveries;
import dev.ledgerline.core.table.TablePins;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.List;

/** What {@code backup} and {@code recover} need of a coordinator. The caller does the copying, and names no place. */
record BackupRoutes(Tables tables, Admission lanes) {
    List<Route> routes() {
        return List.of(
                Route.of("pinVersion", "PUT /v1/tables/{table}/pins/{id}", Role.ADMIN, this::pin),
                Route.of("renewPin", "POST /v1/tables/{table}/pins/{id}/lease", Role.ADMIN, this::renew),
                Route.of("releasePin", "DELETE /v1/tables/{table}/pins/{id}", Role.ADMIN, this::release),
                Route.of("beginRecovery", "POST /v1/tables/{table}/recoveries", Role.ADMIN, this::begin),
                Route.of(
                        "publishRecovery",
                        "POST /v1/tables/{table}/recoveries/{id}/commit",
                        Role.ADMIN,
                        this::publish));
    }

    private void pin(Exchange exchange) {
        exchange.answerIn(
                lanes.commits(), () -> pins(exchange).pin(exchange.path().text("id")));
    }

    private void renew(Exchange exchange) {
        exchange.answerIn(
                lanes.commits(), () -> pins(exchange).renew(exchange.path().text("id")));
    }

    private void release(Exchange exchange) {
        exchange.acknowledgeIn(
                lanes.commits(), () -> pins(exchange).release(exchange.path().text("id")));
    }

    private void begin(Exchange exchange) {
        exchange.runWithJson(
                lanes.heavy(),
                RecoveryRequest.class,
                request -> exchange.sendJson(200, recoveries(exchange).begin(request)));
    }

    private void publish(Exchange exchange) {
        exchange.answerIn(lanes.heavy(), () -> recoveries(exchange)
                .publish(exchange.path().text("id")));
    }

    private TablePins pins(Exchange exchange) {
        return tables.open(exchange).pins();
    }

    private Recoveries recoveries(Exchange exchange) {
        return new Recoveries(tables.ledger(), exchange.table());
    }
}
