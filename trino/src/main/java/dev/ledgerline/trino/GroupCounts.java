package dev.ledgerline.trino;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Summaries;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.TypeUtils;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The rows in each group of partitions: from the log's summary, and the footers of the files that it has not counted. */
final class GroupCounts {
    private final TableScan scan;
    private final TableDefinition table;
    private final List<TableColumn> groups;

    /** By value, since commits may spell one partition in several ways. */
    private final Map<List<Optional<Object>>, Long> rows = new LinkedHashMap<>();

    GroupCounts(TableScan scan, Executor background) {
        TableScan.Counts counts = scan.counts().orElseThrow();
        this.scan = scan;
        this.table = scan.definition();
        this.groups = counts.groups();
        if (groups.isEmpty()) {
            rows.put(List.of(), 0L);
        }
        counts.summary().counted().forEach(count -> add(count.partitionValues(), count.rows()));
        List<FilePiece> uncounted = Summaries.filesToRead(counts.summary()).stream()
                .map(file -> new FilePiece(file, 0, file.size()))
                .toList();
        try (ReadAhead files = new ReadAhead(scan.location(), uncounted, background)) {
            while (files.hasNext()) {
                try (OpenFile file = files.next()) {
                    add(
                            file.piece().file().partitionValues(),
                            file.rows() - file.piece().file().deletedRows());
                }
            }
        }
    }

    private void add(Map<String, @Nullable String> partition, long count) {
        if (count > 0 && scan.keepsPartition(partition, table)) {
            rows.merge(
                    groups.stream()
                            .map(column -> Optional.ofNullable(column.valueIn(partition, table)))
                            .toList(),
                    count,
                    Math::addExact);
        }
    }

    Page page(List<TableColumn> columns) {
        return new Page(rows.size(), columns.stream().map(this::block).toArray(Block[]::new));
    }

    private Block block(TableColumn column) {
        BlockBuilder values = column.type().createBlockBuilder(null, rows.size());
        rows.forEach((group, count) -> TypeUtils.writeNativeValue(
                column.type(),
                values,
                column.equals(TableColumn.COUNT)
                        ? count
                        : group.get(groups.indexOf(column)).orElse(null)));
        return values.build();
    }
}
