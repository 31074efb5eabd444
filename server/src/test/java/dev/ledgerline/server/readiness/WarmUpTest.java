package dev.ledgerline.server.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Sequencing;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.HttpListener;
import dev.ledgerline.server.http.Problem;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.monitor.RequestMetrics;
import dev.ledgerline.server.peer.HttpPeers;
import dev.ledgerline.server.readiness.PlanSamples.Sample;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void nothingIsRehearsedWhileClientsKeepAskingForPlans() throws InterruptedException {
        InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (HttpListener peer = new HttpListener(loopback, null, Admission.forHeap(128 << 20), new RequestMetrics());
                HttpPeers http = new HttpPeers("http://self", null, null, 4)) {
            List<Sample> samples = List.of(new Sample("t", PlanRequest.where("id = 7"), null));
            Route route = Route.of(
                    "plans", "GET " + WarmUp.SAMPLES, Role.ANYONE, exchange -> exchange.sendJson(200, samples));
            peer.serve(new Site(
                    List.of(route), (exchange, role) -> {}, path -> Problem.PROBLEM_JSON, () -> Sequencing.NONE));
            String address = "http://127.0.0.1:" + peer.port();
            List<String> asked = new CopyOnWriteArrayList<>();
            WarmUp warmUp = new WarmUp(
                    address,
                    url -> {
                        asked.add(url);
                        return http.authorized(url);
                    },
                    new AtomicLong()::incrementAndGet);

            warmUp.rehearse(List.of(address));

            assertThat(asked).containsExactly(address + WarmUp.SAMPLES);
        }
    }
}
