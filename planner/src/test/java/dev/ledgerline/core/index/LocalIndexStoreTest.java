package dev.ledgerline.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalIndexStoreTest {
    @Test
    void aFileThatWasCutShortCanBeCreatedAgain(@TempDir Path folder) throws IOException {
        try (LocalDisk disk = LocalDisk.open(folder, 1 << 20)) {
            Store store = new LocalIndexStore(disk);
            String name = new RunId(1, 2, 3).objectName("index-a");
            store.create(name, ByteBuffer.allocate(100));
            try (Stream<Path> files = Files.list(folder.resolve("ledgerline-indexes"))) {
                Files.write(files.findAny().orElseThrow(), new byte[10]);
            }

            assertThat(store.read(name)).isNull();
            assertThat(store.create(name, ByteBuffer.allocate(100))).isTrue();
        }
    }
}
