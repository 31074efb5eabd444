package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;

/**
 * A leaf of a Parquet schema.
 *
 * @param type the nearest of the types that tables have
 * @param name what messages call the stored type
 * @param meaning what its writer noted beside the schema, where that is heeded
 */
public record StoredScalar(SchemaElement element, DataType type, Form form, String name, Meaning meaning) {
    private StoredScalar(SchemaElement element, DataType type, Form form, String name) {
        this(element, type, form, name, Meaning.AS_STORED);
    }

    /** What it takes to get a value of the nearest type from the one that DuckDB reads. */
    public enum Form {
        /** Nothing. */
        PLAIN,
        /** A timestamp as a day and its nanoseconds, which every engine takes for a timestamp. */
        INT96,
        /** A cast that loses nothing. */
        WIDENED,
        /** A cast that would lose nanoseconds. */
        NANOSECONDS,
        /** A decimal of over 38 digits, which DuckDB would round to a double. It is read as its digits. */
        WIDE_DECIMAL,
        /** A cast to text. */
        TIME_OF_DAY,
        /** What its {@link Meaning} says. */
        NOTED,
        /** The type of a column that has no values. */
        NULLS,
        /** No table can hold it. */
        UNSUPPORTED
    }

    public static StoredScalar of(SchemaElement element) {
        LogicalType logical = element.getLogicalType();
        if (logical == null || !logical.isSet()) {
            return element.isSetConverted_type() ? ofConvertedType(element) : ofPhysicalType(element);
        }
        return switch (logical.getSetField()) {
            case STRING, ENUM -> plain(element, Primitive.STRING);
            case JSON -> new StoredScalar(element, Primitive.STRING, Form.WIDENED, "JSON");
            case UUID -> new StoredScalar(element, Primitive.STRING, Form.WIDENED, "UUID");
            case FLOAT16 -> new StoredScalar(element, Primitive.FLOAT, Form.WIDENED, "half float");
            case BSON -> plain(element, Primitive.BINARY);
            case DATE -> plain(element, Primitive.DATE);
            case DECIMAL ->
                decimal(
                        element,
                        logical.getDECIMAL().getPrecision(),
                        logical.getDECIMAL().getScale());
            case INTEGER ->
                whole(
                        element,
                        logical.getINTEGER().getBitWidth(),
                        logical.getINTEGER().isIsSigned());
            case TIMESTAMP ->
                timestamp(
                        element,
                        logical.getTIMESTAMP().getUnit(),
                        logical.getTIMESTAMP().isIsAdjustedToUTC());
            case TIME -> time(element);
            case UNKNOWN -> new StoredScalar(element, Primitive.STRING, Form.NULLS, "null");
            default -> unsupported(element, logical.getSetField().name());
        };
    }

    /** The leaf as its writer meant it. */
    StoredScalar meaning(Meaning noted) {
        if (noted.kind() == Meaning.Kind.OTHER) {
            return new StoredScalar(element, Primitive.STRING, Form.UNSUPPORTED, noted.name(), noted);
        }
        return form == Form.PLAIN && noted.kind().storedAs.contains(type)
                ? new StoredScalar(element, noted.kind().type, Form.NOTED, noted.name(), noted)
                : this;
    }

    /** Whether other engines read it as its nearest type. */
    boolean isStandard() {
        return form == Form.PLAIN || form == Form.INT96;
    }

    boolean isJson() {
        return element.getConverted_type() == ConvertedType.JSON;
    }

    public boolean isInMilliseconds() {
        LogicalType logical = element.getLogicalType();
        return (logical != null && logical.isSetTIMESTAMP())
                ? logical.getTIMESTAMP().getUnit().isSetMILLIS()
                : element.getConverted_type() == ConvertedType.TIMESTAMP_MILLIS;
    }

    /** Such a number has a sign, which a writer that compares bytes overlooks. */
    public boolean isDecimalInBytes() {
        return type instanceof DataType.Decimal && element.getType() != Type.INT32 && element.getType() != Type.INT64;
    }

    /** The digits after the point, if it is a decimal. */
    public int scale() {
        return element.isSetLogicalType()
                ? element.getLogicalType().getDECIMAL().getScale()
                : element.getScale();
    }

