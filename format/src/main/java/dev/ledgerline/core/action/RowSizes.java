package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;

/**
 * What it costs to read a table's files, beyond their paths.
 *
 * @param mostPartitionBytes one file's partition values of text, if they are as long as may be
 * @param mostStatsBytes one file's statistics as JSON, if it has them all and its bounds are as long as may be
 * @param emptyBatchBytes the vectors of a batch, however few its rows
 */
public record RowSizes(long mostPartitionBytes, long mostStatsBytes, long emptyBatchBytes) {

    /** A vector's object and its first, smallest arrays. */
    public static final int VECTOR_BYTES = 400;

    public static final int LONGEST_BOUND_BYTES = TextCodec.LONGEST_BOUND_BYTES;

    /** A null count and two bounds. */
    private static final int STATISTICS_PER_LEAF = 3;

    private static final int PUNCTUATION_BYTES = 4;
    private static final int NUMBER_BYTES = 24;

    public static RowSizes of(TableDefinition table, boolean withStats) {
        return of(table, StatsColumns.of(withStats));
    }

    public static RowSizes of(TableDefinition table, StatsColumns stats) {
        List<Leaf> leaves = stats.isNone()
                ? List.of()
                : table.leaves().stream()
                        .filter(leaf -> stats.hasLeaf(leaf.ordinal()))
                        .toList();
        long bytes = stats.isNone() ? 0 : NUMBER_BYTES;
        for (Leaf leaf : leaves) {

            bytes += STATISTICS_PER_LEAF * (leaf.name().getBytes(UTF_8).length + (long) PUNCTUATION_BYTES)
                    + NUMBER_BYTES
                    + 2L * (isText(leaf.type()) ? TextCodec.LONGEST_BOUND_BYTES : NUMBER_BYTES);
        }
        long partitionTexts = table.partitionColumns().stream()
                .filter(column -> isText(column.type()))
                .count();
        return new RowSizes(
                partitionTexts * TextCodec.LONGEST_PARTITION_VALUE_BYTES,
                bytes,
                (long) STATISTICS_PER_LEAF * VECTOR_BYTES * leaves.size());
    }

    public long mostBytes() {
        return mostPartitionBytes + mostStatsBytes;
    }

    private static boolean isText(DataType type) {
        return type == DataType.Primitive.STRING || type == DataType.Primitive.BINARY;
    }
}
