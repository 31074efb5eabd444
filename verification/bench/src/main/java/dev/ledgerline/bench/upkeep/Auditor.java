package dev.ledgerline.bench.upkeep;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Follows the table's commits, and works out the rows of each version from its files. It reads every file that Ledgerline
 * wrote, once and with plain DuckDB, and compares the plans of the versions that removed any. For one thread.
 */
final class Auditor implements ChangeListener {
    static final String PACKING = "optimize";

    private final TableClient table;
    private final TableFolder folder;
    private final Engine engine;
    private final Deque<Commit> unread = new ArrayDeque<>();
    private final Map<String, Digest> live = new HashMap<>();
    private final Map<String, Long> packedAt = new HashMap<>();
    private final Map<String, Long> bytesByOperation = new HashMap<>();
    private final List<Digest> versions = new ArrayList<>(List.of(Digest.NONE));
    private final List<String> faults = new ArrayList<>();

    private record Commit(CommitInfo info, List<DataFile> added, List<String> removed) {}

    Auditor(TableClient table, TableFolder folder, Engine engine) {
        this.table = table;
        this.folder = folder;
        this.engine = engine;
    }

    void catchUp() {
        table.changes(version(), null, Duration.ZERO, this);
        while (!unread.isEmpty()) {
            read(unread.remove());
        }
    }

    long version() {
        return versions.size() - 1L;
    }

    long bytesWrittenBy(String operation) {
        return bytesByOperation.getOrDefault(operation, 0L);
    }

    Set<String> packedPaths() {
        return packedAt.keySet();
    }

    List<String> faults(Model model, List<Corrections.Planned> merges) {
        List<String> all = new ArrayList<>(faults);
        List<Digest> expected = model.versions(version());
        IntStream.range(0, versions.size())
                .filter(version -> !versions.get(version).equals(expected.get(version)))
                .findFirst()
                .ifPresent(version -> all.add("Version %s has %s, and the model %s."
                        .formatted(version, versions.get(version), expected.get(version))));
        for (Corrections.Planned merge : merges) {
            merge.paths().stream()
                    .map(path -> packedAt.getOrDefault(path, Long.MAX_VALUE))
                    .filter(version -> version <= merge.openAt())
                    .findAny()
                    .ifPresent(version -> all.add("Version %s packed files of the merge of version %s."
                            .formatted(version, merge.readVersion())));
        }
        return all;
    }

    @Override
    public void commit(CommitInfo commit) {
        unread.add(new Commit(commit, new ArrayList<>(), new ArrayList<>()));
    }

    @Override
    public void add(DataFile file) {
        unread.getLast().added.add(file);
    }

    @Override
    public void remove(String path, boolean dataChange) {
        unread.getLast().removed.add(path);
    }

    private void read(Commit commit) {
        long version = commit.info.version();
        boolean isPacking = commit.info.operation().equals(PACKING);
        Digest rows = versions.get(versions.size() - 1);
        for (String path : commit.removed) {
            rows = rows.minus(Objects.requireNonNull(live.remove(path), path));
            if (isPacking) {
                packedAt.put(path, version);
            }
        }
        for (DataFile file : commit.added) {
            Digest own = Ingest.rowsOf(file.path()).orElseGet(() -> read(file, isPacking));
            live.put(file.path(), own);
            rows = rows.plus(own);
            bytesByOperation.merge(commit.info.operation(), file.size(), Long::sum);
        }
        versions.add(rows);
        if (!commit.removed.isEmpty()) {
            try (Plan plan = table.plan(PlanRequest.ALL.at(At.version(version)))) {
                if (!plan.toList().stream()
                        .map(DataFile::path)
                        .sorted()
                        .toList()
                        .equals(live.keySet().stream().sorted().toList())) {
                    faults.add("The plan of version " + version + " has other files than its commits left.");
                }
            }
        }
    }

    private Digest read(DataFile file, boolean isSorted) {
        List<LocalFile> local = folder.fetchUnchecked(List.of(file), engine.scratch());
        String rows = "read_parquet(" + Sql.text(local.get(0).path().toString()) + ", hive_partitioning = false)";
        String descents =
                "SELECT count(*) FROM (SELECT 1 FROM %s QUALIFY shipment_id < lag(shipment_id) OVER (ORDER BY file_row_number))";
        if (isSorted && engine.number(descents.formatted(rows)) > 0) {
            faults.add(file.path() + " is not sorted.");
        }
        // A row with a wrong value spoils the sum.
        Digest digest = engine.list(
                        "SELECT count(*), sum(CASE WHEN %s THEN %s ELSE -1 END)::BIGINT FROM %s"
                                .formatted(Events.isSound(), Digest.SQL, rows),
                        row -> new Digest(row.getLong(1), row.getLong(2)))
                .get(0);
        folder.release(local);
        return digest;
    }
}