    /** Spark has never used its legacy calendar for timestamps without a zone, nor written nanoseconds in it. */
    public boolean isInLegacyCalendar(Origin origin) {
        return form == Form.INT96
                ? origin.legacyInt96()
                : form == Form.PLAIN
                        && origin.legacyCalendar()
                        && (type == Primitive.DATE || type == Primitive.TIMESTAMP);
    }

    private static StoredScalar ofConvertedType(SchemaElement element) {
        return switch (element.getConverted_type()) {
            case UTF8, ENUM -> plain(element, Primitive.STRING);
            case JSON -> new StoredScalar(element, Primitive.STRING, Form.WIDENED, "JSON");
            case BSON -> plain(element, Primitive.BINARY);
            case DATE -> plain(element, Primitive.DATE);
            case DECIMAL -> decimal(element, element.getPrecision(), element.getScale());
            case INT_8 -> whole(element, 8, true);
            case INT_16 -> whole(element, 16, true);
            case INT_32 -> whole(element, 32, true);
            case INT_64 -> whole(element, 64, true);
            case UINT_8 -> whole(element, 8, false);
            case UINT_16 -> whole(element, 16, false);
            case UINT_32 -> whole(element, 32, false);
            case UINT_64 -> whole(element, 64, false);
            // Parquet defines its older kinds of timestamp as UTC, where DuckDB takes them for local times.
            case TIMESTAMP_MILLIS, TIMESTAMP_MICROS -> plain(element, Primitive.TIMESTAMP);
            case TIME_MILLIS, TIME_MICROS -> time(element);
            default -> unsupported(element, element.getConverted_type().name());
        };
    }

    private static StoredScalar ofPhysicalType(SchemaElement element) {
        return switch (element.getType()) {
            case BOOLEAN -> plain(element, Primitive.BOOLEAN);
            case INT32 -> plain(element, Primitive.INTEGER);
            case INT64 -> plain(element, Primitive.LONG);
            case INT96 -> new StoredScalar(element, Primitive.TIMESTAMP, Form.INT96, "timestamp");
            case FLOAT -> plain(element, Primitive.FLOAT);
            case DOUBLE -> plain(element, Primitive.DOUBLE);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> plain(element, Primitive.BINARY);
        };
    }

    private static StoredScalar whole(SchemaElement element, int bits, boolean signed) {
        DataType type =
                switch (signed ? bits : 2 * bits) {
                    case 8 -> Primitive.BYTE;
                    case 16 -> Primitive.SHORT;
                    case 32 -> Primitive.INTEGER;
                    case 64 -> Primitive.LONG;
                    default -> new DataType.Decimal(20, 0);
                };
        return signed ? plain(element, type) : new StoredScalar(element, type, Form.WIDENED, "number without a sign");
    }

    private static StoredScalar decimal(SchemaElement element, int precision, int scale) {
        return precision <= DataType.Decimal.MAX_PRECISION
                ? plain(element, new DataType.Decimal(precision, scale))
                : new StoredScalar(
                        element, Primitive.STRING, Form.WIDE_DECIMAL, "decimal(" + precision + "," + scale + ")");
    }

    private static StoredScalar timestamp(SchemaElement element, TimeUnit unit, boolean isUtc) {
        if (element.getType() != Type.INT64) {
            return unsupported(element, "timestamp of over 64 bits");
        }
        DataType type = isUtc ? Primitive.TIMESTAMP : Primitive.TIMESTAMP_NTZ;
        return unit.isSetNANOS()
                ? new StoredScalar(element, type, Form.NANOSECONDS, "timestamp in nanoseconds")
                : plain(element, type);
    }

    /** Whether it is marked as UTC tells nothing, since many writers mark every time so. */
    private static StoredScalar time(SchemaElement element) {
        return new StoredScalar(element, Primitive.STRING, Form.TIME_OF_DAY, "time of day");
    }

    private static StoredScalar plain(SchemaElement element, DataType type) {
        return new StoredScalar(element, type, Form.PLAIN, type.toString());
    }

    private static StoredScalar unsupported(SchemaElement element, String name) {
        return new StoredScalar(element, Primitive.STRING, Form.UNSUPPORTED, name);
    }
}
