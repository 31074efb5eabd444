package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.ListingReply;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What was committed: one version's actions, a list of versions, or a feed of them. */
record HistoryRoutes(Tables tables, VersionWatch watch, Admission lanes) {
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1_000;
    private static final int MAX_WAIT_SECONDS = 60;

    List<Route> routes() {
        return List.of(
                Route.of(
                        "readCommit",
                        "GET /v1/tables/{table}/commits/{version}?end&skip&limit",
                        Role.READ,
                        this::readCommit),
                Route.of("readEnded", "GET /v1/tables/{table}/commits/{version}/ended", Role.READ, this::readEnded),
                Route.of("history", "GET /v1/tables/{table}/history?before&limit", Role.READ, this::history),
                Route.of("changes", "GET /v1/tables/{table}/changes?from&to&wait", Role.READ, this::changes));
    }

    private void readCommit(Exchange exchange) {
        long version = exchange.path().number("version");
        boolean end = exchange.query().flag("end");
        long skip = exchange.query().numberOr(0, "skip", 0, Long.MAX_VALUE);
        long limit = exchange.query().numberOr(Long.MAX_VALUE, "limit", 1, Long.MAX_VALUE);
        exchange.runIn(lanes.reads(), () -> {
            Table table = tables.open(exchange);
            ListingSource actions =
                    reader -> reader.accept(CommitLines.actionsOf(tables.resources(), table, version, skip, limit, end)
                            .knowingVectors(ClientFeatures.knowsVectors(exchange)));
            if (end) {
                ListingReply.send(exchange, MediaTypes.JSON_LINES, actions);
            } else {
                ListingReply.sendUnframed(exchange, MediaTypes.JSON_LINES, actions);
            }
        });
    }

    private void readEnded(Exchange exchange) {
        long version = exchange.path().number("version");
        PlanReply reply = new PlanReply(exchange, tables, false, null);
        exchange.runIn(lanes.tasks(), () -> {
            Table table = tables.open(exchange);
            reply.send(reader -> table.readingEnded(version, view -> {
                ListingSource.Source scan = reply.scan(table, view, null, view.definition(), new KeyRange(null, null));
                reader.accept(ChargedSource.of(scan, view, tables.resources().cache()));
                return view;
            }));
        });
    }

    private void history(Exchange exchange) {
        long before = exchange.query().numberOr(Long.MAX_VALUE, "before", 0, Long.MAX_VALUE);
        int limit = (int) exchange.query().numberOr(DEFAULT_LIMIT, "limit", 1, MAX_LIMIT);
        exchange.answerIn(
                lanes.reads(), () -> Map.of("commits", tables.open(exchange).history(before, limit)));
    }

    private void changes(Exchange exchange) {
        long from = exchange.query().number("from");
        Long to = exchange.query().optionalNumber("to");
        if (to != null && to < from) {
            throw exchange.query().invalid("to", "at least 'from'");
        }
        Duration wait = Duration.ofSeconds(exchange.query().numberOr(0, "wait", 0, MAX_WAIT_SECONDS));
        exchange.runIn(lanes.reads(), () -> sendChanges(exchange, tables.open(exchange), from, to, wait));
    }

    private void sendChanges(Exchange exchange, Table table, long from, @Nullable Long to, Duration wait) {
        long newest = table.describe(At.newest()).version();
        long awaited = to == null ? from + 1 : to;
        if (newest < awaited && from <= newest && !wait.isZero()) {
            String id = table.id();
            watch.await(
                    exchange,
                    id,
                    awaited,
                    wait,
                    () -> sendChanges(exchange, tables.open(exchange, id), from, to, Duration.ZERO));
            return;
        }
        long last = to == null ? Math.max(from, newest) : to;
        if (last > newest) {
            throw LedgerlineException.notFound("There is no version " + last + ": the newest is " + newest + ".");
        }
        ListingReply.send(
                exchange,
                MediaTypes.JSON_LINES,
                reader -> reader.accept(CommitLines.feed(tables.resources(), table, from, last)
                        .knowingVectors(ClientFeatures.knowsVectors(exchange))));
    }
}
