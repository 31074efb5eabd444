package dev.ledgerline.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.StringTrimRight;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;

/**
 * Pads the CHAR columns of a scan's rows, as Spark pads what it compares them with. It would do that itself only for
 * some statements, and under some settings. They are stored without padding, since other engines compare plain strings.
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

    /** The table's columns as they are stored. A partition's value cannot be empty, so one of only spaces stays. */
    static List<Expression> unpadded(Layout layout) {
        List<Expression> values = new ArrayList<>();
        for (StructField column : layout.schema().fields()) {
            Expression value = new BoundReference(values.size(), column.dataType(), true);
            if (Schemas.charLength(column).isPresent()) {
                Expression bare = new StringTrimRight(value);
                value = layout.partitionBy().contains(column.name())
                        ? new If(new EqualTo(bare, Literal.create("", DataTypes.StringType)), value, bare)
                        : bare;
            }
            values.add(value);
        }
        return values;
    }
}
