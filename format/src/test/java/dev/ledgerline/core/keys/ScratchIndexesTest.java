package dev.ledgerline.core.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchIndexesTest {
    @TempDir
    Path folder;

    @Test
    void theIntactBytesOfAnotherSortsSpillAreRefused() throws IOException {
        try (Resources resources = Resources.open(64 << 20, folder, 64 << 20);
                ScratchIndexes first = new ScratchIndexes(resources);
                ScratchIndexes second = new ScratchIndexes(resources)) {
            write(first, 6);
            Path stale = spills().get(0);
            KeyIndex index = write(second, 5);
            assertThat(spills()).hasSize(2);
            for (Path spill : spills()) {
                Files.write(spill, Files.readAllBytes(stale));
            }

            assertThatThrownBy(() -> index.cursor().next()).hasMessageContaining("not as it was written");
        }
    }

    private static KeyIndex write(ScratchIndexes scratch, int row) {
        return scratch.write(0, out -> {
            try (PostingWriter writer = out.writer(0)) {
                writer.add(1, row);
            }
        });
    }

    private List<Path> spills() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith("scratch-"))
                    .toList();
        }
    }
}
