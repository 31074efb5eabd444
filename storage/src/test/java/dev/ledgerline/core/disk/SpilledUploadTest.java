package dev.ledgerline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpilledUploadTest {
    @AutoClose
    private final TestResources owner = TestResources.inline(256L << 20);

    @ParameterizedTest(name = "while it is sent: {0}")
    @ValueSource(booleans = {false, true})
    void anObjectThatTheLocalDiskDamagesIsNotStored(boolean whileSent) {
        Store store = new ForwardingStore(new MemoryStore()) {
            @Override
            public void putFile(String name, Path source) {
                assertThat(whileSent).as("sent although it was damaged").isTrue();
                assertThat(owner.damageSpills(70_000)).isTrue();
                inner.putFile(name, source);
            }
        };
        try (Upload upload = new SpilledUpload(store, "run", owner.resources().disk(), CacheFile::delete, () -> {})) {
            upload.write(ByteBuffer.allocate(100_000));
            if (!whileSent) {
                assertThat(owner.damageSpills(70_000)).isTrue();
            }

            assertThatThrownBy(upload::finish).hasMessageContaining("not as it was written");
        }
        assertThat(store.size("run")).isNegative();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneWhoseFileIsRemovedOrReplacedUnderItsOpenHandle(boolean isReplaced) {
        Store store = new ForwardingStore(new MemoryStore()) {
            @Override
            public void putFile(String name, Path source) {
                assertThatNoException().isThrownBy(() -> {
                    Files.delete(source);
                    if (isReplaced) {
                        Files.writeString(source, "an older run");
                    }
                });
                inner.putFile(name, source);
            }
        };
        try (Upload upload = new SpilledUpload(store, "run", owner.resources().disk(), CacheFile::delete, () -> {})) {
            upload.write(ByteBuffer.allocate(100_000));

            assertThatThrownBy(upload::finish).hasMessageContaining("not as it was written");
        }
        assertThat(store.size("run")).isNegative();
    }

    @Test
    void aSpillThatIsCutShortIsNoDamageToTheStore() throws IOException {
        try (Spill spill = owner.resources().disk().newSpill()) {
            spill.create("run", ByteBuffer.allocate(100));
            Files.write(spill.pathOf("run"), new byte[50]);

            assertThatThrownBy(() -> spill.read("run"))
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("not as it was written");
        }
    }

    @Test
    void noSpillHasThePathOfAnEarlierProcesses(@TempDir Path directory) {
        assertThat(firstSpillIn(directory)).isNotEqualTo(firstSpillIn(directory));
    }

    private static Path firstSpillIn(Path directory) {
        try (LocalDisk disk = LocalDisk.open(directory, 1 << 20);
                Spill spill = disk.newSpill()) {
            spill.create("run", ByteBuffer.allocate(1));
            return spill.pathOf("run");
        }
    }
}
