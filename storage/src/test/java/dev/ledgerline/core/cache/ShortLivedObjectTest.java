package dev.ledgerline.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortLivedObjectTest {
    @Test
    void aCreateSucceedsThoughItsObjectIsDeletedAtOnce(@TempDir Path folder) {
        Store store = Stores.open(folder.toString());
        AtomicInteger number = new AtomicInteger();
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> deleter = CompletableFuture.runAsync(() -> {
            while (!done.get()) {
                store.delete(List.of("notes/deep/" + number.get()));
            }
        });
        try {
            for (; number.get() < 300; number.incrementAndGet()) {
                String name = "notes/deep/" + number.get();
                assertThat(store.create(name, ByteBuffer.allocate(1))).isTrue();
                store.delete(List.of(name));
            }
        } finally {
            done.set(true);
            deleter.join();
        }
    }
}
