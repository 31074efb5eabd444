package dev.ledgerline.rows.rewrite;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.EntryChecksum;
import dev.ledgerline.api.Json;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.rows.duck.Engine;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups the small files of a plan into batches to pack. They are sorted in DuckDB, which spills, so the plan may be of
 * any length. Within a partition they keep their order of arrival, which keeps the new files' time ranges narrow.
 */
final class SmallFiles {
    private static final int MAX_BATCH_FILES = 20_000;
    private static final int PURGED_AT_ONE_IN = 20;
    private static final TypeReference<Map<String, @Nullable String>> PARTITION = new TypeReference<>() {};

    private final long targetBytes;
    private final long fullBinBytes;
    private final Consumer<List<DataFile>> packer;

    /** Files of one partition, which are packed together. */
    private final List<DataFile> bin = new ArrayList<>();

    private final List<DataFile> batch = new ArrayList<>();
    private String partitionText = "";
    private Map<String, @Nullable String> partition = Map.of();
    private long binBytes;
    private long batchBytes;

    private SmallFiles(long targetBytes, long fullBinBytes, Consumer<List<DataFile>> packer) {
        this.targetBytes = targetBytes;
        this.fullBinBytes = fullBinBytes;
        this.packer = packer;
    }

    /**
     * Passes on batches that hold at most one bin of each partition. The engine is busy until the last has returned.
     */
    static void forEachBatch(
            Engine engine,
            TableClient table,
            Iterable<DataFile> plan,
            long version,
            long targetBytes,
            long fullBinBytes,
            Consumer<List<DataFile>> packer) {
        String files = engine.fill(
                "part VARCHAR, arrived BIGINT, path VARCHAR, size BIGINT, root VARCHAR, vector VARCHAR, checksum BIGINT",
                rows -> {
                    for (DataFile file : plan) {
                        DeletionVector vector = file.deletionVector();
                        // Two files of half the target would not make a better one.
                        if (file.size() < targetBytes / 2 || isWorthPurging(file)) {
                            String partition = new String(Json.toBytes(file.partitionValues()), StandardCharsets.UTF_8);
                            rows.beginRow().append(partition).append(file.modificationTime());
                            rows.append(file.path())
                                    .append(file.size())
                                    .append(file.root())
                                    .append(vector == null ? null : vector.toJson())
                                    .append(Objects.requireNonNullElse(file.crc32c(), EntryChecksum.NONE))
                                    .endRow();
                        }
                    }
                });
        Arrivals.fillIn(engine, files, table, version);
        SmallFiles bins = new SmallFiles(targetBytes, fullBinBytes, packer);
        String sorted = engine.keep("FROM " + files + " ORDER BY part, arrived, version, path");
        if (!engine.tryStream("FROM " + sorted, bins::addAll)) {
            engine.read("FROM " + sorted, bins::addAll);
        }
        bins.closeBin(true);
    }

    /** The plan has {@code numRecords} only while the table's vectors are on. Afterwards each of them goes. */
    private static boolean isWorthPurging(DataFile file) {
        return file.deletedRows() > 0
                && (file.stats() == null
                        || file.deletedRows() * PURGED_AT_ONE_IN >= FileStatistics.rowsIn(file.stats()));
    }

    private void addAll(ResultSet rows) throws SQLException {
        while (rows.next()) {
            add(rows);
        }
    }

    private void add(ResultSet row) throws SQLException {
        if (!row.getString(1).equals(partitionText)) {
            closeBin(false);
            partitionText = row.getString(1);
            partition = parse(partitionText);
        }
        bin.add(new DataFile(
                row.getString(3),
                row.getLong(4),
                row.getLong(2),
                partition,
                null,
                true,
                row.getString(5),
                Map.of(),
                DeletionVector.parse(row.getString(6)),
                row.getLong(7) == EntryChecksum.NONE ? null : row.getLong(7)));
        binBytes += row.getLong(4);
        if (binBytes >= fullBinBytes || bin.size() == MAX_BATCH_FILES) {
            closeBin(true);
        }
    }

    private void closeBin(boolean endsBatch) {
        if (bin.size() > 1 || bin.stream().anyMatch(file -> file.deletedRows() > 0)) {
            batch.addAll(bin);
            batchBytes += binBytes;
        }
        bin.clear();
        binBytes = 0;
        if (!batch.isEmpty() && (endsBatch || batchBytes >= targetBytes || batch.size() >= MAX_BATCH_FILES)) {
            packer.accept(List.copyOf(batch));
            batch.clear();
            batchBytes = 0;
        }
    }

    static Map<String, @Nullable String> parse(String partition) {
        try {
            return Json.mapper().readValue(partition, PARTITION);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
