package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import dev.ledgerline.spark.Schemas;
import dev.ledgerline.spark.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.ArrayTransform;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MapFromArrays;
import org.apache.spark.sql.catalyst.expressions.MapKeys;
import org.apache.spark.sql.catalyst.expressions.MapValues;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.StringTrimRight;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.CharType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * Pads the CHAR columns of a scan's rows, as Spark pads what it compares them with. It would do that itself only for
 * some statements, and under some settings. They are stored without padding, since other engines compare plain strings.
 */
public record PaddedRows(PartitionReaderFactory stored, ReadColumns columns) implements PartitionReaderFactory {

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition slice) {
        ColumnLayout layout = columns.layout();
        List<Attribute> input = Stream.of(columns.all().fields())
                .<Attribute>map(DataTypeUtils::toAttribute)
                .toList();
        UnsafeProjection pad = UnsafeProjection.create(
                Trees.seq(input.stream().map(column -> padded(column, layout)).toList()), Trees.seq(input));
        return new MappedReader<>(stored.createReader(slice), pad::apply);
    }

    public static Expression padded(Attribute column, ColumnLayout layout) {
        return layout.isPadded(column.name())
                ? CharVarcharUtils.addPaddingForScan(
                        column.withMetadata(layout.schema().apply(column.name()).metadata()))
                : column;
    }

    /** The table's columns as they are stored. A partition's value cannot be empty, so one of only spaces stays. */
    public static List<Expression> unpadded(ColumnLayout layout) {
        List<Expression> values = new ArrayList<>();
        for (StructField column : layout.schema().fields()) {
            Expression value = new BoundReference(values.size(), column.dataType(), true);
            if (Schemas.isPadded(column)) {
                Expression bare = trimmed(
                        value, CharVarcharUtils.getRawType(column.metadata()).get());
                value = layout.partitionBy().contains(column.name())
                        ? new If(new EqualTo(bare, Literal.create("", DataTypes.StringType)), value, bare)
                        : bare;
            }
            values.add(value);
        }
        return values;
    }

    private static Expression trimmed(Expression value, DataType declared) {
        if (!declared.existsRecursively(CharType.class::isInstance)) {
            return value;
        } else if (declared instanceof StructType struct) {
            List<Expression> parts = new ArrayList<>();
            StructField[] fields = ((StructType) value.dataType()).fields();
            for (int i = 0; i < fields.length; i++) {
                Expression field = new GetStructField(value, i, Option.empty());
                parts.add(Literal.create(fields[i].name(), DataTypes.StringType));
                parts.add(
                        struct.getFieldIndex(fields[i].name()).isDefined()
                                ? trimmed(field, struct.apply(fields[i].name()).dataType())
                                : field);
            }
            Expression whole = new CreateNamedStruct(Trees.seq(parts));
            return new If(new IsNull(value), Literal.create(null, whole.dataType()), whole);
        } else if (declared instanceof ArrayType array) {
            return eachTrimmed(value, array.elementType());
        } else if (declared instanceof MapType map) {
            return new MapFromArrays(
                    eachTrimmed(new MapKeys(value), map.keyType()), eachTrimmed(new MapValues(value), map.valueType()));
        }
        return new StringTrimRight(value);
    }

    private static Expression eachTrimmed(Expression array, DataType declared) {
        NamedLambdaVariable element = new NamedLambdaVariable(
                "element",
                ((ArrayType) array.dataType()).elementType(),
                true,
                NamedExpression.newExprId(),
                new AtomicReference<>());
        return new ArrayTransform(
                array, new LambdaFunction(trimmed(element, declared), Trees.seq(List.of(element)), false));
    }
}
