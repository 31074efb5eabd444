package dev.ledgerline.spark;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;

/**
 * Pads the CHAR columns of a rewrite's rows as a query would. Spark leaves that out for UPDATE and MERGE, which then miss
 * the values that other writers have stored.
 */
record PaddedRows(PartitionReaderFactory stored, ReadColumns columns) implements PartitionReaderFactory {

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition slice) {
        Layout layout = columns.layout();
        List<Attribute> input = Stream.of(columns.all().fields())
                .<Attribute>map(DataTypeUtils::toAttribute)
                .toList();
        UnsafeProjection pad = UnsafeProjection.create(
                Trees.seq(input.stream().map(column -> padded(column, layout)).toList()), Trees.seq(input));
        return new MappedReader<>(stored.createReader(slice), pad::apply);
    }

    static Expression padded(Attribute column, Layout layout) {
        return layout.isPadded(column.name())
                ? CharVarcharUtils.addPaddingForScan(
                        column.withMetadata(layout.schema().apply(column.name()).metadata()))
                : column;
    }
}
