package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Position;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PositionsTest {
    private static final String HEADER = "ledgerline-position";

    @TempDir
    Path folder;

    @Test
    void repliesGiveAPositionThatEveryCoordinatorAccepts() {
        try (Served one = new Served(folder);
                Served other = new Served(folder)) {
            String table = one.create("t");
            Position seen = positionIn(one.get(table));
            for (int i = 0; i < 6; i++) {
                Served writer = i % 2 == 0 ? one : other;
                Position next = positionIn(writer.send(
                        "POST " + table + "/commits", adds(i, i + 1), "Idempotency-Key: " + i, header(seen)));
                assertThat(next.slot()).isGreaterThan(seen.slot());
                seen = next;
            }
            for (String route :
                    List.of("", "?version=1", "/files", "/history", "/commits/2", "/changes?from=1", "/merges")) {
                assertThat(positionIn(other.get(table + route, header(seen))).slot())
                        .isGreaterThanOrEqualTo(seen.slot());
            }
        }
    }

    @Test
    void aRefusalSaysWhatIsWrongWithThePositionAndStopsNothing() {
        try (Served served = new Served(folder)) {
            String table = served.create("t");
            String commit = "POST " + table + "/commits";
            Position seen = positionIn(served.get(table));
            Position ahead = new Position(seen.incarnation(), seen.slot() + 1000, seen.digest());
            Position astray = new Position(seen.incarnation(), seen.slot(), ~seen.digest());

            for (Position unknown : List.of(ahead, astray)) {
                for (Reply refusal : List.of(
                        served.get(table + "/files", header(unknown)),
                        served.send(commit, adds(0, 1), header(unknown)))) {
                    assertThat(refusal.problem(500, "corrupt")).contains(unknown.toString(), "recover");
                    assertThat(refusal.json().path("position").asText()).isEqualTo("unknown");
                }
            }
            Reply stale = served.send(commit, adds(0, 1), "Idempotency-Key: k", header(new Position("other", 1, 1)));
            stale.problem(503, "outcome_unknown");
            assertThat(stale.json().path("position").asText()).isEqualTo("stale");
            served.get(table, HEADER + ": 12").problem(400, "bad_request");
            served.send(commit, adds(0, 1), "Idempotency-Key: k", header(seen), "Ledgerline-Age-Ms: 86400001")
                    .problem(503, "outcome_unknown");

            assertThat(served.commit(table, adds(0, 1), "Idempotency-Key: k", header(seen)))
                    .isOne();
        }
    }

    private static Position positionIn(Reply reply) {
        Position position = Position.parse(reply.expect(200).headers().get(HEADER));
        assertThat(position).isNotNull();
        return position;
    }

    private static String header(Position position) {
        return HEADER + ": " + position;
    }
}
