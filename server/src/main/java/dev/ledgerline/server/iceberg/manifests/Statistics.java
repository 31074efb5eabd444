package dev.ledgerline.server.iceberg.manifests;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.WidenedDecimals;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.server.iceberg.FileValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the counts and bounds of files as a manifest's five maps. Not thread-safe. */
final class Statistics {
    /** Files times columns, beyond which only the columns that the table is laid out by keep their statistics. */
    private static final long MOST_CELLS = 1 << 20;

    private static final int FEWEST_COLUMNS = 4;
    private static final int MOST_COLUMNS = 100;

    /** Rows times columns that are decoded at once. A cell has up to 512 bytes of text. */
    private static final int CELLS_AT_ONCE = 1 << 12;

    private final BlockReader blocks = new BlockReader();
    private final RowBatch batch = new RowBatch();
    private final List<Decoded> columns = new ArrayList<>();
    private final List<Column> partitionColumns;
    private final LongVector records = batch.longs(StreamId.NUM_RECORDS);
    private final AvroMap valueCounts = new AvroMap();
    private final AvroMap nullCounts = new AvroMap();
    private final AvroMap nanCounts = new AvroMap();
    private final AvroMap lowerBounds = new AvroMap();
    private final AvroMap upperBounds = new AvroMap();
    private final List<AvroMap> maps = List.of(valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds);

    private @Nullable Run run;
    private int firstRow;
    private int endRow;

    /** @param id Iceberg's */
    record Column(int id, int leaf, DataType type) {}

    private record Decoded(int id, DataType type, Vector lows, Vector highs, LongVector nulls) {}

    Statistics(ManifestLayout layout) {
        partitionColumns = layout.partitionColumns();
        for (Column column : layout.statistics()) {
            Kind kind = ValueCodec.of(column.type).kind();
            columns.add(new Decoded(
                    column.id,
                    column.type,
                    batch.vector(StreamId.min(column.leaf, kind)),
                    batch.vector(StreamId.max(column.leaf, kind)),
                    batch.longs(StreamId.nullCount(column.leaf))));
        }
    }

    /** The choice changes only when the number of files doubles or halves, since every manifest is then written anew. */
    static List<Column> shownFor(TableDefinition table, long files) {
        Set<Leaf> chosen = new LinkedHashSet<>(table.keyLeaves());
        chosen.addAll(table.indexLeaves());
        leavesOf(table, table.upkeep().clusterBy()).forEach(chosen::add);
        long affordable = MOST_CELLS / (2 * Long.highestOneBit(Math.max(1, files)));
        long count = Math.min(MOST_COLUMNS, Math.max(affordable, Math.max(FEWEST_COLUMNS, chosen.size())));
        chosen.addAll(table.leaves());
        return columnsOf(
                table,
                chosen.stream()
                        .filter(leaf -> leaf.type().isScalar()
                                && !table.partitionBy().contains(leaf.path().get(0)))
                        .limit(count)
                        .sorted(Comparator.comparingInt(Leaf::ordinal)));
    }

    static List<Column> partitionsOf(TableDefinition table) {
        return columnsOf(table, leavesOf(table, table.partitionColumns()));
    }

    private static Stream<Leaf> leavesOf(TableDefinition table, List<Field> columns) {
        return columns.stream().flatMap(column -> table.leaves().stream()
                .filter(leaf -> leaf.path().equals(List.of(column.name()))));
    }

    private static List<Column> columnsOf(TableDefinition table, Stream<Leaf> leaves) {
        Map<Integer, Integer> ids = table.nodes().stream()
                .flatMap(FieldNode::all)
                .filter(node -> node.statisticsKey() != FieldNode.NO_KEY)
                .collect(Collectors.toMap(FieldNode::statisticsKey, FieldNode::id));
        return leaves.map(leaf ->
                        new Column(Objects.requireNonNull(ids.get(leaf.ordinal())), leaf.ordinal(), leaf.type()))
                .toList();
    }

    /** Writes the counts of values, nulls and NaNs, and the lower and upper bounds. Rows should ascend. */
    void write(Run of, int row, long recordCount, FileValues values, ByteSink out) {
        putPartitions(values, values.seek(of, row), recordCount);
        int index = seek(of, row);
        boolean isCountAsCommitted = records.isPresent(index) && records.get(index) == recordCount;
        for (Decoded column : columns) {
            if (isCountAsCommitted && column.nulls.isPresent(index)) {
                valueCounts.put(column.id, recordCount);
                nullCounts.put(column.id, column.nulls.get(index));
            }
            if (column.highs instanceof DoubleVector highs) {
                // Iceberg's bounds leave NaN out, and ours rule it out only by a maximum that is a number.
                if (!highs.isPresent(index) || Double.isNaN(highs.get(index))) {
                    continue;
                }
                nanCounts.put(column.id, 0);
            }
            lowerBounds.putBound(column.id, column.type, column.lows, index, false);
            upperBounds.putBound(column.id, column.type, column.highs, index, true);
        }
        for (AvroMap map : maps) {
            map.drainTo(out);
        }
    }

    /** To Iceberg a null partition value is less than any other. Trino relies on these counts to leave such files out. */
    private void putPartitions(FileValues values, int index, long recordCount) {
        for (int i = 0; i < partitionColumns.size(); i++) {
            Column column = partitionColumns.get(i);
            Vector value = values.partitionValues(i);
            valueCounts.put(column.id, recordCount);
            nullCounts.put(column.id, value.isPresent(index) ? 0 : recordCount);
            lowerBounds.putBound(column.id, column.type, value, index, false);
            upperBounds.putBound(column.id, column.type, value, index, true);
        }
    }

    private int seek(Run wanted, int row) {
        if (!wanted.equals(run) || row < firstRow || row >= endRow) {
            Part part = wanted.part(wanted.partOf(row));
            int block = part.blockOf(row);
            int from = row - part.blockFirstRow(block);
            int to = Math.min(part.blockRows(block), from + CELLS_AT_ONCE / Math.max(1, columns.size()));
            for (StreamId stream : batch.streams()) {
                WidenedDecimals.read(blocks, part, stream, block, from, to, batch.vector(stream));
            }
            Contradictions.removeFrom(batch);
            run = wanted;
            firstRow = row;
            endRow = row + to - from;
        }
        return row - firstRow;
    }

    /** Iceberg stores a map with numbers for keys as an optional array of pairs. */
    private static final class AvroMap {
        private final ByteSink pairs = new ByteSink(256);
        private int count;

        void put(int id, long value) {
            pairs.writeZigzag(id);
            pairs.writeZigzag(value);
            count++;
        }

        void putBound(int id, DataType type, Vector bounds, int index, boolean isUpper) {
            int before = pairs.size;
            pairs.writeZigzag(id);
            if (BinaryValues.writeBound(type, bounds, index, isUpper, pairs)) {
                count++;
            } else {
                pairs.size = before;
            }
        }

        void drainTo(ByteSink out) {
            out.writeZigzag(1);
            if (count > 0) {
                out.writeZigzag(count);
                out.write(pairs.bytes, 0, pairs.size);
            }
            out.writeZigzag(0);
            pairs.size = 0;
            count = 0;
        }
    }
}
