package dev.ledgerline.server.iceberg.manifests;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.server.iceberg.FileValues;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes the partition values of one manifest's entries in Avro, and then their summary for its list. */
final class Partitions {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final int LOWEST = 0;
    private static final int HIGHEST = 1;

    private final List<DataType> types;
    private final List<Vector> extremes;
    private final BitSet hasNull = new BitSet();

    Partitions(List<DataType> types) {
        this.types = types;
        extremes = FileValues.vectorsOf(types);
    }

    /** The fields of Avro's record for the values of a spec. Readers find them by id. */
    static ArrayNode avroFields(JsonNode spec, List<DataType> types) {
        ArrayNode fields = JSON.arrayNode();
        for (JsonNode field : spec) {
            int id = field.get("field-id").intValue();
            String name = field.get("name").textValue();
            JsonNode type = avroType(types.get(fields.size()), id);
            fields.addObject()
                    .put("name", name.matches("[A-Za-z][A-Za-z0-9_]*") ? name : "_" + id)
                    .put("field-id", id)
                    .putNull("default")
                    .putArray("type")
                    .add("null")
                    .add(type);
        }
        return fields;
    }

    private static JsonNode avroType(DataType type, int id) {
        if (type instanceof DataType.Decimal decimal) {
            return logical("fixed", "decimal")
                    .put("name", "decimal_" + id)
                    .put("size", bytesOf(decimal))
                    .put("precision", decimal.precision())
                    .put("scale", decimal.scale());
        }
        return switch ((Primitive) type) {
            case BYTE, SHORT, INTEGER -> JSON.textNode("int");
            case BINARY -> JSON.textNode("bytes");
            case DATE -> logical("int", "date");
            case TIMESTAMP, TIMESTAMP_NTZ ->
                logical("long", "timestamp-micros").put("adjust-to-utc", type == Primitive.TIMESTAMP);
            case BOOLEAN, LONG, FLOAT, DOUBLE, STRING -> JSON.textNode(type.toString());
        };
    }

    private static ObjectNode logical(String type, String meaning) {
        return JSON.objectNode().put("type", type).put("logicalType", meaning);
    }

    private static int bytesOf(DataType.Decimal type) {
        return BigInteger.TEN.pow(type.precision()).bitLength() / Byte.SIZE + 1;
    }

    void write(FileValues file, int index, ByteSink out) {
        for (int column = 0; column < types.size(); column++) {
            Vector values = file.partitionValues(column);
            boolean isPresent = values.isPresent(index);
            out.writeZigzag(isPresent ? 1 : 0);
            if (isPresent) {
                writeValue(types.get(column), values, index, out);
                widen(extremes.get(column), values, index);
            } else {
                hasNull.set(column);
            }
        }
    }

    private static void widen(Vector extremes, Vector values, int index) {
        if (!extremes.isPresent(LOWEST) || values.compare(index, extremes, LOWEST) < 0) {
            extremes.copy(LOWEST, values, index);
        }
        if (!extremes.isPresent(HIGHEST) || values.compare(index, extremes, HIGHEST) > 0) {
            extremes.copy(HIGHEST, values, index);
        }
    }

    private static void writeValue(DataType type, Vector values, int index, ByteSink out) {
        if (type instanceof DataType.Decimal decimal) {
            byte[] unscaled = BinaryValues.unscaled(values, index).toByteArray();
            for (int i = unscaled.length - bytesOf(decimal); i < unscaled.length; i++) {
                out.writeByte(i < 0 ? unscaled[0] >> Byte.SIZE : unscaled[i]);
            }
        } else if (values instanceof BytesVector texts) {
            BinaryValues.writeBytes(texts.data(), texts.start(index), texts.length(index), out);
        } else if (type == Primitive.FLOAT) {
            out.writeInt(Float.floatToIntBits((float) ((DoubleVector) values).get(index)));
        } else if (type == Primitive.DOUBLE) {
            out.writeLong(Double.doubleToLongBits(((DoubleVector) values).get(index)));
        } else if (type == Primitive.BOOLEAN) {
            out.writeByte((int) ((LongVector) values).get(index));
        } else {
            out.writeZigzag(((LongVector) values).get(index));
        }
    }

    /** The list's optional field. A column without bounds would count as all null, so then no column is summed up. */
    byte[] summary() {
        ByteSink out = new ByteSink(64);
        out.writeZigzag(1);
        if (!types.isEmpty()) {
            out.writeZigzag(types.size());
        }
        for (int column = 0; column < types.size(); column++) {
            DataType type = types.get(column);
            Vector values = extremes.get(column);
            out.writeByte(hasNull.get(column) ? 1 : 0);
            out.writeZigzag(1);
            out.writeByte(0);
            for (int row = LOWEST; row <= HIGHEST; row++) {
                out.writeZigzag(values.isPresent(row) ? 1 : 0);
                if (values.isPresent(row)
                        && (BinaryValues.isFloating(type)
                                || !BinaryValues.writeBound(type, values, row, row == HIGHEST, out))) {
                    return new byte[] {0};
                }
            }
        }
        out.writeZigzag(0);
        return Arrays.copyOf(out.bytes, out.size);
    }
}
