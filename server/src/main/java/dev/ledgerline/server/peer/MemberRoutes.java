package dev.ledgerline.server.peer;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import java.util.List;

/** What coordinators ask each other that concerns no one table. */
public final class MemberRoutes {
    static final String GREETING = Site.INTERNAL + "greeting";

    private final Ledger ledger;
    private final Lane greetings;

    public MemberRoutes(Ledger ledger, Lane greetings) {
        this.ledger = ledger;
        this.greetings = greetings;
    }

    public List<Route> routes() {
        return List.of(Route.of("peerGreeting", "GET " + GREETING + "?asked&asker", Role.ADMIN, this::greeting));
    }

    private void greeting(Exchange exchange) {
        long asked = id(exchange, "asked");
        long asker = id(exchange, "asker");
        exchange.runIn(greetings, () -> ledger.members()
                .answer(asked, asker)
                .ifPresentOrElse(
                        report -> exchange.send(200, MediaTypes.BYTES, Envelope.MESSAGE.seal(report)),
                        exchange::sendNoContent));
    }

    private static long id(Exchange exchange, String name) {
        return exchange.query().number(name, Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
