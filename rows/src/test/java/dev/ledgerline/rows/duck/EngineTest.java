package dev.ledgerline.rows.duck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineTest {
    /** A worker ends a merge only for a bad request. */
    @Test
    void aBadSettingIsTheFaultOfItsProcessAndNotOfTheRequest() {
        LedgerlineException failure = assertThrows(LedgerlineException.class, () -> Engine.open("4Gi"));

        assertThat(failure.code()).isEqualTo(ErrorCode.INTERNAL);
        assertThat(failure.detail()).contains("LEDGERLINE_ROWS_MEMORY is '4Gi'");
    }

    @Test
    void aConfinedEngineReachesOnlyItsFoldersAndWhatItIsHanded(@TempDir Path folder) throws IOException {
        Path table = Files.createDirectory(folder.resolve("t"));
        Path own = Files.writeString(table.resolve("own.csv"), "n\n1\n");
        Path secret =
                Files.writeString(Files.createDirectory(folder.resolve("t2")).resolve("secret.csv"), "word\n2\n");
        Path link = Files.createSymbolicLink(table.resolve("link.csv"), secret);
        String binding = "SELECT json_serialize_plan('SELECT other FROM ''%s''')::VARCHAR".formatted(secret);

        try (Engine engine = Engine.open()) {
            assertThat(engine.text(binding)).contains("word");
            engine.confineTo(List.of(table));

            assertThat(engine.text(binding)).doesNotContain("word");
            for (Path file : List.of(secret, link, table.resolve("../t2/secret.csv"))) {
                assertThatThrownBy(() -> engine.number("FROM '" + file + "'")).hasMessageContaining("Permission");
            }
            assertThat(engine.withinReach(own)).isEqualTo(own);
            assertThat(engine.number("FROM '" + own + "'")).isEqualTo(1);
            assertThat(engine.number("FROM read_csv('" + engine.withinReach(link) + "')"))
                    .isEqualTo(2);
        }
    }
}
