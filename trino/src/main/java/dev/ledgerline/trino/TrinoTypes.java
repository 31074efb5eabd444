package dev.ledgerline.trino;

import dev.ledgerline.api.schema.DataType;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;

/** Trino's types for a table's. */
record TrinoTypes(TypeOperators operators) {
    Type of(DataType type) {
        return switch (type) {
            case DataType.Primitive primitive -> ofPrimitive(primitive);
            case DataType.Decimal decimal -> DecimalType.createDecimalType(decimal.precision(), decimal.scale());
            case DataType.Array array -> new ArrayType(of(array.elementType()));
            case DataType.Map map -> map(of(map.keyType()), of(map.valueType()));
            case DataType.Struct struct ->
                RowType.from(struct.fields().stream()
                        .map(field -> RowType.field(field.name(), of(field.type())))
                        .toList());
        };
    }

    MapType map(Type key, Type value) {
        return new MapType(key, value, operators);
    }

    private static Type ofPrimitive(DataType.Primitive type) {
        return switch (type) {
            case BOOLEAN -> BooleanType.BOOLEAN;
            case BYTE -> TinyintType.TINYINT;
            case SHORT -> SmallintType.SMALLINT;
            case INTEGER -> IntegerType.INTEGER;
            case LONG -> BigintType.BIGINT;
            case FLOAT -> RealType.REAL;
            case DOUBLE -> DoubleType.DOUBLE;
            case DATE -> DateType.DATE;
            case TIMESTAMP -> TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
            case TIMESTAMP_NTZ -> TimestampType.TIMESTAMP_MICROS;
            case STRING -> VarcharType.VARCHAR;
            case BINARY -> VarbinaryType.VARBINARY;
        };
    }
}
