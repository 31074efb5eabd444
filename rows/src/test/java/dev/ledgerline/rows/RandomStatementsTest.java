package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import dev.ledgerline.s3.S3Server;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the same random statements on a table and on a plain DuckDB table. {@code -Dseed} and {@code -Dsteps} vary them.
 */
class RandomStatementsTest {
    private static final long SEED = Long.getLong("seed", 6);
    private static final int STEPS = Integer.getInteger("steps", 40);

    private final Random random = new Random(SEED);
    private final AwkwardRows awkward = new AwkwardRows(random);

    /** The name of a copy of the model at each version. */
    private final TreeMap<Long, String> versions = new TreeMap<>();

    @AutoClose
    private final Engine model = Engine.open();

    @AutoClose
    private TestCluster cluster;

    private TableClient table;

    @TempDir
    private Path folder;

    @Test
    void everyVersionInADirectoryHasTheRowsOfAPlainTableThoughWorkersAreKilled() throws InterruptedException {
        cluster = new TestCluster(folder);
        run(STEPS, Map.of());
    }

    @Test
    void everyVersionInS3HasTheRowsOfAPlainTableThoughWorkersAreKilled() throws InterruptedException {
        cluster = new TestCluster(folder, S3Server.shared().newLocation());
        run(STEPS / 2, S3Server.shared().environment());
    }

    private void run(int steps, Map<String, String> environment) throws InterruptedException {
        table = cluster.client.create("t", AwkwardRows.TABLE);
        model.execute("CREATE TABLE t (" + AwkwardRows.DECLARATIONS + ")");
        remember();
        try (DoomedWorkers workers = new DoomedWorkers(cluster.coordinator.url(), environment, folder, SEED)) {
            for (int step = 0; step < steps || (workers.kills.get() < 2 && step < 10 * steps); step++) {
                String statement = step();
                assertThat(cluster.select("FROM t"))
                        .as("seed %s, step %s: %s", SEED, step, statement)
                        .isEqualTo(Schemas.rows(model, "FROM t"));
                remember();
            }
            assertThat(workers.kills).hasValueGreaterThan(1);
            System.out.printf(
                    "%s versions, %s tasks by workers, %s kills%n",
                    versions.lastKey(), workers.finishedTasks, workers.kills);
        }
        table.vacuum(false, path -> {});
        for (long version = 0; version <= versions.lastKey(); version++) {
            assertThat(cluster.select("FROM t", At.version(version)))
                    .as("seed %s, version %s", SEED, version)
                    .isEqualTo(Schemas.rows(
                            model, "FROM " + versions.ceilingEntry(version).getValue()));
        }
        assertOnlyLiveFilesOutlastTheRetention();
    }

    private void assertOnlyLiveFilesOutlastTheRetention() {
        cluster.rows.delete("t", "false", RewriteOptions.DEFAULTS);
        table.alter(new TableChange(List.of(), Duration.ZERO));
        append();
        table.vacuum(false, path -> {});
        // A killed worker's list of files that it never came to store is kept for an hour, in case it was only slow.
        assertThat(cluster.storedPaths("t"))
                .filteredOn(path -> !path.matches("_staging/([^/]+/stored|write)-[^/]+"))
                .isEqualTo(cluster.livePaths("t"));
        assertThat(cluster.select("FROM t")).isEqualTo(Schemas.rows(model, "FROM t"));
    }

    private String step() {
        return switch (random.nextInt(14)) {
            case 0, 1, 2, 3 -> append();
            case 4, 5, 6, 7 -> merge();
            case 8, 9, 10 -> delete();
            case 11 -> "optimize " + cluster.rows.optimize("t", null, 1 + random.nextInt(20_000), null);
            case 12 -> restore();
            default -> addColumn();
        };
    }

    private String append() {
        String rows = awkward.select(
                random.ints(1 + random.nextInt(12), 0, 60).boxed().toList());
        cluster.rows.append("t", List.of(AwkwardRows.saveParquet(model, rows)), AppendOptions.DEFAULTS);
        return apply("INSERT INTO t BY NAME " + rows);
    }

    private String merge() {
        List<String> keys = List.of(
                        List.of("id"), List.of("id", "region"), List.of("kg", "id"), List.of("note", "id", "seen"))
                .get(random.nextInt(4));
        String rows = awkward.select(random.ints(0, 60)
                .distinct()
                .limit(1 + random.nextInt(20))
                .boxed()
                .toList());
        if (random.nextBoolean()) {
            rows = "SELECT * EXCLUDE (fee, box) FROM (" + rows + ")";
        }
        cluster.rows.merge("t", AwkwardRows.saveParquet(model, rows), keys, TextOptions.DEFAULTS, tasks());
        return apply(
                "MERGE INTO t USING (%s) s USING (%s) WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME"
                        .formatted(rows, String.join(", ", keys)));
    }

    private String delete() {
        String condition = "(" + awkward.condition(2) + ") AND id % 3 = " + random.nextInt(3);
        cluster.rows.delete("t", condition, tasks());
        return apply("DELETE FROM t WHERE " + condition);
    }

    private String restore() {
        long version = versions.ceilingKey(random.nextLong(versions.lastKey() + 1));
        table.restore(version, CommitOptions.NONE);
        return apply("DELETE FROM t; INSERT INTO t BY NAME FROM " + versions.get(version));
    }

    private String addColumn() {
        String name = "added" + versions.lastKey();
        table.alter(new TableChange(Schemas.fields(name + " long"), null));
        return apply("ALTER TABLE t ADD " + name + " BIGINT");
    }

    private RewriteOptions tasks() {
        return new RewriteOptions(false, 1 + random.nextInt(6), false, null);
    }

    private String apply(String statement) {
        model.execute(statement);
        return statement;
    }

    private void remember() {
        versions.putIfAbsent(table.describe().version(), model.keep("FROM t"));
    }
}
