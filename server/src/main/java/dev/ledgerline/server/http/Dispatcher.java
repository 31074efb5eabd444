package dev.ledgerline.server.http;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sequencing;
import dev.ledgerline.server.admission.BufferBudget;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Every request's first step: it is checked, matched to a route and handed to it. */
final class Dispatcher extends Handler.Abstract {
    private static final int LONG_HEADER_BYTES = 3 << 10;
    private static final int FIELD_BYTES = 32;

    /** In the parser's buffer, as text, and decoded. */
    private static final int COPIES_OF_HEADERS = 4;

    private final Traffic traffic;
    private final Site site;
    private final RouteTable router;
    private volatile boolean draining;

    Dispatcher(Traffic traffic, Site site) {
        this.traffic = traffic;
        this.site = site;
        this.router = new RouteTable(site.routes());
    }

    void refuseNewRequests() {
        draining = true;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        String path = Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
        Exchange exchange = new Exchange(
                traffic, request, response, callback, site.errorFormat().apply(request.getMethod() + " " + path));
        traffic.add(exchange);
        MeteredConnection.of(request).headersEnded();
        // A connection is also idle while its request waits for us. A client that is slow still gets the timeout.
        request.addIdleTimeoutListener(timeout -> false);
        exchange.dispatch(() -> {
            chargeIfLong(exchange, request);
            dispatch(exchange, request.getMethod(), path);
        });
        return true;
    }

    private void chargeIfLong(Exchange exchange, Request request) {
        long bytes = Objects.requireNonNullElse(request.getHttpURI().getPathQuery(), "")
                .length();
        for (HttpField field : request.getHeaders()) {
            bytes += FIELD_BYTES
                    + field.getName().length()
                    + Objects.requireNonNullElse(field.getValue(), "").length();
        }
        if (bytes > LONG_HEADER_BYTES) {
            // The parser's buffers have grown to fit, and would stay so for as long as the connection.
            exchange.setHeader("Connection", "close");
            BufferBudget.Account account =
                    exchange.own(traffic.admission().headers().open(exchange));
            if (!account.tryCharge(COPIES_OF_HEADERS * bytes)) {
                throw LedgerlineException.busy(
                        "The coordinator is overloaded: its memory for long URLs is full. Nothing"
                                + " was written. Try again, or send the condition in the body of a POST.");
            }
        }
    }

    private void dispatch(Exchange exchange, String method, String path) {
        RouteTable.Match match = router.find(method, path);
        if (match == null) {
            site.guard().accept(exchange, Role.READ);
            exchange.fail(noRoute(exchange, method, path), null);
            return;
        }
        exchange.countAs(match.route().name());
        site.guard().accept(exchange, match.route().role());
        Sequencing sequencing = site.sequencing().get();
        if (sequencing.here() > 0) {
            exchange.setHeader(Sequencing.HEADER, sequencing.toHeader());
        }
        if (draining && !path.startsWith(Site.INTERNAL)) {
            exchange.setHeader("Connection", "close");
            throw stopping();
        }
        exchange.bind(match);
        Runnable leave = traffic.admission().inFlight().enter(match.route().name(), exchange);
        exchange.own(leave::run);
        match.route().action().accept(exchange);
    }

    static LedgerlineException stopping() {
        return LedgerlineException.busy("This coordinator is stopping. Nothing was written. Use another one.");
    }

    private Problem noRoute(Exchange exchange, String method, String path) {
        List<String> methods = router.methodsAt(path);
        if (methods.isEmpty()) {
            return Problem.of(ErrorCode.NOT_FOUND, "There is no route " + path + ". /openapi.json lists the routes.");
        }
        String allowed = String.join(", ", methods);
        exchange.setHeader("Allow", allowed);
        return new Problem(
                405, ErrorCode.BAD_REQUEST, path + " takes " + allowed + ", not " + method + ".", null, null);
    }
}
