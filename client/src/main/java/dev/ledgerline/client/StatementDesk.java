package dev.ledgerline.client;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.Statement;
import dev.ledgerline.client.transport.DirectLine;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import java.util.Optional;

/** A worker's calls for the {@linkplain Statement statements} of one coordinator. None is repeated. Thread-safe. */
public final class StatementDesk {
    private static final String STATEMENTS = "/v1/statements";

    private final DirectLine line;
    private final String worker;

    StatementDesk(DirectLine line, String worker) {
        this.line = line;
        this.worker = worker;
    }

    /** Once it is not, the coordinator has gone. One that comes back gets another desk. */
    public boolean isOpen() {
        return line.isUsable();
    }

    /** Waits for one, for {@link Statement#LONGEST_WAIT} at most. */
    public Optional<Statement> take() {
        return line.send(
                Request.read("POST", STATEMENTS).query("worker", worker),
                Lease.DURATION,
                reply -> reply.status() == 204 ? Optional.empty() : Optional.of(reply.json(Statement.class)));
    }

    /** Says that the worker is alive, and has no room for a statement now. */
    public void reportFull() {
        send(Request.read("POST", STATEMENTS).query("worker", worker).query("full", true));
    }

    /** Keeps it for another {@link Lease#DURATION}. Like {@link #finish}, it gets {@code not_found} if no writer waits. */
    public void renew(Statement statement) {
        send(Request.read("POST", routeOf(statement) + "/lease").query("worker", worker));
    }

    /** Passes {@code outcome} to the writer, as JSON. */
    public void finish(Statement statement, Object outcome) {
        send(Request.write("PUT", routeOf(statement) + "/outcome").json(outcome));
    }

    private void send(Request request) {
        line.send(request, Lease.DURATION, Response::status);
    }

    private static String routeOf(Statement statement) {
        return STATEMENTS + "/" + Request.encode(statement.id());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StatementDesk desk && desk.line.equals(line) && desk.worker.equals(worker);
    }

    @Override
    public int hashCode() {
        return line.hashCode();
    }

    @Override
    public String toString() {
        return line.toString();
    }
}
