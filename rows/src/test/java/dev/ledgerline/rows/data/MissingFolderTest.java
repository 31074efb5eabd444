package dev.ledgerline.rows.data;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingFolderTest {
    @Test
    void theRefusalNamesBothCauses(@TempDir Path store) {
        String location = store.resolve("removed").toString();

        assertThatThrownBy(() -> new TableFolder(location))
                .hasMessageContainingAll(location, "Mount the store", "If the folder was removed");
    }
}
