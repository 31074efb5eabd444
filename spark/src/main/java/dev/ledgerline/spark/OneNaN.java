package dev.ledgerline.spark;

import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/** Gives every NaN in a row the same bits, at any depth. Spark's own normalization would also turn -0.0 into 0.0. */
final class OneNaN {
    private OneNaN() {}

    /** In place, since the nested values of such a row are views of its bytes. */
    static void putInto(UnsafeRow row, StructType columns) {
        inFields(row, columns);
    }

    private static void inFields(InternalRow row, StructType fields) {
        for (int i = 0; i < row.numFields(); i++) {
            DataType type = fields.fields()[i].dataType();
            if (type instanceof DoubleType && Double.isNaN(row.getDouble(i))) {
                row.setDouble(i, Double.NaN);
            } else if (type instanceof FloatType && Float.isNaN(row.getFloat(i))) {
                row.setFloat(i, Float.NaN);
            } else if (!row.isNullAt(i)) {
                within(row, i, type);
            }
        }
    }

    private static void inElements(ArrayData array, DataType type) {
        for (int i = 0; i < array.numElements(); i++) {
            if (type instanceof DoubleType && Double.isNaN(array.getDouble(i))) {
                array.setDouble(i, Double.NaN);
            } else if (type instanceof FloatType && Float.isNaN(array.getFloat(i))) {
                array.setFloat(i, Float.NaN);
            } else if (!array.isNullAt(i)) {
                within(array, i, type);
            }
        }
    }

    private static void within(SpecializedGetters values, int place, DataType type) {
        if (type instanceof StructType struct) {
            inFields(values.getStruct(place, struct.size()), struct);
        } else if (type instanceof ArrayType array) {
            inElements(values.getArray(place), array.elementType());
        } else if (type instanceof MapType map) {
            inElements(values.getMap(place).keyArray(), map.keyType());
            inElements(values.getMap(place).valueArray(), map.valueType());
        }
    }
}
