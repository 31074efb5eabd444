package dev.ledgerline.core.action;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import java.util.List;

/**
 * What it costs to read a table's files with their statistics.
 *
 * @param mostStatsBytes one file's statistics as JSON, if it has them all and its bounds are as long as may be
 * @param emptyBatchBytes the vectors of a batch, however few its rows
 */
public record RowSizes(long mostStatsBytes, long emptyBatchBytes) {
    public static final RowSizes NO_STATISTICS = new RowSizes(0, 0);

    /** A vector's object and its first, smallest arrays. */
    public static final int VECTOR_BYTES = 400;

    public static final int LONGEST_BOUND_BYTES = TextCodec.LONGEST_BOUND_BYTES;

    /** A null count and two bounds. */
    private static final int STATISTICS_PER_LEAF = 3;

    private static final int PUNCTUATION_BYTES = 4;
    private static final int NUMBER_BYTES = 24;

    public static RowSizes of(TableDefinition table) {
        List<Leaf> leaves = table.leaves();
        long bytes = 0;
        for (Leaf leaf : leaves) {
            boolean isText = leaf.type() == DataType.Primitive.STRING || leaf.type() == DataType.Primitive.BINARY;
            bytes += STATISTICS_PER_LEAF * (leaf.name().getBytes(UTF_8).length + (long) PUNCTUATION_BYTES)
                    + NUMBER_BYTES
                    + 2L * (isText ? TextCodec.LONGEST_BOUND_BYTES : NUMBER_BYTES);
        }
        return new RowSizes(bytes, (long) STATISTICS_PER_LEAF * VECTOR_BYTES * leaves.size());
    }
}
