package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static dev.ledgerline.server.Served.path;
import static dev.ledgerline.server.Served.remove;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitedTokensTest {
    private static final String TOKENS = """
            admin  the-token-of-an-admin name=ops
            write  the-token-of-a-writer tables=events,eu_* name=nightly # corrections
            append the-token-of-an-ingest name=ingest tables=events
            """;
    private static final String ADMIN = "Authorization: Bearer the-token-of-an-admin";
    private static final String WRITER = "Authorization: Bearer the-token-of-a-writer";
    private static final String INGEST = "Authorization: Bearer the-token-of-an-ingest";
    private static final String TEAM_LINE = "admin the-token-of-finance tables=finance.*\n";
    private static final String TEAM = "Authorization: Bearer the-token-of-finance";
    private static final String UNNAMED = "Authorization: Bearer the-token-without-a-name";

    @TempDir
    Path folder;

    @Test
    void noRouteShowsOrChangesAnotherTable() throws IOException {
        try (Served served = serve()) {
            served.create("events_hr", ADMIN);
            served.get(served.create("eu_west", ADMIN), WRITER).expect(200);

            for (Route route : served.coordinator().routes()) {
                String path = route.path().replace("{table}", "events_hr").replace("{namespace}", "default");
                Reply reply = served.send(route.method() + " " + path.replaceAll("\\{\\w+}", "0"), "", WRITER);
                if (route.servesAnyTable()) {
                    assertThat(reply.expect(200).body()).as(path).doesNotContain("events_hr");
                } else if (route.role() != Role.ANYONE) {
                    assertThat(reply.status()).as(path).isEqualTo(403);
                }
            }
            assertThat(served.get("/v1/tables", WRITER).body()).contains("eu_west");
            served.get("/iceberg/v1/config", WRITER).expect(200);
            served.get("/iceberg/v1/namespaces/default/tables/eu_west@0", WRITER)
                    .expect(200);
        }
    }

    @Test
    void aLimitedAdminRunsItsTablesAlsoThroughAFollower() throws IOException {
        // It comes first, where the coordinators look for the token that they show each other.
        Files.writeString(folder.resolve("tokens"), TEAM_LINE + TOKENS);
        try (Served sequencer = serve();
                Served follower = serve()) {
            String table = sequencer.create("finance.invoices", TEAM);
            sequencer.commit(table, adds(0, 2), TEAM);
            follower.send("PATCH " + table, "{\"tags\":{\"close\":1},\"comments\":{\"day\":\"Due\"}}", TEAM)
                    .expect(200);
            follower.commit(table, remove(path(0)), TEAM);
            follower.send("POST " + table + "/restore", "{\"version\":1}", TEAM).expect(200);
            follower.send("POST " + table + "/vacuum", "", TEAM).expect(200);
            assertThat(follower.get("/iceberg/v1/namespaces/finance/tables/invoices", TEAM)
                            .body())
                    .contains("\"doc\":\"Due\"");

            follower.send("POST " + table + "/rename", "{\"to\":\"hr.invoices\"}", TEAM)
                    .expect(403);
            follower.send("POST " + table + "/rename", "{\"to\":\"finance.bills\"}", TEAM)
                    .expect(204);
            follower.send("DELETE /v1/tables/finance.bills", "", TEAM).expect(204);
        }
    }

    @Test
    void aLimitedAdminGetsTheSameAnswersWhetherOrNotAnotherTableExists() throws IOException {
        Files.writeString(folder.resolve("tokens"), TOKENS + TEAM_LINE);
        try (Served served = serve()) {
            List<String> before = answersAboutSalaries(served);
            served.commit(served.create("hr.salaries", ADMIN), adds(0, 1), ADMIN);
            Served.await(
                    "it counts as busy",
                    () -> served.get("/status/activity", ADMIN).body().contains("salaries"));

            assertThat(answersAboutSalaries(served)).isEqualTo(before);
        }
    }

    private static List<String> answersAboutSalaries(Served served) {
        return served.coordinator().routes().stream()
                .filter(route -> route.role() != Role.ANYONE && !route.name().equals("members"))
                .map(route -> {
                    String path = route.path()
                            .replace("{namespace}/tables/{table}", "hr/tables/salaries")
                            .replace("{namespace}", "hr")
                            .replace("{table}", "hr.salaries")
                            .replaceAll("\\{\\w+}", "0");
                    Reply reply = served.send(route.method() + " " + path, "", TEAM);
                    assertThat(route.servesAnyTable() || reply.status() == 403)
                            .as(path)
                            .isTrue();
                    return reply.status() + " " + (route.name().equals("icebergConfig") ? "" : reply.body());
                })
                .toList();
    }

    @Test
    void aLimitedAdminIsNoCoordinatorAndReachesNoOtherFolder() throws IOException {
        Files.writeString(folder.resolve("tokens"), TOKENS + TEAM_LINE);
        try (Served served = serve()) {
            served.create("finance.own", TEAM);
            for (Route route : served.coordinator().routes()) {
                if (route.path().startsWith(Site.INTERNAL) && route.role() != Role.ANYONE) {
                    String path = route.path().replace("{table}", "finance.own");
                    served.send(route.method() + " " + path, "", TEAM).expect(403);
                }
            }
            served.get("/v1/tables", TEAM + " a-second-word").expect(401);
            String rooted = Served.DEFINITION.replaceFirst("\\{", "{\"root\":\"/store/hr.salaries\",");
            assertThat(served.send("PUT /v1/tables/finance.peek", rooted, TEAM).problem(403, "forbidden"))
                    .contains("root");
        }
        Path alone = Files.writeString(folder.resolve("alone"), TEAM_LINE);
        assertThatThrownBy(() -> new Tokens(alone)).hasMessageContaining("no admin token for all tables");
    }

    @Test
    void anAppendTokenAddsOnlyNewPathsAlsoThroughAFollower() throws IOException {
        try (Served sequencer = serve();
                Served follower = serve()) {
            String table = sequencer.create("events", ADMIN);
            String commit = "POST " + table + "/commits";
            assertThat(follower.commit(table, adds(0, 2), INGEST, "Idempotency-Key: k"))
                    .isOne();
            assertThat(follower.commit(table, adds(0, 2), INGEST, "Idempotency-Key: k"))
                    .isOne();
            follower.commit(table, remove(path(1)), WRITER);

            assertThat(follower.send(commit, remove(path(0)), INGEST).problem(403, "forbidden"))
                    .contains("removes");
            assertThat(follower.send(commit, adds(0, 1), INGEST).problem(409, "conflict"))
                    .contains("only new paths");
            assertThat(follower.send(commit, adds(1, 3), INGEST).problem(409, "conflict"))
                    .contains("removed");
            assertThat(sequencer.get(table + "/files", INGEST).paths()).containsExactly(path(0));
        }
    }

    @Test
    void theHistoryNamesTheTokenWhateverTheAuthorSays() throws IOException {
        try (Served sequencer = serve();
                Served follower = serve()) {
            String table = sequencer.create("events", ADMIN);
            follower.send("POST " + table + "/commits?author=ops", adds(0, 1), INGEST)
                    .expect(200);
            String merge = table + "/merges/"
                    + follower.send("POST " + table + "/merges", "{\"tasks\":1}", WRITER)
                            .expect(201)
                            .json()
                            .get("id")
                            .asText();
            follower.send("PUT " + merge + "/tasks/0/result", remove(path(0)), WRITER);
            follower.send("POST " + merge + "/commit", "", WRITER).expect(200);
            follower.send("PATCH " + table, "{\"retention\":\"P8D\"}", ADMIN).expect(200);
            follower.send("POST " + table + "/restore", "{\"version\":0}", ADMIN)
                    .expect(200);
        }
        try (Served fresh = serve()) {
            assertThat(fresh.get("/v1/tables/events/history", INGEST).json().findValuesAsText("token"))
                    .containsExactly("ops", "ops", "nightly", "ingest");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "write", "admin"})
    void theEpochOfATokenWithoutANameSkipsNoBatchOfANamedOne(String role) throws IOException {
        Files.writeString(folder.resolve("tokens"), TOKENS + role + " the-token-without-a-name");
        try (Served served = serve()) {
            String table = served.create("events", ADMIN);
            String commit = "POST " + table + "/commits?app=scanner&epoch=";
            served.send(commit + 1, adds(0, 1), INGEST).expect(200);
            served.send(commit + 100, adds(1, 2), UNNAMED).expect(200);

            assertThat(served.send(commit + 2, adds(2, 3), INGEST).problem(409, "conflict"))
                    .contains("without a name");
            assertThat(served.send(commit + 100, adds(1, 2), UNNAMED)
                            .expect(200)
                            .body())
                    .contains("\"skipped\":true");
            assertThat(served.get(table + "/history", INGEST).json().findValuesAsText("token"))
                    .containsExactly("ingest");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "read a-secret-of-some-length table=events",
                "read a-secret-of-some-length tables=",
                "read a-secret-of-some-length tables=a, b",
                "read a-secret-of-some-length tables=*a",
                "read a-secret-of-some-length tables=a tables=b",
                "admin a-secret-of-some-length tables=*",
                "read the-token-of-a-writer"
            })
    void aLimitThatIsNotUnderstoodIsRefused(String line) throws IOException {
        Path file = Files.writeString(folder.resolve("tokens"), TOKENS + line);

        assertThatThrownBy(() -> new Tokens(file))
                .hasMessageContaining("Line 4")
                .hasMessageNotContaining("secret");
    }

    private Served serve() throws IOException {
        Path file = folder.resolve("tokens");
        if (!Files.exists(file)) {
            Files.writeString(file, TOKENS);
        }
        return new Served(folder, config -> config.withTokenFile(file));
    }

    @Test
    void anOldNameTellsTheNewOneOnlyToTokensThatCoverIt() throws IOException {
        try (Served served = serve()) {
            String table = served.create("events", ADMIN);
            served.send("POST " + table + "/rename", "{\"to\":\"lawsuit\"}", ADMIN);

            for (String path : new String[] {table, table + "/files", "/iceberg/v1/namespaces/default/tables/events"}) {
                assertThat(served.get(path, WRITER).body()).contains("renamed").doesNotContain("lawsuit");
            }
            assertThat(served.get(table, ADMIN).expect(404).body()).contains("lawsuit");
        }
    }
}
