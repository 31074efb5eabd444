package dev.ledgerline.server.routes;

import dev.ledgerline.api.Json;
import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.PushedReply;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Work that an operator asks for, and that may take minutes, and the routes of packing. */
record UpkeepRoutes(Tables tables, Admission lanes) {
    List<Route> routes() {
        Stream<Route> onRequest = Stream.of(
                Route.of("checkpoint", "POST /v1/tables/{table}/checkpoints?full", Role.ADMIN, this::checkpoint),
                Route.of("verify", "POST /v1/tables/{table}/verify", Role.ADMIN, this::verify),
                Route.of("vacuum", "POST /v1/tables/{table}/vacuum?dryRun", Role.ADMIN, this::vacuum));
        return Stream.of(
                        onRequest,
                        new ErasureRoutes(tables, lanes).routes().stream(),
                        new PackingRoutes(tables, lanes).routes().stream())
                .flatMap(routes -> routes)
                .toList();
    }

    private void checkpoint(Exchange exchange) {
        boolean full = exchange.query().flag("full");
        run(
                exchange,
                () -> Tables.sendVersion(exchange, 200, tables.open(exchange).checkpoint(full)));
    }

    private void verify(Exchange exchange) {
        run(exchange, () -> exchange.sendJson(200, tables.open(exchange).verify()));
    }

    private void vacuum(Exchange exchange) {
        boolean dryRun = exchange.query().flag("dryRun");
        run(exchange, () -> {
            PushedReply reply = new PushedReply(exchange);
            VacuumReport report = tables.open(exchange)
                    .vacuum()
                    .run(dryRun, path -> reply.line(Json.toBytes(Map.of("remove", Map.of("path", path)))));
            reply.line(Json.toBytes(Map.of("end", report)));
            reply.finish();
        });
    }

    private record NoFields() {}

    /** Refuses a body with fields: if {@code {"dryRun":true}} were ignored, files would be deleted. */
    private void run(Exchange exchange, Runnable work) {
        exchange.runWithJson(lanes.upkeep(), NoFields.class, nothing -> work.run());
    }
}
