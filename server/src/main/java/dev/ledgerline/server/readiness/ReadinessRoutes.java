package dev.ledgerline.server.readiness;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MemberList;
import dev.ledgerline.api.StoreHeader;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.readiness.Readiness.State;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** What clients and load balancers choose a coordinator by. All is answered from memory, without a lane. */
public record ReadinessRoutes(Ledger ledger, Readiness readiness, PlanSamples samples) {
    public List<Route> routes() {
        return List.of(
                Route.of("health", "GET /health", Role.ANYONE, this::health),
                Route.of("ready", "GET /ready", Role.ANYONE, this::ready),
                Route.of("members", "GET /v1/members", Role.READ, this::members).forAnyTable(),
                Route.of(
                        "peerPlans",
                        "GET " + WarmUp.SAMPLES,
                        Role.ADMIN,
                        exchange -> exchange.sendJson(200, samples.latest())));
    }

    /** Comes before every request. */
    public void introduce(Exchange exchange) {
        State state = readiness.state();
        if (state != State.READY) {
            exchange.setHeader(MemberList.AVOID_HEADER, wordFor(state));
        }
        List<Member> alive = ledger.members().alive();
        if (alive.size() > 1) {
            exchange.setHeader(
                    MemberList.DIGEST_HEADER,
                    hex(alive.stream().mapToLong(Member::id).sum()));
        }
        String meant = exchange.header(MemberList.ID_HEADER);
        if (meant != null && !meant.equals(ownId())) {
            throw LedgerlineException.busy("This process is not the one that " + MemberList.ID_HEADER
                    + " names. Nothing was written. Use another coordinator, and read /v1/members again.");
        }
    }

    private void health(Exchange exchange) {
        requireStore(exchange);
        exchange.setHeader(MemberList.ID_HEADER, ownId());
        exchange.sendJson(200, Map.of("status", "ok"));
    }

    /** Stalls may befall all coordinators at once, and a load balancer would then use none. */
    private void ready(Exchange exchange) {
        requireStore(exchange);
        State state = readiness.state();
        exchange.sendJson(
                state == State.WARMING || state == State.STOPPING ? 503 : 200, Map.of("status", wordFor(state)));
    }

    private void members(Exchange exchange) {
        exchange.sendJson(
                200,
                new MemberList(
                        ownId(),
                        ledger.members().alive().stream()
                                .map(member ->
                                        new MemberList.Member(hex(member.id()), member.address(), member.isReady()))
                                .toList()));
    }

    private void requireStore(Exchange exchange) {
        if (!ledger.canRead()) {
            exchange.setHeader(StoreHeader.NAME, StoreHeader.UNREACHABLE);
            throw LedgerlineException.busy("This coordinator cannot reach its store. Use another one.");
        }
    }

    private String ownId() {
        return hex(ledger.members().id());
    }

    private static String hex(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    private static String wordFor(State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
