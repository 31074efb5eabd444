package dev.ledgerline.core.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A directory that cannot say what one of its entries is must not call it absent. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class FailedStatTest {
    private static final int SWAPS = 10_000;
    private static final int LONGEST_PATH = 4095;
    private static final String LONG_STEP = "x".repeat(200);

    @TempDir
    private Path root;

    /** The file must be opened before its stat fails, so it changes places with a link to itself again and again. */
    @Test
    void anObjectIsNeverAbsent() throws Exception {
        Path file = Files.writeString(root.resolve("file"), "x");
        Path loop = Files.createSymbolicLink(root.resolve("loop"), Path.of("slot"));
        Path slot = Files.createLink(root.resolve("slot"), file);
        Store store = DirectoryStore.open(root);
        assertThat(store.size("slot")).isOne();

        FutureTask<Path> swaps = new FutureTask<>(() -> {
            for (int i = 0; i < SWAPS; i++) {
                Files.move(Files.createLink(root.resolve("next"), i % 2 == 0 ? loop : file), slot, ATOMIC_MOVE);
            }
            return slot;
        });
        new Thread(swaps).start();
        try {
            while (!swaps.isDone()) {
                try {
                    assertThat(store.size("slot")).isOne();
                } catch (StoreException failure) {
                    assertThat(failure).hasMessageContaining("slot");
                }
            }
        } finally {
            swaps.get();
        }
    }

    /** Its parent can be listed, but its own path is too long for a stat. */
    @Test
    void aFolderIsNotLeftOut() throws IOException {
        Path parent = root.toRealPath();
        while (parent.resolve(LONG_STEP).toString().length() <= LONGEST_PATH) {
            parent = parent.resolve(LONG_STEP);
        }
        String prefix = root.toRealPath().relativize(parent) + "/";
        Path near = root.resolve("near");
        Files.createDirectories(near.resolve(LONG_STEP));
        Files.createDirectories(Folders.parent(parent));
        Files.move(near, parent);
        try {
            assertThatThrownBy(() -> DirectoryStore.open(root).folders(prefix)).isInstanceOf(StoreException.class);
        } finally {
            Files.move(parent, near);
        }
    }
}
