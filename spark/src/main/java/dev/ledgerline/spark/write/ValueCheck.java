package dev.ledgerline.spark.write;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.Scalars;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.TypeUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.math.Ordering;

/** Refuses what Spark can hold and other engines fail on: text that is not UTF-8, and a map with a key twice. */
final class ValueCheck implements Scalars.Visitor {
    private final StructField column;
    private final int position;
    private final IdentityHashMap<DataType, Ordering<Object>> keyOrders = new IdentityHashMap<>();

    private ValueCheck(StructField column, int position) {
        this.column = column;
        this.position = position;
    }

    /** One for each column that holds strings or maps. */
    static List<ValueCheck> of(StructType columns) {
        return Stream.of(columns.fields())
                .filter(column -> column.dataType()
                        .existsRecursively(type -> type instanceof StringType || type instanceof MapType))
                .map(column -> new ValueCheck(column, columns.fieldIndex(column.name())))
                .toList();
    }

    void require(InternalRow row) {
        Scalars.visit(row, position, column.dataType(), this);
    }

    @Override
    public void visit(SpecializedGetters holder, int place, DataType type) {
        if (type instanceof StringType && !holder.getUTF8String(place).isValid()) {
            throw LedgerlineException.badRequest("The column '" + column.name() + "' holds text that is not UTF-8."
                    + " Nothing was committed. Convert it with decode(binary(…), charset), or with make_valid_utf8.");
        }
    }

    @Override
    public void visitKeys(ArrayData keys, DataType type) {
        Set<Object> seen = new TreeSet<>(keyOrders.computeIfAbsent(type, TypeUtils::getInterpretedOrdering));
        for (int i = 0; i < keys.numElements(); i++) {
            if (!seen.add(keys.get(i, type))) {
                throw LedgerlineException.badRequest("A map in '" + column.name() + "' has the same key twice. Nothing"
                        + " was committed. To keep its last value, SET spark.sql.mapKeyDedupPolicy = LAST_WIN and write"
                        + " map_from_entries(map_entries(…)).");
            }
        }
    }
}
