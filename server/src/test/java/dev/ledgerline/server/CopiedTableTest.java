package dev.ledgerline.server;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a table has its id. Beside its original on one coordinator, each answers for itself. */
class CopiedTableTest {
    private static final String ORIGINAL = "/v1/tables/original";
    private static final String COPY = "/v1/tables/copy";

    private Served served;

    @BeforeEach
    void serveBoth(@TempDir Path folder) throws IOException {
        try (Served before = new Served(folder)) {
            before.commit(before.create("original"), adds(0, 1));
        }
        Path original = folder.resolve("store/original");
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, original.resolveSibling("copy").resolve(original.relativize(path)));
            }
        }
        // As migration names two folders of format 2, of which one is a copy of the other.
        Store store = Stores.open(folder.resolve("store").toString());
        CatalogRecord first = Envelope.CATALOG.read(store, Catalog.nameOf("original", 0), CatalogRecord.class);
        Placement placement = new Placement("copy", first.placement().incarnation());
        Envelope.CATALOG.create(
                store, Catalog.nameOf("copy", 0), CatalogRecord.binding("copy", null, placement, first.tableId(), ""));
        served = new Served(folder);
    }

    @AfterEach
    void stop() {
        served.close();
    }

    @Test
    void mergesWithOneKeyHaveTheirOwnFiles() {
        // Each takes one slot, but only the commit makes a version.
        served.send("POST " + ORIGINAL + "/merges", "{\"tasks\":1}");
        served.commit(COPY, adds(2, 5));

        for (String table : List.of(ORIGINAL, COPY)) {
            JsonNode merge = served.send("POST " + table + "/merges", "{\"tasks\":1}", "Idempotency-Key: nightly")
                    .json();
            assertThat(paths(table + "/merges/" + merge.get("id").asText() + "/tasks/0"))
                    .hasSize(merge.get("files").asInt())
                    .containsExactlyInAnyOrderElementsOf(paths(table + "/files"));
        }
    }

    @Test
    void icebergSnapshotsHaveTheColumnsOfTheirOwnTable() {
        served.send("PATCH " + ORIGINAL, "{\"addColumns\":[{\"name\":\"late\",\"type\":\"long\"}]}")
                .expect(200);
        served.commit(COPY, adds(1, 2));

        assertThat(schemasOfSnapshots("original")).hasSize(2);
        assertThat(schemasOfSnapshots("copy")).hasSize(1);
    }

    private List<String> paths(String route) {
        return served.get(route)
                .expect(200)
                .body()
                .lines()
                .filter(line -> line.contains("\"path\""))
                .map(line -> line.replaceFirst(".*\"path\":\"([^\"]*)\".*", "$1"))
                .toList();
    }

    private List<String> schemasOfSnapshots(String table) {
        return served
                .get("/iceberg/v1/namespaces/default/tables/" + table)
                .expect(200)
                .json()
                .at("/metadata/snapshots")
                .findValuesAsText("schema-id")
                .stream()
                .distinct()
                .toList();
    }
}
