package dev.ledgerline.spark.stream;

import dev.ledgerline.spark.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.execution.UnsafeExternalRowSorter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.collection.unsafe.sort.PrefixComparators;
import org.jspecify.annotations.Nullable;
import scala.collection.BufferedIterator;

/**
 * Takes any number of items, and then gives them back grouped by their first bytes, and within a group ordered by their
 * second. It spills like any of Spark's sorts, and belongs to one task.
 */
final class CountedBytes implements AutoCloseable {
    private static final StructType ITEM = new StructType()
            .add("first", DataTypes.BinaryType)
            .add("second", DataTypes.BinaryType)
            .add("count", DataTypes.LongType);

    private final UnsafeProjection encoding = UnsafeProjection.create(ITEM);
    private final UnsafeExternalRowSorter sorter;
    private @Nullable BufferedIterator<Item> sorted;

    @SuppressWarnings("ArrayRecordComponent")
    record Item(byte[] first, byte[] second, long count) {}

    CountedBytes() {
        try {
            sorter = UnsafeExternalRowSorter.create(
                    ITEM,
                    RowOrdering.createNaturalAscendingOrdering(
                            Trees.seq(List.of(DataTypes.BinaryType, DataTypes.BinaryType))),
                    PrefixComparators.LONG,
                    new HashOfFirst(),
                    SparkEnv.get().memoryManager().pageSizeBytes(),
                    false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void add(byte[] first, byte[] second, long count) throws IOException {
        sorter.insertRow(encoding.apply(new GenericInternalRow(new Object[] {first, second, count})));
    }

    boolean hasNext() throws IOException {
        return sorted().hasNext();
    }

    Item peek() throws IOException {
        return sorted().head();
    }

    Item next() throws IOException {
        return sorted().next();
    }

    private BufferedIterator<Item> sorted() throws IOException {
        if (sorted == null) {
            sorted = sorter.sort()
                    .map(row -> new Item(row.getBinary(0), row.getBinary(1), row.getLong(2)))
                    .buffered();
        }
        return sorted;
    }

    @Override
    public void close() {
        sorter.cleanupResources();
    }

    private static final class HashOfFirst extends UnsafeExternalRowSorter.PrefixComputer {
        private final Prefix prefix = new Prefix();

        @Override
        public Prefix computePrefix(InternalRow row) {
            byte[] first = row.getBinary(0);
            prefix.value = XXH64.hashUnsafeBytes(first, Platform.BYTE_ARRAY_OFFSET, first.length, 0);
            return prefix;
        }
    }
}
