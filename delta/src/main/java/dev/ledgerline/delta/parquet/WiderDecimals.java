package dev.ledgerline.delta.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Gives a file's decimals the types that its table has for them. */
public final class WiderDecimals {
    private static final int BYTES = 16;

    private WiderDecimals() {}

    public static MessageType schemaOf(MessageType file, List<Field> columns) {
        return new MessageType(file.getName(), fieldsOf(file, columns));
    }

    /** The same row in a {@linkplain #schemaOf widened} schema. */
    public static Group rowOf(Group row, GroupType schema) {
        SimpleGroup wide = new SimpleGroup(schema);
        for (int field = 0; field < schema.getFieldCount(); field++) {
            for (int i = 0; i < row.getFieldRepetitionCount(field); i++) {
                copy(row, field, i, wide);
            }
        }
        return wide;
    }

    private static List<Type> fieldsOf(GroupType group, List<Field> fields) {
        return group.getFields().stream()
                .map(stored -> fields.stream()
                        .filter(field -> field.physicalName().equals(stored.getName()))
                        .findAny()
                        .map(field -> widen(stored, field.type()))
                        .orElse(stored))
                .toList();
    }

    private static Type widen(Type stored, DataType wanted) {
        if (stored.isPrimitive()) {
            return wanted instanceof DataType.Decimal decimal ? widenLeaf(stored, decimal) : stored;
        }
        GroupType group = stored.asGroupType();
        if (wanted instanceof DataType.Struct struct) {
            return group.withNewFields(fieldsOf(group, struct.fields()));
        } else if (wanted instanceof DataType.Array array) {
            return group.withNewFields(widenElements(group.getType(0), array.elementType()));
        } else if (wanted instanceof DataType.Map map) {
            GroupType pairs = group.getType(0).asGroupType();
            return group.withNewFields(pairs.withNewFields(
                    widen(pairs.getType(0), map.keyType()), widen(pairs.getType(1), map.valueType())));
        }
        return stored;
    }

    /** In Parquet's older forms of a list, the repeated field is itself the element. */
    private static Type widenElements(Type repeated, DataType element) {
        return repeated.isPrimitive()
                        || repeated.asGroupType().getFieldCount() > 1
                        || repeated.getName().equals("array")
                        || repeated.getName().endsWith("_tuple")
                ? widen(repeated, element)
                : repeated.asGroupType()
                        .withNewFields(widen(repeated.asGroupType().getType(0), element));
    }

    private static Type widenLeaf(Type stored, DataType.Decimal decimal) {
        LogicalTypeAnnotation wanted = LogicalTypeAnnotation.decimalType(decimal.scale(), decimal.precision());
        if (!(stored.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation had) || had.equals(wanted)) {
            return stored;
        }
        Type wide = Types.primitive(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, stored.getRepetition())
                .length(BYTES)
                .as(wanted)
                .named(stored.getName());
        return stored.getId() == null ? wide : wide.withId(stored.getId().intValue());
    }

    private static void copy(Group row, int field, int i, SimpleGroup wide) {
        Type stored = row.getType().getType(field);
        Type wanted = wide.getType().getType(field);
        if (!stored.isPrimitive()) {
            wide.add(field, rowOf(row.getGroup(field, i), wanted.asGroupType()));
        } else if (!stored.equals(wanted)) {
            BigInteger digits = digitsOf(row, field, i).multiply(BigInteger.TEN.pow(scaleOf(wanted) - scaleOf(stored)));
            wide.add(
                    field,
                    Binary.fromConstantByteArray(ByteBuffer.allocate(BYTES)
                            .putLong(digits.shiftRight(Long.SIZE).longValue())
                            .putLong(digits.longValue())
                            .array()));
        } else {
            switch (stored.asPrimitiveType().getPrimitiveTypeName()) {
                case BOOLEAN -> wide.add(field, row.getBoolean(field, i));
                case INT32 -> wide.add(field, row.getInteger(field, i));
                case INT64 -> wide.add(field, row.getLong(field, i));
                case INT96 -> wide.add(field, row.getInt96(field, i));
                case FLOAT -> wide.add(field, row.getFloat(field, i));
                case DOUBLE -> wide.add(field, row.getDouble(field, i));
                case BINARY, FIXED_LEN_BYTE_ARRAY -> wide.add(field, row.getBinary(field, i));
            }
        }
    }

    private static BigInteger digitsOf(Group row, int field, int i) {
        return switch (row.getType().getType(field).asPrimitiveType().getPrimitiveTypeName()) {
            case INT32 -> BigInteger.valueOf(row.getInteger(field, i));
            case INT64 -> BigInteger.valueOf(row.getLong(field, i));
            default -> new BigInteger(row.getBinary(field, i).getBytes());
        };
    }

    private static int scaleOf(Type decimal) {
        return ((DecimalLogicalTypeAnnotation) decimal.getLogicalTypeAnnotation()).getScale();
    }
}
