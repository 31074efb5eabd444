package dev.ledgerline.server.iceberg.manifests;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import dev.ledgerline.server.Served;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.iceberg.Client;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second process loads manifests, and its clock is hours off the store's. */
class WrongClockTest {
    private static final long HEAP_BYTES = 256 << 20;

    private record Shifted(Duration error) implements Platform {
        @Override
        public long nowMillis() {
            return Platform.system().nowMillis() + error.toMillis();
        }

        @Override
        public long nanoTime() {
            return Platform.system().nanoTime();
        }

        @Override
        public long randomLong() {
            return Platform.system().randomLong();
        }

        @Override
        public void sleep(Duration duration) {
            Platform.system().sleep(duration);
        }

        @Override
        public Lock newLock() {
            return Platform.system().newLock();
        }
    }

    @Test
    void aSlowClockLengthensNoLag(@TempDir Path folder) {
        try (Served right = new Served(folder)) {
            String table = right.create("t");
            right.send("PATCH " + table, "{\"properties\":{\"iceberg.lag\":\"PT1S\"}}");
            loadingWithClockOff(folder, Duration.ofHours(-5), load -> {
                long first = load.get().path("current-snapshot-id").asLong();
                assertThat(Generation.of(listOf(load.get())).orElseThrow().expiryMillis())
                        .isGreaterThan(System.currentTimeMillis() + Publisher.READABLE_FOR.toMillis());
                right.commit(table, adds(0, 1));

                Served.await(
                        "the lag is up",
                        () -> load.get().path("current-snapshot-id").asLong() > first);
            });
        }
    }

    @Test
    void aFastClockDeletesNoManifestInUse(@TempDir Path folder) {
        try (Served right = new Served(folder)) {
            right.commit(right.create("t"), adds(0, 1));
            ManifestFolders folders =
                    new ManifestFolders(Stores.open(folder.resolve("store/t").toString()));
            Generation inUse = folders.open(System.currentTimeMillis() + 3_600_000, Platform.system());
            Generation expired = folders.open(1000, Platform.system());
            folders.put(expired, "a.avro", ByteBuffer.allocate(1));

            loadingWithClockOff(folder, Duration.ofHours(5), load -> {
                assertThat(load.get().path("current-snapshot-id").asLong()).isEqualTo(1);
                Served.await("the load's sweep", () -> !Files.exists(Path.of(folders.locationOf(expired, "a.avro"))));
            });

            assertThat(folders.isOpen(inUse)).isTrue();
        }
    }

    private static String listOf(JsonNode metadata) {
        return metadata.findValuesAsText("manifest-list").stream()
                .filter(location -> location.endsWith(".list.avro"))
                .findFirst()
                .orElseThrow();
    }

    private static void loadingWithClockOff(Path folder, Duration error, Consumer<Supplier<JsonNode>> test) {
        Platform platform = new Shifted(error);
        try (Resources resources =
                        Resources.of(platform, Cores.pool(2, 8, platform), HEAP_BYTES, LocalDisk.temporary(1 << 30));
                Ledger ledger =
                        Ledger.embedded(Stores.open(folder.resolve("store").toString()), resources);
                ManifestLoads loads = new ManifestLoads(ledger, resources, Admission.forHeap(HEAP_BYTES))) {
            test.accept(() -> {
                try {
                    return Json.mapper()
                            .readTree(loads.load("t", At.newest(), Client.ANY).join())
                            .path("metadata");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }
}
