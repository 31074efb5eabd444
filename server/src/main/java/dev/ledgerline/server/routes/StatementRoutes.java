package dev.ledgerline.server.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Statement;
import dev.ledgerline.core.upkeep.job.StatementBoard;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.PatientReply;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;

/** Passes writers' statements to workers, and the outcomes back. A worker's routes name no table, so no limited token has them. */
record StatementRoutes(Tables tables, StatementBoard board, Admission lanes) {
    private static final String STATEMENT = "/v1/statements/{id}";
    private static final Pattern WORKER = Pattern.compile("[-\\w]{1,64}");

    List<Route> routes() {
        return List.of(
                Route.of("prepareStatement", "POST /v1/tables/{table}/statements", Role.WRITE, this::post),
                Route.of("takeStatement", "POST /v1/statements?worker&full", Role.WRITE, this::take),
                Route.of("renewStatement", "POST " + STATEMENT + "/lease?worker", Role.WRITE, this::renew),
                Route.of("finishStatement", "PUT " + STATEMENT + "/outcome", Role.WRITE, this::finish));
    }

    private void post(Exchange exchange) {
        exchange.runWithJson(lanes.commits(), ObjectNode.class, json -> {
            String change = new String(Json.toBytes(json), StandardCharsets.UTF_8);
            if (!exchange.own(lanes.bodies().open(exchange)).tryChargeSpare(2L * change.length())) {
                throw LedgerlineException.busy("The coordinator is overloaded: its memory for statements is full."
                        + " Nothing was written. Try again, or use another coordinator.");
            }
            String id = UUID.randomUUID().toString();
            Statement statement =
                    new Statement(id, exchange.table(), tables.open(exchange).id(), change);
            exchange.own(() -> board.withdraw(id));
            board.post(statement, new WaitingWriter(new PatientReply(exchange)));
        });
    }

    private void take(Exchange exchange) {
        String worker = workerOf(exchange);
        board.introduce(worker, exchange.client());
        if (exchange.query().flag("full")) {
            exchange.sendNoContent();
            return;
        }
        exchange.steps().park(() -> board.lose(worker));
        board.listen(worker, statement -> {
            if (!exchange.steps().unpark()) {
                board.lose(worker);
            } else if (statement == null) {
                exchange.attempt(exchange::sendNoContent);
            } else {
                exchange.attempt(() -> exchange.sendJson(200, statement));
            }
        });
    }

    private void renew(Exchange exchange) {
        confirm(exchange, board.renew(exchange.path().text("id"), workerOf(exchange)));
    }

    private void finish(Exchange exchange) {
        exchange.runWithJson(
                lanes.commits(),
                ObjectNode.class,
                outcome -> confirm(exchange, board.finish(exchange.path().text("id"), Json.toBytes(outcome))));
    }

    private static void confirm(Exchange exchange, boolean isAwaited) {
        if (!isAwaited) {
            throw LedgerlineException.notFound("No writer waits for that statement at this coordinator.");
        }
        exchange.sendNoContent();
    }

    private static String workerOf(Exchange exchange) {
        String worker = exchange.query().text("worker");
        if (!WORKER.matcher(worker).matches()) {
            throw exchange.query().invalid("worker", "up to 64 letters, digits, _ and -");
        }
        return worker;
    }

    private record WaitingWriter(PatientReply reply) implements StatementBoard.Writer {
        @Override
        public void stillWaiting() {
            reply.keepAlive();
        }

        @Override
        public void answer(byte[] outcome) {
            reply.send(outcome);
        }

        @Override
        public void fail(StatementBoard.Failure failure) {
            switch (failure) {
                case NO_WORKER ->
                    answerBusy(
                            "No worker is running, and this change needs one. Nothing was written. Start one with"
                                    + " 'ledgerline worker --coordinator URL'.",
                            true);
                case WORKERS_LOST ->
                    answerBusy(
                            "Three workers in turn died or went silent over this change. Nothing was written. If they"
                                    + " ran out of memory, lower their LEDGERLINE_ROWS_MEMORY.",
                            false);
                case STOPPING ->
                    reply.refuse(LedgerlineException.busy(
                            "This coordinator is stopping. Nothing was written. Use another one."));
            }
        }

        private void answerBusy(String detail, boolean lacksWorkers) {
            answer(Json.toBytes(
                    Map.of("code", ErrorCode.BUSY.wireName(), "detail", detail, "lacksWorkers", lacksWorkers)));
        }
    }
}
