package dev.ledgerline.server.iceberg.manifests;

import static dev.ledgerline.server.Served.adds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders.Generation;
import dev.ledgerline.server.Served;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's own client plans from the manifests of two coordinators that share a store. */
public class ManifestLoadsTest {
    private static Path folder;
    private static Served first;
    private static Served second;

    /** Iceberg's own needs Hadoop. */
    public static final class LocalFiles implements FileIO {
        private static final long serialVersionUID = 1;

        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            throw new AssertionError("A reader wrote " + path);
        }

        @Override
        public void deleteFile(String path) {
            throw new AssertionError("A reader deleted " + path);
        }
    }

    @BeforeAll
    static void start(@TempDir Path temporary) {
        folder = temporary;
        first = new Served(folder);
        second = new Served(folder);
    }

    @AfterAll
    static void stop() {
        second.close();
        first.close();
    }

    @Test
    void aLoadAtAnyCoordinatorHoldsEveryAcknowledgedCommit() {
        String table = first.create("team.busy");
        IntStream.range(0, 4)
                .mapToObj(writer -> CompletableFuture.runAsync(
                        () -> {
                            for (int id = writer * 100; id < writer * 100 + 10; id++) {
                                long version = first.commit(table, adds(id, id + 1));
                                Table loaded = load(id % 2 == 0 ? first : second, "team.busy");
                                assertThat(versionOf(loaded)).isGreaterThanOrEqualTo(version);
                                assertThat(plan(loaded))
                                        .contains(Served.path(id))
                                        .hasSize((int) versionOf(loaded));
                            }
                        },
                        job -> new Thread(job).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Test
    void onlyTheManifestsThatChangedAreWrittenAgain() {
        String table = first.create("reused");
        first.commit(table, adds(0, 3 * Piece.ROWS));
        List<String> before = manifestsOf(load(first, "reused"));
        assertThat(before).hasSize(3);
        List<Path> stored = storedFor("reused");
        load(first, "reused");
        assertThat(storedFor("reused")).isEqualTo(stored);

        first.commit(table, Served.remove(Served.path(7)));
        Table loaded = load(first, "reused");

        assertThat(manifestsOf(loaded)).hasSize(3).filteredOn(before::contains).hasSize(2);
        assertThat(plan(loaded)).hasSize(3 * Piece.ROWS - 1).doesNotContain(Served.path(7));
        assertThat(plan(loaded, Expressions.equal("id", 9000))).containsExactly(Served.path(9000));
        assertThat(plan(loaded, Expressions.equal("day", "2026-12-02"))).hasSize(Piece.ROWS - 1);
    }

    @Test
    void aLargeTableIsRefusedUntilItStatesALag() {
        String table = first.create("large");
        int files = (int) ManifestLoads.MOST_FRESH_FILES + 1;
        first.commit(table, adds(0, files).replace("\"numRecords\"", "\"conforms\":true,\"numRecords\""));

        assertThatThrownBy(() -> load(first, "large"))
                .hasMessageContainingAll("200001 files", "ledgerline optimize large", "iceberg.lag=");
        assertThat(storedFor("large")).isEmpty();

        first.send("PATCH " + table, "{\"properties\":{\"iceberg.lag\":\"1h\"}}")
                .expect(400);
        setLag(table, "PT1H");
        assertThat(plan(load(first, "large"), Expressions.greaterThanOrEqual("id", files - 2)))
                .hasSize(2);
        assertThat(versionOf(load(first, "large@1"))).isEqualTo(1);
    }

    @Test
    void allCoordinatorsServeOnePublicationUntilItsLagIsUp() {
        String table = first.create("lagging");
        long shown = setLag(table, "PT1H");
        assertThat(versionOf(load(first, "lagging"))).isEqualTo(shown);
        first.commit(table, adds(0, 2));
        assertThat(versionOf(load(second, "lagging"))).isEqualTo(shown);

        long newest = setLag(table, "PT1S");
        Served.await("the lag is up", () -> versionOf(load(second, "lagging")) == newest);

        assertThat(plan(load(first, "lagging"))).hasSize(2);
    }

    @Test
    void aLagThatIsStatedAgainBringsNoEarlierVersionBack() {
        String table = first.create("again");
        setLag(table, "PT1H");
        load(first, "again");
        long fresh = first.send("PATCH " + table, "{\"properties\":{\"iceberg.lag\":null}}")
                .version();
        assertThat(versionOf(load(first, "again"))).isEqualTo(fresh);

        setLag(table, "PT1H");

        assertThat(versionOf(load(second, "again"))).isGreaterThanOrEqualTo(fresh);
    }

    @Test
    void aLagEndsBeforeVacuumCanTakeItsFiles() {
        String table = first.create("brief");
        first.send("PATCH " + table, "{\"retention\":\"PT2S\"}").expect(200);
        first.commit(table, adds(0, 2));
        long shown = setLag(table, "P1D");
        load(first, "brief");
        first.commit(table, Served.remove(Served.path(0)));

        Served.await(
                "the version has expired",
                () -> first.get(table + "?version=" + shown).status() == 410);

        assertThat(plan(load(second, "brief"))).containsExactly(Served.path(1));
    }

    @Test
    void manifestsThatWereAllDeletedAreWrittenAgain() {
        for (String name : List.of("wiped", "wiped_lagging")) {
            String table = first.create(name);
            first.commit(table, adds(0, 2));
            if (name.endsWith("lagging")) {
                setLag(table, "PT1H");
            }
            load(first, name);
            load(second, name);

            foldersOf(name).deleteAll();

            assertThat(storedFor(name)).isEmpty();
            assertThat(plan(load(first, name))).hasSize(2);
            assertThat(plan(load(second, name))).hasSize(2);
        }
    }

    @Test
    void loadsAndVacuumDeleteWhatHasExpired() {
        String table = first.create("swept");
        first.commit(table, adds(0, 2));
        List<Path> expired = expiredGenerationIn("swept");
        Table loaded = load(first, "swept");
        Served.await("the load's sweep", () -> expired.stream().noneMatch(Files::exists));
        List<Path> current = storedFor("swept");

        expiredGenerationIn("swept");
        first.send("POST " + table + "/vacuum", "").expect(200);

        assertThat(storedFor("swept")).isEqualTo(current);
        assertThat(plan(loaded)).hasSize(2);
        assertThat(first.send("POST " + table + "/verify", "").expect(200).body())
                .contains("\"problems\":[]");
    }

    @Test
    void aRenamedTableKeepsItsManifestsAndANewOneOfItsNameGetsNone() {
        String table = first.create("before");
        first.commit(table, adds(0, 2));
        load(first, "before");
        first.send("POST " + table + "/rename", "{\"to\":\"after\"}");
        assertThatThrownBy(() -> load(first, "before")).hasMessageContaining("before");
        first.commit(first.create("before"), adds(5, 6));

        assertThat(plan(load(first, "after"))).hasSize(2);
        assertThat(plan(load(first, "before"))).containsExactly(Served.path(5));
        first.send("DELETE /v1/tables/after", "");
        assertThatThrownBy(() -> load(first, "after")).hasMessageContaining("after");
    }

    @Test
    void aFileWhoseRowsCannotBeCountedStopsTheLoad() {
        first.commit(first.create("uncounted"), adds(0, 1).replace("\"numRecords\":1,", ""));

        assertThatThrownBy(() -> load(first, "uncounted")).hasMessageContainingAll(Served.path(0), "numRecords");
    }

    private static List<Path> expiredGenerationIn(String table) {
        List<Path> before = storedFor(table);
        ManifestFolders folders = foldersOf(table);
        Generation old = folders.open(1000, Platform.system());
        folders.put(old, "a.avro", ByteBuffer.allocate(1));
        folders.put(old, "a.metadata.json", ByteBuffer.allocate(1));
        folders.putPointer("key", old, ByteBuffer.allocate(1));
        return storedFor(table).stream().filter(file -> !before.contains(file)).toList();
    }

    private static ManifestFolders foldersOf(String table) {
        return new ManifestFolders(Stores.open(folder.resolve("store/" + table).toString()));
    }

    private static List<Path> storedFor(String table) {
        Path root = folder.resolve("store/" + table + "/_ledgerline/iceberg/manifests");
        try (Stream<Path> all = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
            return all.filter(Files::isRegularFile).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long setLag(String table, String lag) {
        return first.send("PATCH " + table, "{\"properties\":{\"iceberg.lag\":\"" + lag + "\"}}")
                .version();
    }

    private static Table load(Served served, String table) {
        try (RESTCatalog catalog = new RESTCatalog()) {
            catalog.initialize(
                    "test",
                    Map.of(
                            "uri",
                            served.url() + "/iceberg",
                            "warehouse",
                            "manifests",
                            "io-impl",
                            LocalFiles.class.getName()));
            return catalog.loadTable(TableIdentifier.parse(table.contains(".") ? table : "default." + table));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long versionOf(Table table) {
        return table.currentSnapshot().snapshotId();
    }

    private static List<String> manifestsOf(Table table) {
        return table.currentSnapshot().allManifests(table.io()).stream()
                .map(ManifestFile::path)
                .toList();
    }

    private static List<String> plan(Table table) {
        return plan(table, Expressions.alwaysTrue());
    }

    private static List<String> plan(Table table, Expression filter) {
        List<String> names = new ArrayList<>();
        try (var tasks = table.newScan().filter(filter).planFiles()) {
            tasks.forEach(task ->
                    names.add(Path.of(task.file().location()).getFileName().toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return names;
    }
}
