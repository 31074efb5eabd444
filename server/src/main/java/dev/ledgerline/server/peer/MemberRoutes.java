package dev.ledgerline.server.peer;

import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.tenure.Witness;
import dev.ledgerline.server.admission.Admission;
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
    static final String WITNESS = Site.INTERNAL + "witness";
    static final String RANGES = Site.INTERNAL + "ranges";

    private static final int MAX_REQUEST_BYTES = 256 << 10;

    private final Ledger ledger;
    private final Shares shares;
    private final Admission admission;

    public MemberRoutes(Ledger ledger, Shares shares, Admission admission) {
        this.ledger = ledger;
        this.shares = shares;
        this.admission = admission;
    }

    public List<Route> routes() {
        return List.of(
                Route.of("peerGreeting", "GET " + GREETING + "?asked&asker", Role.ADMIN, this::greeting),
                Route.of("peerWitness", "GET " + WITNESS + "?asked&tenure&term&release", Role.ADMIN, this::witness),
                Route.of("peerRanges", "POST " + RANGES + "?asked&asker&urgent", Role.ADMIN, this::ranges));
    }

    private void greeting(Exchange exchange) {
        long asked = id(exchange, "asked");
        long asker = id(exchange, "asker");
        exchange.runIn(admission.followers(), () -> ledger.members()
                .answer(asked, asker)
                .ifPresentOrElse(
                        report -> exchange.send(200, MediaTypes.BYTES, Envelope.MESSAGE.seal(report)),
                        exchange::sendNoContent));
    }

    /** On the network's thread, since reads wait for it and it waits for nothing. */
    private void witness(Exchange exchange) {
        Witness.Question question = new Witness.Question(
                id(exchange, "asked"),
                id(exchange, "tenure"),
                id(exchange, "term"),
                exchange.query().flag("release"));
        ledger.answerAsWitness(question)
                .ifPresentOrElse(
                        answer -> exchange.send(200, MediaTypes.BYTES, Envelope.MESSAGE.seal(answer)),
                        exchange::sendNoContent);
    }

    private void ranges(Exchange exchange) {
        long asked = id(exchange, "asked");
        long asker = id(exchange, "asker");
        Lane lane = exchange.query().flag("urgent") ? admission.loans() : admission.fills();
        exchange.body()
                .readAll(
                        MAX_REQUEST_BYTES,
                        request -> exchange.runIn(
                                lane, () -> exchange.send(200, MediaTypes.BYTES, shares.lend(asked, asker, request))));
    }

    private static long id(Exchange exchange, String name) {
        return exchange.query().number(name, Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
