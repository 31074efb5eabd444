package dev.ledgerline.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.Position;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedNameChangesTest {
    private static final String DROP = "DELETE /v1/tables/t";
    private static final String RENAME = "POST /v1/tables/t/rename";
    private static final String KEY = "Idempotency-Key: k";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({DROP + ",false", DROP + ",true", RENAME + ",false", RENAME + ",true"})
    void oneThatFoundNoTableNeverTakesTheNext(String request, boolean wasUsed) {
        try (Served served = new Served(folder)) {
            if (wasUsed) {
                served.create("t");
                served.send(DROP, "").expect(204);
            }
            served.send(request, bodyOf(request), KEY).expect(404);
            String table = served.create("t");

            served.send(request, bodyOf(request), KEY).expect(404);
            served.get(table).expect(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, RENAME})
    void norItsOwnWhenThatComesBackToTheName(String request) {
        try (Served served = new Served(folder)) {
            String id = "Ledgerline-Table-Id: "
                    + served.get(served.create("t")).headers().get("ledgerline-table-id");
            served.send(RENAME, bodyOf(RENAME)).expect(204);
            served.create("t");
            served.send(request, bodyOf(request), KEY, id).expect(404);
            served.send(DROP, "").expect(204);
            served.send("POST /v1/tables/u/rename", "{\"to\":\"t\"}").expect(204);

            served.send(request, bodyOf(request), KEY, id).expect(404);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, RENAME})
    void oneWithAPositionThatTheLogLacksIsRefused(String request) {
        try (Served served = new Served(folder)) {
            Position end =
                    Position.parse(served.get(served.create("t")).headers().get("ledgerline-position"));
            Position beyond = new Position(end.incarnation(), end.slot() + 100, end.digest());

            assertThat(served.send(request, bodyOf(request), Position.HEADER + ": " + beyond)
                            .problem(500, "corrupt"))
                    .contains("position");
        }
    }

    private static String bodyOf(String request) {
        return request.equals(RENAME) ? "{\"to\":\"u\"}" : "";
    }
}
