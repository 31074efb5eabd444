package dev.ledgerline.server.routes;

import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.core.table.TablePins;
import dev.ledgerline.core.upkeep.pack.PackingTurnException;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** How packing and the writers that rewrite files keep out of each other's way, and how far packing has got. */
record PackingRoutes(Tables tables, Admission lanes) {
    private static final String HOLD = "/v1/tables/{table}/holds/{id}";
    private static final String TURN = "/v1/tables/{table}/packing-turns/{id}";
    private static final Executor SOON = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
    private static final Duration LONGEST_WAIT = TurnInfo.LONGEST_WAIT.plusSeconds(5);

    List<Route> routes() {
        return List.of(
                Route.of("describeUpkeep", "GET /v1/tables/{table}/upkeep", Role.READ, this::describe),
                Route.of("holdFiles", "PUT " + HOLD, Role.WRITE, this::hold),
                Route.of("renewHold", "POST " + HOLD + "/lease", Role.WRITE, this::renew),
                Route.of("releaseHold", "DELETE " + HOLD, Role.WRITE, this::release),
                Route.of("takePackingTurn", "PUT " + TURN, Role.WRITE, this::takeTurn),
                Route.of("endPackingTurn", "DELETE " + TURN, Role.WRITE, this::endTurn));
    }

    /** Runs a step that has its place in {@code lane}. During packing's turn it waits, with no place and no thread. */
    static void afterTurn(Exchange exchange, Lane lane, Runnable step) {
        afterTurn(exchange, lane, step, System.nanoTime() + LONGEST_WAIT.toNanos());
    }

    private static void afterTurn(Exchange exchange, Lane lane, Runnable step, long deadlineNanos) {
        try {
            step.run();
        } catch (PackingTurnException e) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw e;
            }
            SOON.execute(() ->
                    exchange.attempt(() -> exchange.runIn(lane, () -> afterTurn(exchange, lane, step, deadlineNanos))));
        }
    }

    private void describe(Exchange exchange) {
        exchange.answerIn(lanes.tasks(), () -> tables.open(exchange).upkeep());
    }

    private void hold(Exchange exchange) {
        Runnable step = () -> exchange.sendJson(200, pins(exchange).hold(id(exchange)));
        exchange.runIn(lanes.commits(), () -> afterTurn(exchange, lanes.commits(), step));
    }

    private void renew(Exchange exchange) {
        exchange.answerIn(lanes.commits(), () -> pins(exchange).renewHold(id(exchange)));
    }

    private void release(Exchange exchange) {
        exchange.acknowledgeIn(lanes.commits(), () -> pins(exchange).releaseHold(id(exchange)));
    }

    private void takeTurn(Exchange exchange) {
        exchange.answerIn(lanes.commits(), () -> pins(exchange).takeTurn(id(exchange)));
    }

    private void endTurn(Exchange exchange) {
        exchange.acknowledgeIn(lanes.commits(), () -> pins(exchange).endTurn(id(exchange)));
    }

    private TablePins pins(Exchange exchange) {
        return tables.open(exchange).pins();
    }

    private static String id(Exchange exchange) {
        return exchange.path().text("id");
    }
}
