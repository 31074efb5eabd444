package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A coordinator on loopback, and a user of it. */
public final class TestCluster implements AutoCloseable {
    public final Coordinator coordinator;
    public final LedgerlineClient client;
    public final Rows rows;
    private final Path folder;

    public TestCluster(Path folder) {
        this(folder, folder.resolve("store").toString());
    }

    public TestCluster(Path folder, String store) {
        this.folder = folder;
        coordinator = Coordinator.start(CoordinatorConfig.of(store, folder.resolve("local"))
                .withListen("127.0.0.1:0")
                .withHeapBytes(512L << 20));
        client = LedgerlineClient.connect(coordinator.url());
        rows = new Rows(client);
    }

    public Path file(String text) {
        try {
            return Files.writeString(Files.createTempFile(folder, "input", ""), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public AppendReport append(String table, String text) {
        return rows.append(table, List.of(file(text)), AppendOptions.DEFAULTS);
    }

    /** Stores a query's rows under a table's folder, commits nothing, and returns the file's location. */
    public String putParquet(String table, String path, String select) {
        try (Engine engine = Engine.open()) {
            Path file = engine.scratch().newPath();
            engine.execute("COPY (" + select + ") TO '" + file + "' (FORMAT parquet)");
            store(table).putFile(path, file);
        }
        return store(table).location() + "/" + path;
    }

    /** Commits a stored file unseen, as a client of the HTTP API can. */
    public void commit(String table, String path, @Nullable String statistics) {
        DataFile file = DataFile.of(path, store(table).size(path)).withStats(statistics);
        client.table(table).commit(Actions.of(List.of(file), List.of()));
    }

    public List<String> select(String sql) {
        return select(sql, At.newest());
    }

    public List<String> select(String sql, At at) {
        List<String> spelled = new ArrayList<>();
        try (Query query = rows.query(Schemas.spelled(sql), at)) {
            query.read(result -> {
                while (result.next()) {
                    spelled.add(result.getString(1));
                }
            });
        }
        return spelled;
    }

    /** What a query reads, which must give these rows. */
    public List<Query.FilesRead> readsFor(String sql, List<String> expected) {
        List<String> found = new ArrayList<>();
        try (Query query = rows.query(Schemas.spelled(sql), At.newest())) {
            List<Query.FilesRead> reads = query.read(result -> {
                while (result.next()) {
                    found.add(result.getString(1));
                }
            });
            assertThat(found).as(sql).isEqualTo(expected);
            return reads;
        }
    }

    public List<String> livePaths(String table) {
        try (Plan plan = client.table(table).withDeletionVectors().plan(PlanRequest.ALL)) {
            return plan.toList().stream().map(DataFile::path).sorted().toList();
        }
    }

    /** Takes a version. */
    public void expireAllButTheNewestVersion(String table) {
        client.table(table).alter(new TableChange(List.of(), Duration.ZERO));
        // A coordinator that was slow to read the store's clock lets versions expire later.
        TableClient named = client.table(table).withDeletionVectors();
        At before = At.version(named.describe().version() - 1);
        long endNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        Throwable refusal;
        do {
            Platform.system().sleep(Duration.ofMillis(2));
            refusal = catchThrowable(() -> named.describe(before));
        } while (refusal == null && System.nanoTime() - endNanos < 0);
        assertThat(refusal).hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
    }

    public Store store(String table) {
        return Stores.open(client.table(table).describe().location());
    }

    /** Everything in the table's folder but its log. */
    public List<String> storedPaths(String table) {
        return store(table).list("", "", 1_000_000).stream()
                .filter(path -> !path.startsWith("_ledgerline/"))
                .toList();
    }

    @Override
    public void close() {
        client.close();
        coordinator.close();
    }
}
