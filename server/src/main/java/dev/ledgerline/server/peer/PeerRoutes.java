package dev.ledgerline.server.peer;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.IoClass;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The receiving end of {@link HttpPeers}. */
public final class PeerRoutes {
    static final String PING = Site.INTERNAL + "ping";
    static final String TABLES = Site.INTERNAL + "tables/";

    static final String SLOTS = "/slots";
    static final String PROOF = "/proof";
    static final String CACHES = "/caches";

    /** In a reply to a question for slots, names the further questions that its sender takes. */
    static final String OFFERS_HEADER = "Ledgerline-Offers";

    static final String PROOFS = "proofs";

    /** A client's largest handle or merge request, and the message around it. */
    static final int MAX_MESSAGE_BYTES = 9 << 19;

    static final String CALL_HEADER = "Ledgerline-Call";

    /** The parts of a call's {@link dev.ledgerline.core.cluster.CallOrigin}. Release 0.4.0 sends neither. */
    static final String CLASS_HEADER = "Ledgerline-Class";

    static final String ACCOUNT_HEADER = "Ledgerline-Account";

    /** Pings name the calls that have taken this long. */
    static final Duration NAMED_AFTER = Duration.ofSeconds(2);

    private final Ledger ledger;
    private final Lane lane;
    private final Lane followers;

    /** A proof waits for the store in its place, so half of them are left to the quick questions. */
    private final Semaphore placesForProofs;

    /** When each call that is not yet answered arrived. */
    private final Map<String, Long> arrivedNanos = new ConcurrentHashMap<>();

    public PeerRoutes(Ledger ledger, Lane lane, Lane followers) {
        this.ledger = ledger;
        this.lane = lane;
        this.followers = followers;
        this.placesForProofs = new Semaphore(followers.places() / 2);
    }

    public List<Route> routes() {
        return List.of(
                Route.of("peerPing", "GET " + PING, Role.ANYONE, this::ping),
                Route.of("peerCall", "POST " + TABLES + "{table}", Role.ADMIN, this::call),
                Route.of(
                        "peerSlots",
                        "GET " + TABLES + "{table}" + SLOTS + "?term&after&proof",
                        Role.ADMIN,
                        exchange -> answer(exchange, false)),
                Route.of(
                        "peerProof",
                        "GET " + TABLES + "{table}" + PROOF + "?term&after&proof&witnesses",
                        Role.ADMIN,
                        exchange -> answer(exchange, true)),
                Route.of(
                        "peerCaches",
                        "DELETE " + TABLES + "{table}" + CACHES + "?asked&asker&before",
                        Role.ADMIN,
                        this::dropCaches));
    }

    private void dropCaches(Exchange exchange) {
        Parameters query = exchange.query();
        long asked = query.number("asked", Long.MIN_VALUE, Long.MAX_VALUE);
        long asker = query.number("asker", Long.MIN_VALUE, Long.MAX_VALUE);
        long beforeSlot = query.number("before");
        exchange.runIn(lane, () -> {
            if (!ledger.dropCaches(exchange.table(), asked, asker, beforeSlot)) {
                throw LedgerlineException.notFound("This is another coordinator than was meant.");
            }
            exchange.sendNoContent();
        });
    }

    private void answer(Exchange exchange, boolean isForProof) {
        Parameters query = exchange.query();
        Feed.Question question = new Feed.Question(
                query.number("term", Long.MIN_VALUE, Long.MAX_VALUE),
                query.number("after"),
                query.number("proof", Long.MIN_VALUE, Long.MAX_VALUE),
                isForProof,
                isForProof && query.flag("witnesses"));
        exchange.setHeader(OFFERS_HEADER, PROOFS);
        if (isForProof) {
            if (!placesForProofs.tryAcquire()) {
                exchange.send(200, MediaTypes.BYTES, new byte[0]);
                return;
            }
            exchange.own(placesForProofs::release);
        }
        exchange.runIn(
                followers, () -> exchange.send(200, MediaTypes.BYTES, ledger.slotsAfter(exchange.table(), question)));
    }

    private void ping(Exchange exchange) {
        if (!ledger.canRead()) {
            throw LedgerlineException.busy("This coordinator cannot reach its store, so it cannot sequence.");
        }
        long nowNanos = System.nanoTime();
        Pulse pulse = Pulse.of(
                ledger.stuckTables(),
                arrivedNanos.entrySet().stream()
                        .filter(call -> nowNanos - call.getValue() > NAMED_AFTER.toNanos())
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()));
        if (pulse.equals(Pulse.PLAIN)) {
            exchange.sendNoContent();
        } else {
            exchange.sendJson(200, pulse);
        }
    }

    /** Has the call queue as its first sender's, and returns its class. No peer may claim the log's own. */
    static IoClass adoptOrigin(Exchange exchange) {
        String account = exchange.header(ACCOUNT_HEADER);
        if (account != null && !account.isEmpty()) {
            exchange.queueAs(account);
        }
        return Stream.of(IoClass.values())
                .filter(known -> known != IoClass.LOG && known.name().equals(exchange.header(CLASS_HEADER)))
                .findAny()
                .orElse(IoClass.FOREGROUND);
    }

    private void call(Exchange exchange) {
        String id = exchange.header(CALL_HEADER);
        if (id != null && id.length() <= 2 * Long.BYTES) {
            arrivedNanos.put(id, System.nanoTime());
            exchange.own(() -> arrivedNanos.remove(id));
        }
        IoClass ioClass = adoptOrigin(exchange);
        exchange.body()
                .readAll(
                        MAX_MESSAGE_BYTES,
                        message -> exchange.runIn(lane, () -> {
                            try {
                                exchange.steps()
                                        .await(
                                                ioClass.call(() -> ledger.receive(
                                                        exchange.table(),
                                                        message,
                                                        exchange.steps().sinceQueued())),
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
