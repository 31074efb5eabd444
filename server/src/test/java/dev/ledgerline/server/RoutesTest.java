package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static dev.ledgerline.server.Served.encode;
import static dev.ledgerline.server.Served.path;
import static dev.ledgerline.server.Served.remove;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoutesTest {
    private static Served served;

    @BeforeAll
    static void start(@TempDir Path folder) {
        served = new Served(folder);
    }

    @AfterAll
    static void stop() {
        served.close();
    }

    @Test
    void aTableIsCreatedOnceAlteredAndDropped() {
        String table = served.create("lifecycle");
        served.send("PUT " + table, Served.DEFINITION).problem(409, "conflict");
        assertThat(served.get("/v1/tables").body()).contains("\"lifecycle\"");

        assertThat(served.send("PATCH " + table, "{\"addColumns\":[{\"name\":\"kg\",\"type\":\"double\"}]}")
                        .version())
                .isEqualTo(1);
        served.send("PATCH " + table, "{\"addColumns\":[{\"name\":\"n\",\"type\":\"long\",\"nullable\":false}]}")
                .problem(400, "bad_request");
        Reply described = served.get(table);
        assertThat(described.json().get("schema")).hasSize(4);
        assertThat(described.headers())
                .containsEntry("ledgerline-table-id", described.json().get("id").asText());
        assertThat(served.get(table + "?version=0").json().get("schema")).hasSize(3);

        served.send("DELETE " + table, "").expect(204);
        served.get(table).problem(404, "not_found");
    }

    @Test
    void aWriterMayVouchForItsFiles() {
        String table = served.create("vouched");
        served.send("PATCH " + table, "{\"properties\":{\"requireFiles\":\"true\"}}")
                .expect(200);
        String add = adds(0, 1);

        served.send("POST " + table + "/commits", add).problem(409, "conflict");
        served.send("POST " + table + "/commits", add, "Ledgerline-Files-Seen: true")
                .expect(200);
    }

    @Test
    void aPlanHoldsTheFilesThatMayMatchAtItsVersion() {
        String table = served.create("plans");
        served.commit(table, adds(0, 10));
        served.commit(table, remove(path(3)));

        Reply newest = served.get(table + "/files?where=" + encode("id BETWEEN 2 AND 4"));
        assertThat(newest.paths()).containsExactlyInAnyOrder(path(2), path(4));
        assertThat(newest.headers())
                .containsEntry("ledgerline-version", "2")
                .containsEntry("content-type", "application/x-ndjson");
        assertThat(newest.body()).doesNotContain("stats");

        Reply older = served.send("POST " + table + "/files", "{\"where\":\"id = 3\",\"version\":1,\"stats\":true}");
        assertThat(older.paths()).containsExactly(path(3));
        assertThat(older.lines().get(0).at("/add/stats/maxValues/id").asInt()).isEqualTo(3);

        assertThat(served.get(table + "/files?timestamp=2999-01-01T00:00:00Z").paths())
                .hasSize(9);
        assertThat(served.get(table + "/files", "Accept: application/vnd.apache.arrow.stream, */*;q=0.1")
                        .headers())
                .containsEntry("content-type", "application/vnd.apache.arrow.stream");
        served.send("POST " + table + "/explain", "{\"where\":\"id = 3\"}").expect(200);
        served.get(table + "/files?version=3").problem(404, "not_found");
    }

    @Test
    void aCommitIsAcceptedWhateverItsContentTypeAndFraming() {
        String table = served.create("framing");
        served.commit(table, adds(0, 1), "Content-Type: application/x-www-form-urlencoded");
        served.commit(table, "\uFEFF" + adds(1, 3).replace("\n", "\r\n\r\n").strip());
        try (Wire wire = served.connect()) {
            String body = adds(3, 5);
            wire.begin("POST " + table + "/commits", "Transfer-Encoding: chunked", "Expect: 100-continue");
            wire.reply().expect(100);
            wire.sendChunk(body.substring(0, 17)).sendChunk(body.substring(17)).sendChunk("");
            assertThat(wire.reply().version()).isEqualTo(3);
        }
        assertThat(served.get(table + "/files").paths()).hasSize(5);
    }

    @Test
    void exactVersionsConflictAndKeysMakeRepeatsHarmless() {
        String table = served.create("races");
        assertThat(served.commit(table, adds(0, 1), "Idempotency-Key: first")).isEqualTo(1);
        assertThat(served.commit(table, adds(0, 1), "Idempotency-Key: first")).isEqualTo(1);
        served.send("POST " + table + "/commits", adds(1, 2), "Idempotency-Key: first")
                .problem(400, "bad_request");

        Reply late = served.send("POST " + table + "/commits?version=1", adds(1, 2));
        late.problem(409, "conflict");
        assertThat(late.json().get("currentVersion").asLong()).isEqualTo(1);
    }

    @Test
    void aLargeCommitComesBackWholeAsAPlanInSplitsAndAsActions() {
        String table = served.create("large");
        served.commit(table, adds(0, 60_000));
        List<String> all = served.get(table + "/files").paths();
        assertThat(all).hasSize(60_000).doesNotHaveDuplicates();

        List<String> pieces = new ArrayList<>();
        JsonNode plan = served.send("POST " + table + "/splits", "{\"filesPerSplit\":7000}")
                .expect(200)
                .json();
        for (JsonNode split : plan.get("splits")) {
            pieces.addAll(
                    served.send("POST " + table + "/files", split.toString()).paths());
        }
        assertThat(plan.get("splits")).hasSizeGreaterThan(5);
        assertThat(pieces.stream().sorted().toList())
                .isEqualTo(all.stream().sorted().toList());

        assertThat(served.get(table + "/commits/1").lines().stream()
                        .map(JsonNode::toString)
                        .sorted()
                        .toList())
                .isEqualTo(adds(0, 60_000).lines().sorted().toList());
    }

    @Test
    void aKeySetOfSeveralSlicesServesPlansSplitsExplanationsAndMerges() {
        String table = served.create("keyed");
        served.commit(table, adds(0, 100));
        StringBuilder keys = new StringBuilder();
        for (int key = 0; key < 3_000_000; key += 10) {
            keys.append(key).append('\n');
        }

        JsonNode set = served.send("POST " + table + "/key-sets?column=id", keys.toString())
                .expect(201)
                .json();

        assertThat(set.get("keys").asLong()).isEqualTo(300_000);
        String where = "{\"where\":" + set.get("where");
        List<String> planned =
                served.send("POST " + table + "/files", where + "}").paths();
        assertThat(planned).hasSize(10).contains(Served.path(90));
        for (String route : List.of("/splits", "/explain")) {
            assertThat(served.send("POST " + table + route, where + "}")
                            .json()
                            .get("files")
                            .asLong())
                    .isEqualTo(10);
        }
        String merge = served.send("POST " + table + "/merges", where + ",\"tasks\":1}")
                .json()
                .get("id")
                .asText();
        assertThat(served.get(table + "/merges/" + merge + "/tasks/0").paths()).hasSameElementsAs(planned);
        served.send("POST " + table + "/key-sets", "1").problem(400, "bad_request");
    }

    @Test
    void aMergeCommitsOnceWhenEveryTaskHasAResult() {
        String table = served.create("merged");
        served.commit(table, adds(0, 30));
        JsonNode opened = served.send("POST " + table + "/merges", "{\"where\":\"id < 20\",\"tasks\":3}")
                .expect(201)
                .json();
        assertThat(opened.get("files").asInt()).isEqualTo(20);
        String merge = table + "/merges/" + opened.get("id").asText();

        for (int task = 0; task < 3; task++) {
            served.send("POST " + merge + "/commit", "").problem(409, "conflict");
            String result = served.get(merge + "/tasks/" + task).paths().stream()
                    .map(Served::remove)
                    .collect(Collectors.joining());
            served.send("PUT " + merge + "/tasks/" + task + "/result", result + adds(100 + task, 101 + task))
                    .expect(200);
        }
        served.get(merge + "/tasks/3").problem(404, "not_found");

        served.send("POST " + merge + "/commit", "").problem(409, "conflict");
        assertThat(served.send("POST " + merge + "/commit", "", "Idempotency-Key: whole")
                        .version())
                .isEqualTo(2);
        assertThat(served.send("POST " + merge + "/commit", "").version()).isEqualTo(2);
        assertThat(served.get(merge).json().get("state").asText()).isEqualTo("committed");
        assertThat(served.get(table + "/files").paths()).hasSize(13);
    }

    @Test
    void workersLeaseTheTasksOfAMergeUntilItIsAbandoned() {
        String table = served.create("leased");
        String id = served.send("POST " + table + "/merges", "{\"tasks\":2,\"work\":{\"do\":1}}")
                .expect(201)
                .json()
                .get("id")
                .asText();
        assertThat(served.get(table + "/merges").json().at("/merges/0/id").asText())
                .isEqualTo(id);

        JsonNode lease = served.send("POST /v1/leases", "").expect(200).json();
        assertThat(lease.path("work").path("do").asInt()).isEqualTo(1);
        served.send("POST " + table + "/merges/" + id + "/tasks/" + lease.get("task") + "/lease", "")
                .expect(204);

        served.send("DELETE " + table + "/merges/" + id, "").expect(204);
        assertThat(served.send("POST /v1/leases", "").body()).doesNotContain(id);
    }

    @Test
    void aSkippedEpochSaysSoAndARestoreSetsItBack() {
        String table = served.create("epochs");
        String epoch = "POST " + table + "/commits?app=scanner&epoch=";
        served.send(epoch + 1, adds(0, 1)).expect(200);
        served.send(epoch + 2, adds(1, 2)).expect(200);

        assertThat(served.send(epoch + 2, adds(2, 3)).json()).hasToString("{\"version\":2,\"skipped\":true}");

        served.send("POST " + table + "/restore", "{\"version\":1}").expect(200);
        assertThat(served.send(epoch + 2, adds(2, 3)).json()).hasToString("{\"version\":4}");
    }

    @Test
    void tablesAreFoundByTheirNameInAnyLetterCase() {
        served.create("Sought");
        served.create("sought2");

        assertThat(served.get("/v1/tables?name=SOUGHT").json()).hasToString("{\"tables\":[\"Sought\"]}");
    }

    @Test
    void withAFingerprintOnlyARepeatOfTheLastBatchIsSkipped() {
        String table = served.create("fingerprints");
        String epoch = "POST " + table + "/commits?app=scanner&epoch=";
        served.send(epoch + 1, adds(0, 1)).expect(200);
        served.send(epoch + "1&fingerprint=a", adds(1, 2)).expect(409);
        assertThat(served.send(epoch + "1&fingerprint=none", adds(1, 2)).body()).contains("skipped");
        served.send(epoch + "2&fingerprint=b", adds(1, 2)).expect(200);
        served.send("POST " + table + "/checkpoints", "").expect(200);

        assertThat(served.send(epoch + "2&fingerprint=b", adds(2, 3)).body()).contains("skipped");
        served.send(epoch + "2&fingerprint=c", adds(2, 3)).expect(409);
        served.send(epoch + "1&fingerprint=b", adds(2, 3)).expect(409);
        served.send(epoch + "3&fingerprint=" + "x".repeat(65), adds(2, 3)).expect(400);
        served.send(epoch + "3&fingerprint=c", adds(2, 3)).expect(200);

        served.send("POST " + table + "/restore", "{\"version\":2}").expect(200);
        served.send(epoch + "2&fingerprint=c", adds(3, 4)).expect(409);
        assertThat(served.send(epoch + "3&fingerprint=d", adds(3, 4)).json()).hasToString("{\"version\":5}");
    }

    @Test
    void aRestoreNamesTheColumnsThatStay() {
        String table = served.create("widened");
        served.commit(table, adds(0, 1));
        served.send("PATCH " + table, "{\"addColumns\":[{\"name\":\"later\",\"type\":\"long\"}]}")
                .expect(200);

        assertThat(served.send("POST " + table + "/restore", "{\"version\":1}").json())
                .hasToString("{\"version\":3,\"keptColumns\":[\"later\"]}");
        assertThat(served.send("POST " + table + "/restore", "{\"version\":2}").json())
                .hasToString("{\"version\":4}");
    }

    @Test
    void theHistoryAndTheFeedTellWhatEachVersionDid() {
        String table = served.create("history");
        served.send("POST " + table + "/commits?author=ingest-7", adds(0, 2)).expect(200);
        served.commit(table, remove(path(0)));
        assertThat(served.send("POST " + table + "/restore", "{\"version\":1}").version())
                .isEqualTo(3);

        JsonNode commits =
                served.get(table + "/history?before=3&limit=2").json().get("commits");
        assertThat(commits.findValuesAsText("version")).containsExactly("2", "1");
        assertThat(commits.at("/1/author").asText()).isEqualTo("ingest-7");
        assertThat(served.get(table + "/changes?from=0").lines())
                .extracting(line -> line.fieldNames().next())
                .containsExactly("commit", "add", "add", "commit", "remove", "commit", "add", "end");
    }

    @Test
    void followersWaitForTheNextVersionWithoutKeepingOthersOut() {
        String table = served.create("followed");
        List<Wire> followers = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            followers.add(served.connect().begin("GET " + table + "/changes?from=0&wait=60"));
        }
        assertThat(served.get(table + "/changes?from=0&wait=1").body()).isEqualTo("{\"end\":{\"version\":0}}\n");
        served.commit(table, adds(0, 1));
        for (Wire follower : followers) {
            try (follower) {
                assertThat(follower.reply().body()).contains(path(0)).endsWith("{\"end\":{\"version\":1}}\n");
            }
        }
    }

    @Test
    void upkeepCheckpointsVerifiesAndVacuums() throws Exception {
        String table = "/v1/tables/kept";
        served.send("PUT " + table, "{\"retention\":\"PT1S\"," + Served.DEFINITION.substring(1))
                .expect(201);
        Path file = Files.writeString(Path.of(served.config().store(), "kept", path(0)), "rows");
        served.commit(table, adds(0, 2));
        served.commit(table, remove(path(0)));

        assertThat(served.send("POST " + table + "/checkpoints?full=true", "").version())
                .isEqualTo(2);
        assertThat(served.send("POST " + table + "/verify", "")
                        .expect(200)
                        .json()
                        .get("problems"))
                .isEmpty();

        Served.await("the removal expires", () -> served.send("POST " + table + "/vacuum?dryRun=true", "")
                .body()
                .contains(path(0)));
        served.send("POST " + table + "/vacuum", "{\"dryRun\":true}").problem(400, "bad_request");
        assertThat(file).exists();
        assertThat(served.send("POST " + table + "/vacuum", "")
                        .lines()
                        .get(1)
                        .at("/end/files")
                        .asInt())
                .isEqualTo(1);
        assertThat(file).doesNotExist();
    }
}
