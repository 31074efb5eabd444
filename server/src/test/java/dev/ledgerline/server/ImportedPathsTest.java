package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportedPathsTest {
    private static final String TABLE = "/v1/tables/imported";

    @Test
    void aFileNeverTakesThePlaceOfOneWithTheSamePathUnderTheOtherFolder(@TempDir Path folder) {
        String root = "\"root\":\"" + folder.resolve("old") + "\",";
        String imported = adds(0, 1).replace("\"size\"", root + "\"size\"");
        String own = adds(1, 2);
        try (Served served = new Served(folder)) {
            served.send("PUT " + TABLE, "{" + root + Served.DEFINITION.substring(1))
                    .expect(201);
            served.commit(TABLE, imported + own);

            for (String clash : new String[] {adds(0, 400), own.replace("\"size\"", root + "\"size\"")}) {
                assertThat(served.send("POST " + TABLE + "/commits", clash).problem(409, "conflict"))
                        .contains("names another file");
            }

            assertThat(served.commit(TABLE, imported + own)).isEqualTo(2);
            served.commit(TABLE, Served.remove(Served.path(0)));
            assertThat(served.commit(TABLE, adds(0, 1))).isEqualTo(4);
        }
    }
}
