package dev.ledgerline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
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
}
