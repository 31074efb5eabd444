package dev.ledgerline.server.routes;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.api.TimeHeaders;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What every route under /v1/tables/{table} does alike. */
public record Tables(Ledger ledger, Resources resources) {
    private static final String ID = "Ledgerline-Table-Id";

    /** Keeps ages within what nanoseconds can count. */
    private static final Duration OLDEST = Duration.ofDays(200 * 365);

    /** Opens the request's table, which may block. A request that names an id never reaches another table. */
    Table open(Exchange exchange) {
        return open(exchange, exchange.header(ID));
    }

    Table open(Exchange exchange, @Nullable String id) {
        admit(ledger, exchange, exchange.table());
        return forRequest(exchange, ledger.table(exchange.table(), id));
    }

    /** For a request that had arrived whole when it was queued, and neither writes nor waits for a version. */
    Table openToRead(Exchange exchange) {
        Table table = open(exchange);
        return table.forReadThatHasWaited(exchange.steps().sinceQueued());
    }

    /** For a drop or a rename. */
    Table openToEnd(Exchange exchange) {
        admit(ledger, exchange, exchange.table());
        return forRequest(exchange, ledger.tableToEnd(exchange.table(), exchange.header(ID)));
    }

    private static Table forRequest(Exchange exchange, Table found) {
        Table table = identified(exchange, found)
                .forRequestIn(exchange.steps())
                .forRequestAfter(position(Position.HEADER, exchange.header(Position.HEADER)));
        if (exchange.header(Position.HEADER) == null && exchange.header(TimeHeaders.SENT) == null) {
            table.forUndatedRequest();
        }
        boolean isDatedByTime = exchange.header(Position.HEADER) == null
                || exchange.header(TimeHeaders.SENT) != null
                || exchange.header(TimeHeaders.AGE) != null;
        return exchange.header("Idempotency-Key") != null && isDatedByTime
                ? table.forRequestOfAge(ageOf(exchange))
                : table;
    }

    static @Nullable Position storedAfter(Exchange exchange) {
        return position("storedAfter", exchange.query().optionalText("storedAfter"));
    }

    private static @Nullable Position position(String name, @Nullable String text) {
        Position position = Position.parse(text);
        if (text != null && position == null) {
            throw LedgerlineException.badRequest(name + " must be copied whole from a reply about this table.");
        }
        return position;
    }

    /** Reads a closed table in, once there is memory for it, which the request's step then holds. */
    public static void admit(Ledger ledger, Exchange exchange, String name) {
        Allowance.Share memory = ledger.admit(name);
        if (memory != null) {
            exchange.steps().holdDuringStep(memory::close);
        }
    }

    /** The time since the first copy was sent, as far as the client tells and this process has seen. */
    private static Duration ageOf(Exchange exchange) {
        long nowMillis = System.currentTimeMillis();
        // A date in the future is as doubtful as one in the past.
        long statedMillis = Math.abs(nowMillis - millisIn(exchange, TimeHeaders.SENT, nowMillis));
        long millis = Math.max(exchange.body().age().toMillis(), statedMillis) + millisIn(exchange, TimeHeaders.AGE, 0);
        return Duration.ofMillis(Math.min(millis, OLDEST.toMillis()));
    }

    private static long millisIn(Exchange exchange, String header, long ifAbsent) {
        String value = exchange.header(header);
        return value == null
                ? ifAbsent
                : TimeHeaders.parse(value)
                        .orElseThrow(() ->
                                LedgerlineException.badRequest(header + " must be a whole number of milliseconds."));
    }

    /** What a listing shows to the request's token. Its failure may name any table. */
    public static List<String> visibleTo(Exchange exchange, Supplier<List<String>> listing) {
        try {
            return listing.get().stream().filter(exchange.access()::covers).toList();
        } catch (LedgerlineException e) {
            throw exchange.access().isLimited()
                    ? new LedgerlineException(e.code(), "The tables cannot be listed now. Try again.", e)
                    : e;
        }
    }

    /** Lets clients tell a table that was dropped and created again from one whose versions went backwards. */
    static Table identified(Exchange exchange, Table table) {
        exchange.setHeadersLater(() -> {
            exchange.setHeader(ID, table.id());
            Position reached = table.position();
            if (reached != null) {
                exchange.setHeader(Position.HEADER, reached.toString());
            }
        });
        return table;
    }

    static At at(Exchange exchange) {
        return new At(
                exchange.query().optionalNumber("version"),
                exchange.query().optionalTime("timestamp"),
                exchange.query().optionalText("tag"));
    }

    static void sendVersion(Exchange exchange, int status, long version) {
        exchange.sendJson(status, Map.of("version", version));
    }
}
