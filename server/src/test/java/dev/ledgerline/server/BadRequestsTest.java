package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After every test here, the store is as it was and nothing is held. */
class BadRequestsTest {
    private static final String TABLE = "/v1/tables/t";
    private static final String COMMIT = "POST " + TABLE + "/commits";

    private static Served served;
    private static List<Path> storedAtFirst;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        served = new Served(folder, config -> config.withSpillCapBytes(2 << 20));
        served.create("t");
        served.commit(TABLE, adds(-1, 0).replace("12-00", "12-01"));
        storedAtFirst = stored();
    }

    @AfterEach
    void nothingWasWrittenAndNothingIsHeld() throws IOException {
        Served.await("all is given back", () -> Stream.of(
                        "ledgerline_spill_bytes",
                        "ledgerline_lane_running{lane=\"uploads\"}",
                        "ledgerline_memory_used_bytes{use=\"commit\"}",
                        "ledgerline_memory_used_bytes{use=\"network\"}")
                .allMatch(series -> served.metric(series) == 0));
        assertThat(served.get(TABLE).version()).isEqualTo(1);
        assertThat(stored()).isEqualTo(storedAtFirst);
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"add\":",
                "not json",
                "{\"add\":{\"size\":1}}",
                "{\"remove\":{\"path\":\"../other/a.parquet\"}}",
                "{\"remove\":{\"path\":\"/etc/hosts\"}}",
                "{\"remove\":{\"path\":\"_ledgerline/log/1\"}}"
            })
    void aMalformedLineIsNamed(String line) {
        assertThat(served.send(COMMIT, adds(0, 2) + line + "\n" + adds(2, 3)).problem(400, "bad_request"))
                .containsIgnoringCase("line 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Connection: keep-alive", "Connection: close"})
    void aClientThatIsStillSendingLearnsWhyItWasRefused(String connection) {
        String body = adds(0, 10_000) + "oops\n" + adds(10_000, 200_000);
        assertThat(served.send(COMMIT, body, connection).problem(400, "bad_request"))
                .containsIgnoringCase("line 10001");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 20_000})
    void aBodyThatIsCutOffBetweenLinesIsNotCommitted(int files) throws IOException {
        String body = adds(0, files);
        try (Wire wire = served.connect()) {
            wire.begin(COMMIT, "Content-Length: " + (body.length() + 200))
                    .send(body)
                    .stopSending();
            assertThat(wire.reply().problem(400, "bad_request")).contains("cut off");
        }
        try (Wire wire = served.connect()) {
            wire.begin(COMMIT, "Transfer-Encoding: chunked").sendChunk(body).stopSending();
            assertThat(wire.reply().problem(400, "bad_request")).contains("cut off");
        }
    }

    @Test
    void aChunkedBodyThatIsCutOffAtAnyByteBeforeItsLastChunkIsNotCommitted() throws IOException {
        String chunks = Stream.of(adds(0, 1), adds(1, 2))
                .map(line -> Integer.toHexString(line.length()) + "\r\n" + line + "\r\n")
                .collect(Collectors.joining());
        for (int length = 0; length <= chunks.length(); length++) {
            try (Wire wire = served.connect()) {
                wire.begin(COMMIT, "Transfer-Encoding: chunked")
                        .send(chunks.substring(0, length))
                        .stopSending();
                wire.reply().problem(400, "bad_request");
            }
        }
    }

    @Test
    void aRepeatThatIsOlderThanKeysAreKeptWritesNothing() {
        served.send(COMMIT, adds(0, 1), "Idempotency-Key: k", "Ledgerline-Age-Ms: 86400001")
                .problem(503, "outcome_unknown");
        served.send(COMMIT, adds(0, 1), "Idempotency-Key: k", "Ledgerline-Age-Ms: long")
                .problem(400, "bad_request");
    }

    @Test
    void aCopyThatWaitedWholeForLongerThanKeysAreKeptWritesNothing() {
        long nowMillis = System.currentTimeMillis();
        for (long sentMillis : List.of(0L, nowMillis - 86_401_000, nowMillis + 100_000_000, 999_999_999_999_999L)) {
            Reply refusal = served.send(COMMIT, adds(0, 1), "Idempotency-Key: k", "Ledgerline-Sent-Ms: " + sentMillis);

            refusal.problem(503, "outcome_unknown");
            assertThat(Long.parseLong(refusal.headers().get("ledgerline-time-ms")))
                    .isGreaterThanOrEqualTo(nowMillis);
        }
        served.send(COMMIT, adds(0, 1), "Idempotency-Key: k", "Ledgerline-Sent-Ms: today")
                .problem(400, "bad_request");
    }

    @Test
    void workPastTheSpillCapIsRefused() {
        assertThat(served.send(COMMIT, adds(0, 600_000)).problem(507, "spill_cap_exceeded"))
                .contains("--spill-cap");
    }

    @Test
    void aLineThatNeverEndsIsRefusedBeforeItDoes() {
        try (Wire wire = served.connect()) {
            wire.begin(COMMIT, "Content-Length: " + (1L << 40))
                    .send(adds(0, 1) + "{\"add\":{\"path\":\"" + "x".repeat(20 << 20));
            assertThat(wire.reply().problem(413, "too_large")).containsIgnoringCase("line 2");
        }
    }

    @Test
    void anOversizedJsonBodyIsRefusedBeforeItIsSent() {
        try (Wire wire = served.connect()) {
            wire.begin("POST " + TABLE + "/files", "Content-Length: 3000000", "Expect: 100-continue");
            wire.reply().problem(413, "too_large");
        }
        try (Wire wire = served.connect()) {
            wire.begin("POST " + TABLE + "/files", "Transfer-Encoding: chunked").sendChunk(" ".repeat(3_000_000));
            wire.reply().problem(413, "too_large");
        }
    }

    @Test
    void nestingColumnsAndConditionsHaveLimits() {
        String columns = IntStream.range(0, 2_001)
                .mapToObj(i -> "{\"name\":\"c" + i + "\",\"type\":\"long\"}")
                .collect(Collectors.joining(","));
        served.send("PUT /v1/tables/wide", "{\"schema\":[" + columns + "]}").problem(413, "too_large");
        served.send(COMMIT, "{\"commitInfo\":" + "[".repeat(10_000) + "]".repeat(10_000) + "}")
                .problem(413, "too_large");
        served.send("POST " + TABLE + "/merges", "{\"tasks\":1,\"work\":[" + "{},".repeat(600_000) + "{}]}")
                .problem(413, "too_large");
        served.get(TABLE, Collections.nCopies(101, "a: b").toArray(String[]::new))
                .problem(413, "too_large");
        String nested = "(".repeat(5_000) + "id = 1" + ")".repeat(5_000);
        served.send("POST " + TABLE + "/files", "{\"where\":\"" + nested + "\"}")
                .problem(413, "too_large");
        assertThat(served.get(TABLE + "/files?where=" + "x".repeat(40_000)).problem(413, "too_large"))
                .contains("POST");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST /v1/tables/t/commits?verison=2            |                | verison
            POST /v1/tables/t/commits?version=2&version=3  |                | twice
            POST /v1/tables/t/commits?version=             |                | version
            POST /v1/tables/t/commits?where=id%3D1         |                | readVersion
            POST /v1/tables/t/commits?app=a                |                | epoch
            GET /v1/tables/t/files?version=-1              |                | version
            GET /v1/tables/t/files?stats=yes               |                | true or false
            GET /v1/tables/t/files?timestamp=noon          |                | timestamp
            GET /v1/tables/t/files?where=note+LIKE+'a%'    |                | %25
            GET /v1/tables/t/files?where=nope%3D1          |                | nope
            GET /v1/tables/t/commits/last                  |                | version
            GET /v1/tables/t/changes                       |                | from
            GET /v1/tables/t;x/files                       |                | semicolon
            POST /v1/tables/t/files                        | {"wher":"x"}   | wher
            POST /v1/tables/t/files                        | [              | Line 1
            POST /v1/tables/t/restore                      | {}             | version
            POST /v1/tables/t/merges                       | {"tasks":0}    | tasks
            PUT /v1/tables/u                               |                | schema
            """)
    void aMistakeInARequestIsNamed(String request, String body, String named) {
        assertThat(served.send(request, body == null ? "" : body).problem(400, "bad_request"))
                .contains(named);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"..", ".", "%2e%2e", "..%2Foutside", "a%2Fb", "a%5Cb", "a%00b", "a%0Ab", "_ledgerline", "%FF"})
    void aTableNameCannotLeaveTheStore(String name) {
        served.send("PUT /v1/tables/" + name, Served.DEFINITION).problem(400, "bad_request");
    }

    @Test
    void aHandleThatIsNoneIsRefused() {
        served.send(COMMIT, "../../elsewhere", "Content-Type: application/vnd.ledgerline.change")
                .problem(400, "bad_request");
    }

    @Test
    void whatIsNoRouteOrNotEvenHttpGetsAProblemToo() {
        served.get("/v2/tables").problem(404, "not_found");
        served.get("/v1/tables/absent/files").problem(404, "not_found");
        Reply wrongMethod = served.send("DELETE " + TABLE + "/files", "");
        wrongMethod.problem(405, "bad_request");
        assertThat(wrongMethod.headers()).containsEntry("allow", "GET, POST");
        served.send(COMMIT, adds(0, 1), "Content-Encoding: gzip").problem(400, "bad_request");
        try (Wire wire = served.connect()) {
            wire.send("hello there\r\n\r\n").reply().problem(400, "bad_request");
        }
        try (Wire wire = served.connect()) {
            wire.begin(COMMIT, "Transfer-Encoding: chunked")
                    .sendChunk(adds(0, 1))
                    .send("zz\r\n")
                    .reply()
                    .problem(400, "bad_request");
        }
    }

    private static List<Path> stored() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of(served.config().store()).getParent())) {
            return files.filter(Files::isRegularFile)
                    // The ballast, milestones and the look at the store's clock are written in the background, whatever
                    // is asked.
                    .filter(file -> !file.toString().contains("store/.ledgerline-"))
                    .filter(file -> !file.toString().contains("/0-reached"))
                    .sorted()
                    .toList();
        }
    }
}
