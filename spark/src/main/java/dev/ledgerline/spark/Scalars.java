package dev.ledgerline.spark;

import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/** Goes through the scalars in a value that are not null, at any depth of structs, arrays and maps. */
public final class Scalars {
    public interface Visitor {
        /** The holder is a row or an array. */
        void visit(SpecializedGetters holder, int place, DataType type);

        /** Those of one map, which are also visited one by one. */
        default void visitKeys(ArrayData keys, DataType type) {}
    }

    private Scalars() {}

    public static void visit(SpecializedGetters holder, int place, DataType type, Visitor visitor) {
        if (holder.isNullAt(place)) {
            return;
        } else if (type instanceof StructType struct) {
            visitFields(holder.getStruct(place, struct.size()), struct, visitor);
        } else if (type instanceof ArrayType array) {
            visitElements(holder.getArray(place), array.elementType(), visitor);
        } else if (type instanceof MapType map) {
            visitor.visitKeys(holder.getMap(place).keyArray(), map.keyType());
            visitElements(holder.getMap(place).keyArray(), map.keyType(), visitor);
            visitElements(holder.getMap(place).valueArray(), map.valueType(), visitor);
        } else {
            visitor.visit(holder, place, type);
        }
    }

    public static void visitFields(InternalRow row, StructType fields, Visitor visitor) {
        for (int i = 0; i < fields.size(); i++) {
            visit(row, i, fields.fields()[i].dataType(), visitor);
        }
    }

    private static void visitElements(ArrayData array, DataType type, Visitor visitor) {
        for (int i = 0; i < array.numElements(); i++) {
            visit(array, i, type, visitor);
        }
    }
}
