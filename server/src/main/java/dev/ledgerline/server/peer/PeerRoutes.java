package dev.ledgerline.server.peer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Parameters;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import java.util.List;

/** The receiving end of {@link HttpPeers}. */
public record PeerRoutes(Ledger ledger, Lane lane, Lane followers) {
    static final String PING = Site.INTERNAL + "ping";
    static final String TABLES = Site.INTERNAL + "tables/";

    static final String SLOTS = "/slots";

    /** A client's largest handle or merge request, and the message around it. */
    static final int MAX_MESSAGE_BYTES = 9 << 19;

    public List<Route> routes() {
        return List.of(
                Route.of("peerPing", "GET " + PING, Role.ANYONE, this::ping),
                Route.of("peerCall", "POST " + TABLES + "{table}", Role.ADMIN, this::call),
                Route.of(
                        "peerSlots",
                        "GET " + TABLES + "{table}" + SLOTS + "?term&after&proof",
                        Role.ADMIN,
                        this::slots));
    }

    private void slots(Exchange exchange) {
        Parameters query = exchange.query();
        Feed.Question question = new Feed.Question(
                query.number("term", Long.MIN_VALUE, Long.MAX_VALUE),
                query.number("after"),
                query.number("proof", Long.MIN_VALUE, Long.MAX_VALUE));
        exchange.runIn(
                followers, () -> exchange.send(200, MediaTypes.BYTES, ledger.slotsAfter(exchange.table(), question)));
    }

    private void ping(Exchange exchange) {
        if (!ledger.canSequence()) {
            throw LedgerlineException.busy(
                    "This coordinator's writes to the store hang or fail, so it cannot sequence.");
        }
        exchange.sendNoContent();
    }

    private void call(Exchange exchange) {
        exchange.body()
                .readAll(
                        MAX_MESSAGE_BYTES,
                        message -> exchange.runIn(lane, () -> {
                            try {
                                exchange.steps()
                                        .await(
                                                ledger.receive(exchange.table(), message),
                                                message.length,
                                                lane,
                                                reply -> exchange.send(200, MediaTypes.BYTES, reply));
                            } catch (CorruptException unreadable) {
                                // Damage to the table would be inside the reply.
                                throw LedgerlineException.badRequest(
                                        "The body is not a message from a coordinator of this release.");
                            }
                        }));
    }
}
