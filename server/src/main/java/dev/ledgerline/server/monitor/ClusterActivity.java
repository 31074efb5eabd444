package dev.ledgerline.server.monitor;

import dev.ledgerline.api.Json;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.Request;

/** Adds up all members' {@link RecentActivity}. They are asked only while somebody looks, and once a second at most. Thread-safe. */
final class ClusterActivity {
    private static final String OWN = Site.INTERNAL + "activity";
    private static final long PATIENCE_SECONDS = 2;
    private static final int MAX_REPLY_BYTES = 4 << 20;

    private final Members members;
    private final Function<String, Request> requests;
    private final Supplier<RecentActivity> own;
    private CompletableFuture<RecentActivity> latest = CompletableFuture.completedFuture(RecentActivity.NONE);
    private boolean isDue = true;

    /** @param requests makes one to another coordinator's URL */
    ClusterActivity(Members members, Function<String, Request> requests, Supplier<RecentActivity> own) {
        this.members = members;
        this.requests = requests;
        this.own = own;
    }

    List<Route> routes() {
        return List.of(
                Route.of("activity", "GET /status/activity", Role.READ, this::send)
                        .forAnyTable(),
                Route.of("peerActivity", "GET " + OWN, Role.ADMIN, exchange -> exchange.sendJson(200, own.get())));
    }

    /** To be called once a second. */
    synchronized void expire() {
        isDue = true;
    }

    private void send(Exchange exchange) {
        var unused = current()
                .thenAccept(all -> exchange.attempt(() -> {
                    if (exchange.access().isLimited()) {
                        Map<String, TableRates.Rates> tables = new HashMap<>(all.tables());
                        tables.keySet().removeIf(table -> !exchange.access().covers(table));
                        exchange.sendJson(200, Map.of("tables", tables));
                    } else {
                        exchange.sendJson(200, all);
                    }
                }));
    }

    private synchronized CompletableFuture<RecentActivity> current() {
        if (isDue && latest.isDone()) {
            isDue = false;
            latest = CompletableFuture.completedFuture(RecentActivity.NONE.plus(own.get()));
            for (Member member : members.alive()) {
                if (member.id() != members.id()) {
                    latest = latest.thenCombine(ask(member), RecentActivity::plus);
                }
            }
        }
        return latest;
    }

    /** One that is silent, or of an earlier release, is left out of the count of coordinators too. */
    private CompletableFuture<RecentActivity> ask(Member member) {
        Request request = requests.apply(member.address() + OWN).timeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
        return new CompletableResponseListener(request, MAX_REPLY_BYTES)
                .send()
                .thenApply(ClusterActivity::parse)
                .exceptionally(failure -> RecentActivity.NONE);
    }

    private static RecentActivity parse(ContentResponse reply) {
        try {
            return reply.getStatus() == 200
                    ? Json.mapper().readValue(reply.getContent(), RecentActivity.class)
                    : RecentActivity.NONE;
        } catch (IOException e) {
            return RecentActivity.NONE;
        }
    }
}
