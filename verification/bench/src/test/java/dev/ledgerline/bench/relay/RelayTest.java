package dev.ledgerline.bench.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayTest {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Stalls are half of the slowest hundredth, so the 99th percentile without them is the 98.5th with them. */
    @ParameterizedTest
    @CsvSource({"true, 25, 100", "false, 50, 140"})
    void theDistantStoreHasItsPublishedTimesAndItsStalls(boolean isRead, double p50, double p99) {
        SplittableRandom random = new SplittableRandom(1);
        double[] millis = DoubleStream.generate(() -> Profile.DISTANT.drawDelayNanos(isRead, random) / 1e6)
                .limit(200_000)
                .sorted()
                .toArray();

        assertThat(millis[100_000]).isCloseTo(p50, within(0.5));
        assertThat(millis[197_000]).isCloseTo(p99, within(2.0));
        assertThat(Arrays.stream(millis).filter(delay -> delay > 650).count()).isBetween(420L, 580L);
    }

    @Test
    void transfersShareALinkAndAnIdleLinkSavesNothingUp() {
        Link link = new Link(200e6, 0);
        long start = 1_000_000_000;

        assertThat(link.book(200_000, start, start)).isEqualTo(start + 1_000_000);
        assertThat(link.book(100_000, start, start)).isEqualTo(start + 1_500_000);
        assertThat(link.book(100_000, start, start + 1_600_000)).isEqualTo(start + 2_000_000);
    }

    @Test
    void eachPrefixHasAmazonsRatesUntilTheWholeStoreIsThrottled() {
        RateLimits limits = new RateLimits();

        assertThat(admittedInTenSeconds(limits, true, "/b/store/t/log/1", "/b?list-type=2&prefix=store%2Ft%2Fruns"))
                .isCloseTo(57_750, within(10L));
        assertThat(admittedInTenSeconds(limits, false, "/b/store/t/log/1", "/b/store/u/log/1"))
                .isCloseTo(2 * 36_750, within(10L));
        limits.setThrottled(true);
        assertThat(admittedInTenSeconds(limits, true, "/b/store/t/log/1", "/b/store/u/log/1"))
                .isCloseTo(2_100, within(10L));
    }

    private static long admittedInTenSeconds(RateLimits limits, boolean isRead, String... targets) {
        return IntStream.range(0, 200_000)
                .filter(i -> limits.admits(RateLimits.keyOf(targets[i % targets.length]), isRead, 1, i * 50_000L))
                .count();
    }

    @Test
    void theBillCountsAbsentObjectsButNeitherDeletesNorSlowDowns() {
        Tally tally = new Tally();
        Stream.of("DELETE", "GET 503", "PUT 503")
                .forEach(kind -> tally.add(new Tally.Passage(kind, "", 0, 0, 0, 0, 0)));
        assertThat(tally.report(1)).contains("$0 (");

        Stream.of("GET 404", "GET range", "PUT", "LIST")
                .forEach(kind -> tally.add(new Tally.Passage(kind, "", 0, 0, 0, 0, 0)));
        assertThat(tally.report(1)).contains("$28 (2.0 reads and 2.0 writes");

        Stream.of("store/a/log/001", "store/b/log/002", "store/a/_synth/round-trips-1/2")
                .forEach(key -> tally.add(new Tally.Passage("PUT", key, 0, 0, 0, 0, 0)));
        assertThat(tally.report(1)).contains("$54 (").containsPattern("PUT +2.0 +25.9  \\*/log/#");
    }

    @Test
    @Timeout(60)
    void bodiesAndSignedHeadersPassUnchangedAndAreCounted() throws IOException, InterruptedException {
        HttpServer echo = HttpServer.create(ANY_PORT, 0);
        echo.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                exchange.getResponseHeaders()
                        .add("Seen", exchange.getRequestHeaders().getFirst("Host") + exchange.getRequestURI());
                exchange.sendResponseHeaders(body.length == 1 ? 412 : 200, 0);
                exchange.getResponseBody().write(body);
            }
        });
        echo.start();
        byte[] large = new byte[3_000_000];
        new SplittableRandom(1).nextBytes(large);

        try (Relay relay = new Relay(ANY_PORT, List.of(echo.getAddress()), Profile.NARROW, 1)) {
            String object = "127.0.0.1:" + relay.port() + "/bucket/a%20b%3Dc?x-id=PutObject";
            assertThat(put(object, new byte[1]).statusCode()).isEqualTo(412);
            HttpResponse<byte[]> reply = put(object, large);
            assertThat(reply.body()).isEqualTo(large);
            assertThat(reply.headers().firstValue("Seen")).contains(object);

            // A request is counted once its reply has left.
            while (relay.report().lines().count() < 5) {
                Thread.sleep(10);
            }
            HttpRequest take = HttpRequest.newBuilder(
                            URI.create("http://" + object).resolve(Relay.REPORT_PATH))
                    .DELETE()
                    .build();
            assertThat(http.send(take, BodyHandlers.ofString()).body())
                    .containsPattern("PUT +1 +3.0 +3.0 ")
                    .containsPattern("PUT 412 +1 ");
            assertThat(relay.report()).doesNotContain("PUT");
        } finally {
            echo.stop(0);
        }
    }

    private HttpResponse<byte[]> put(String object, byte[] body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://" + object))
                        .expectContinue(body.length > 1)
                        .PUT(BodyPublishers.ofByteArray(body))
                        .build(),
                BodyHandlers.ofByteArray());
    }
}
