package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    private static final String TOKENS = """
            \uFEFF# Saved on Windows.\r
            read  token-that-may-read\r
            \r
            append token-that-may-append name=a\r
            write token-that-may-write   # ingest\r
            admin token-that-may-admin""";

    @TempDir
    Path folder;

    @Test
    void aCoordinatorDoesNotStartBeyondLoopbackWithoutTokens() {
        assertThatThrownBy(() -> new Served(folder, config -> config.withListen("0.0.0.0:0")))
                .isInstanceOf(LedgerlineException.class)
                .hasMessageContaining("--token-file");
        assertThat(folder.resolve("store")).doesNotExist();
    }

    @Test
    void aCoordinatorTakesNoTokenInTheClearBeyondLoopbackUnlessItIsTold() throws IOException {
        CoordinatorConfig config = CoordinatorConfig.of(folder.resolve("store").toString(), folder.resolve("local"))
                .withListen("0.0.0.0:0")
                .withTokenFile(Files.writeString(folder.resolve("tokens"), TOKENS));

        assertThatThrownBy(() -> new Address(config)).hasMessageContainingAll("--tls-cert", "--plain-http");
        assertThatCode(() -> new Address(config.withPlainHttp(true))).doesNotThrowAnyException();
    }

    @Test
    void everyRouteDemandsItsRole() throws IOException {
        try (Served served = withTokens(TOKENS)) {
            for (Route route : served.coordinator().routes()) {
                String request = route.method() + " " + route.path().replaceAll("\\{\\w+}", "0");
                if (route.role() != Role.ANYONE) {
                    assertThat(served.send(request, "").expect(401).headers())
                            .containsEntry("www-authenticate", "Bearer");
                    served.send(request, "", "Authorization: Bearer token-that-may-rea")
                            .expect(401);
                }
                for (Role role : List.of(Role.READ, Role.APPEND, Role.WRITE, Role.ADMIN)) {
                    Reply reply = served.send(request, "", as(role));
                    assertThat(reply.status()).isNotIn(401, 500);
                    assertThat(reply.body().contains("needs a token with the role"))
                            .as(request + " as " + role)
                            .isEqualTo(!role.includes(route.role()));
                }
            }
        }
    }

    @Test
    void onlyRoutesWithoutDataAreOpenAndOnlyThoseThatChangeNothingAreForReaders() throws IOException {
        try (Served served = withTokens(TOKENS)) {
            List<Route> routes = served.coordinator().routes();
            assertThat(routes.stream()
                            .filter(route -> route.role() == Role.ANYONE)
                            .map(Route::path))
                    .containsExactlyInAnyOrder(
                            "/", "/assets/{name}", "/openapi.json", "/health", "/ready", "/internal/ping");
            assertThat(routes.stream()
                            .filter(route ->
                                    route.role() == Role.READ && !route.method().equals("GET"))
                            .map(Route::name)
                            .filter(name -> !name.startsWith("iceberg")))
                    .containsExactlyInAnyOrder("planByPost", "split", "explain", "summary");
        }
    }

    @Test
    void coordinatorsShowEachOtherATokenOfTheirOwn() throws IOException {
        try (Served first = withTokens(TOKENS);
                Served second = withTokens(TOKENS)) {
            String table = first.create("t", as(Role.ADMIN));
            assertThat(second.commit(table, adds(0, 1), as(Role.WRITE))).isEqualTo(1);
            assertThat(second.get(table, as(Role.READ)).json().get("sequencer").asText())
                    .isEqualTo(first.url());
        }
    }

    @Test
    void coordinatorsAcceptEachOtherInTheMiddleOfARotation() throws IOException {
        try (Served first = withTokens(TOKENS);
                Served second = withTokens("admin a-token-that-the-first-lacks\n" + TOKENS.substring(1))) {
            String table = first.create("t", as(Role.ADMIN));
            assertThat(second.commit(table, adds(0, 1), as(Role.WRITE))).isEqualTo(1);
            assertThat(second.get(table, as(Role.READ)).json().get("sequencer").asText())
                    .isEqualTo(first.url());
            first.get(table, "Authorization: Bearer a-token-that-the-first-lacks token-that-may-read")
                    .expect(401);
        }
    }

    @Test
    void theLongestAdminTokensStillLetACommitBePassedOn() throws IOException {
        String tokens = Stream.of("a", "b", "c", "d")
                        .map(letter -> "admin " + letter.repeat(7_000) + "\n")
                        .collect(Collectors.joining())
                + TOKENS.substring(1);
        try (Served first = withTokens(tokens);
                Served second = withTokens(tokens)) {
            String table = first.create("t", as(Role.ADMIN));
            assertThat(second.commit(table, adds(0, 1), as(Role.WRITE))).isEqualTo(1);
            assertThat(second.get(table, as(Role.READ)).json().get("sequencer").asText())
                    .isEqualTo(first.url());
        }
        assertThatThrownBy(() -> withTokens("admin " + "a".repeat(7_001))).hasMessageContaining("at most 7000");
    }

    @Test
    void tokensAreReplacedWithoutARestart() throws IOException {
        try (Served served = withTokens(TOKENS)) {
            Files.writeString(served.config().tokenFile(), "admin a-new-token-for-the-admin\n");
            Served.await(
                    "the old token is refused",
                    () -> served.get("/v1/tables", as(Role.READ)).status() == 401);
            served.get("/v1/tables", "Authorization: bearer a-new-token-for-the-admin")
                    .expect(200);
        }
    }

    @Test
    void aBadTokenFileIsRefusedWithoutBeingQuoted() {
        assertThatThrownBy(() -> withTokens("admin token-that-may-admin\nwirte a-secret-with-a-bad-role"))
                .hasMessageContaining("Line 2")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> withTokens("admin short")).hasMessageContaining("at least 16");
        assertThatThrownBy(() -> withTokens("read token-that-may-read")).hasMessageContaining("no admin token");
    }

    @Test
    void aWebPageCannotReachACoordinatorOnLoopback() {
        try (Served served = new Served(folder)) {
            String table = served.create("t");
            for (String header : List.of(
                    "Host: pages.example",
                    "Host: 127.0.0.1.pages.example:7070",
                    "Host: localhost.pages.example",
                    "Origin: https://pages.example",
                    "Origin: http://localhost:3000",
                    "Origin: null",
                    "Sec-Fetch-Site: cross-site")) {
                served.send("POST " + table + "/commits", adds(0, 1), header).problem(403, "forbidden");
                served.get(table + "/files", header).problem(403, "forbidden");
            }
            for (String host : List.of("localhost:7070", "LOCALHOST", "127.0.0.1:7070", "[::1]:7070")) {
                assertThat(served.get(table, "Host: " + host, "Origin: http://" + host)
                                .version())
                        .isZero();
            }
        }
    }

    private Served withTokens(String text) throws IOException {
        Path file = Files.writeString(Files.createTempFile(folder, "tokens", ""), text);
        return new Served(folder, config -> config.withTokenFile(file));
    }

    private static String as(Role role) {
        return "Authorization: Bearer token-that-may-" + role;
    }
}
