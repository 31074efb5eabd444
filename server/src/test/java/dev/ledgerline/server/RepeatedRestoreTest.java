package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedRestoreTest {
    @Test
    void itGetsItsVersionThoughTheRestoredOneCanNoLongerBeRead(@TempDir Path folder) throws IOException {
        try (Served served = new Served(folder)) {
            String table = served.create("t");
            for (int i = 0; i < 8; i++) {
                served.commit(table, adds(i, i + 1));
            }
            assertThat(restore(served)).isEqualTo(9);
            served.send("POST " + table + "/checkpoints", "").expect(200);
        }
        try (Stream<Path> files = Files.walk(folder)) {
            Files.writeString(
                    files.filter(file -> file.endsWith("000000000001")
                                    && file.toString().contains("/log/"))
                            .findFirst()
                            .orElseThrow(),
                    "damaged");
        }

        try (Served served = new Served(folder)) {
            served.get("/v1/tables/t?version=7").problem(500, "corrupt");
            assertThat(restore(served)).isEqualTo(9);
        }
    }

    private static long restore(Served served) {
        return served.send("POST /v1/tables/t/restore", "{\"version\":7}", "Idempotency-Key: k")
                .version();
    }
}
