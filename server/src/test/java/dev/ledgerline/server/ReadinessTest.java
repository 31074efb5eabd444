package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
    @TempDir
    Path folder;

    @Test
    void coordinatorsThatStartTogetherAreReadyAndListEachOther() {
        try (Served first = new Served(folder);
                Served second = new Served(folder)) {
            Served.await(
                    "both are ready",
                    () -> first.get("/v1/members").json().findValues("ready").stream()
                                    .filter(JsonNode::asBoolean)
                                    .count()
                            == 2);

            second.get("/ready").expect(200);
            Reply members = first.get("/v1/members");
            assertThat(members.json().findValuesAsText("url")).containsExactlyInAnyOrder(first.url(), second.url());
            assertThat(members.headers().get("ledgerline-members")).isNotEmpty();
            assertThat(first.get("/health").headers().get("ledgerline-member"))
                    .isEqualTo(members.json().get("self").asText());
        }
    }

    @Test
    void aRequestForAnotherProcessIsNotServed() {
        try (Served served = new Served(folder)) {
            String id = served.get("/health").headers().get("ledgerline-member");

            served.send("PUT /v1/tables/t", Served.DEFINITION, "Ledgerline-Member: 0")
                    .expect(503);
            served.create("t", "Ledgerline-Member: " + id);
        }
    }

    @Test
    void oneThatJoinsAWarmPeerRehearsesItsPlansBeforeItIsReady() {
        try (Served first = new Served(folder)) {
            String table = first.create("t");
            first.commit(table, Served.adds(0, 100));
            first.get(table + "/files?where=" + Served.encode("id = 7")).expect(200);
            first.get(table + "/files?where=" + Served.encode("no such = column"))
                    .expect(400);
            first.coordinator().members().setWarm();
            Served.await(
                    "the first is ready",
                    () -> first.coordinator().members().self().isReady());

            try (Served second = new Served(folder)) {
                Served.await("the second is ready", () -> {
                    Reply reply = second.get("/ready");
                    return reply.status() == 200 && reply.headers().get("ledgerline-avoid") == null;
                });

                assertThat(second.get("/internal/plans").json().findValuesAsText("where"))
                        .contains("id = 7");
                assertThat(second.get(table).version()).isEqualTo(1);
            }
        }
    }
}
