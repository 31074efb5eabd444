package dev.ledgerline.server.routes;

import dev.ledgerline.api.Summary;
import dev.ledgerline.api.SummaryRequest;
import dev.ledgerline.core.keyset.NarrowedFiles;
import dev.ledgerline.core.plan.HeldCondition;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.plan.Summarizer;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.util.List;

/** A plan's totals, for engines that count rows without reading them. */
record SummaryRoutes(Tables tables, Admission lanes) {
    List<Route> routes() {
        return List.of(Route.of("summary", "POST /v1/tables/{table}/summary", Role.READ, this::summary));
    }

    private void summary(Exchange exchange) {
        exchange.runWithJson(lanes.heavy(), SummaryRequest.class, request -> {
            Table table = tables.open(exchange);
            exchange.sendJson(200, table.reading(request.at(), view -> summary(exchange, table, view, request)));
        });
    }

    private Summary summary(Exchange exchange, Table table, View view, SummaryRequest request) {
        ClientFeatures.requireNoUnknownPadding(exchange, view.definition());
        Planner planner = tables.ledger().planner();
        try (HeldCondition where = planner.parse(request.where(), view.definition());
                NarrowedFiles narrowed = table.keySets().narrow(view.files(), where.condition())) {
            return Summarizer.summarize(
                    view.definition(),
                    view.imported(),
                    view.version(),
                    request,
                    tables.resources().memory(),
                    visitor -> planner.forEach(narrowed.files(), where.condition(), KeyRange.ALL, visitor));
        }
    }
}
