package dev.ledgerline.peers;

import dev.ledgerline.api.Json;
import io.delta.kernel.Snapshot;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.internal.data.DefaultRowBasedColumnarBatch;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.internal.actions.SingleAction;
import io.delta.kernel.internal.types.DataTypeJsonSerDe;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.transaction.DataLayoutSpec;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Writes the base as a Delta table whose version 1 is a checkpoint in parts, with its removal records. */
final class DeltaBase {
    private static final int PART_POSITIONS = 200_000;
    private static final int BATCH_POSITIONS = 2_000;

    private final Scenario scenario;
    private final Engine engine;
    private final String location;
    private final Path log;
    private final int parts;

    DeltaBase(Scenario scenario, Engine engine, Path table) {
        this.scenario = scenario;
        this.engine = engine;
        this.location = table.toString();
        this.log = table.resolve("_delta_log");
        this.parts = 1 + (int) ((scenario.spec().rows() + PART_POSITIONS - 1) / PART_POSITIONS);
    }

    void write() throws IOException {
        Snapshot empty = create();
        DeltaActions actions = new DeltaActions(scenario.table(), SingleAction.CHECKPOINT_SCHEMA);
        writePart(
                0,
                Stream.of(List.of(
                        actions.action("protocol", empty.getProtocol().toRow()),
                        actions.action("metaData", empty.getMetadata().toRow()))));
        IntStream.range(1, parts).parallel().forEach(part -> writePart(part, batches((part - 1L) * PART_POSITIONS)));
        Files.writeString(log.resolve("00000000000000000001.json"), "{\"commitInfo\":{\"operation\":\"WRITE\"}}\n");
        Json.mapper()
                .writeValue(
                        log.resolve("_last_checkpoint").toFile(),
                        Map.of("version", 1, "size", scenario.spec().rows() + 2, "parts", parts));
        // With a checksum file, opening the table need not search the log for its protocol and metadata.
        TableManager.loadSnapshot(location).build(engine).writeChecksum(engine, Snapshot.ChecksumWriteMode.FULL);
    }

    private Snapshot create() throws IOException {
        List<Map<String, Object>> fields = scenario.table().columns().stream()
                .map(column -> Map.of(
                        "name", column.name(), "type", column.shape().type(), "nullable", true, "metadata", Map.of()))
                .toList();
        StructType schema = DataTypeJsonSerDe.deserializeStructType(
                Json.mapper().writeValueAsString(Map.of("type", "struct", "fields", fields)));
        return TableManager.buildCreateTableTransaction(location, schema, KernelTable.ENGINE_NAME)
                // The comparison asks for checkpoints itself.
                .withTableProperties(Map.of("delta.checkpointInterval", "1000000"))
                .withDataLayoutSpec(DataLayoutSpec.partitioned(List.of(new Column("event_date"))))
                .build(engine)
                .commit(engine, CloseableIterable.emptyIterable())
                .getPostCommitSnapshot()
                .orElseThrow();
    }

    private Stream<List<Row>> batches(long first) {
        DeltaActions actions = new DeltaActions(scenario.table(), SingleAction.CHECKPOINT_SCHEMA);
        long end = Math.min(first + PART_POSITIONS, scenario.spec().rows());
        return LongStream.iterate(first, from -> from < end, from -> from + BATCH_POSITIONS)
                .mapToObj(from -> LongStream.range(from, Math.min(end, from + BATCH_POSITIONS))
                        .mapToObj(file -> scenario.table().isDeadRow(file) ? actions.remove(file) : actions.add(file))
                        .toList());
    }

    private void writePart(int part, Stream<List<Row>> batches) {
        String name = String.format(Locale.ROOT, "%020d.checkpoint.%010d.%010d.parquet", 1, part + 1, parts);
        Stream<FilteredColumnarBatch> columns = batches.map(rows -> new FilteredColumnarBatch(
                new DefaultRowBasedColumnarBatch(SingleAction.CHECKPOINT_SCHEMA, rows), Optional.empty()));
        try {
            engine.getParquetHandler()
                    .writeParquetFileAtomically(
                            log.resolve(name).toString(), Utils.toCloseableIterator(columns.iterator()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
