package dev.ledgerline.delta.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/** Reads the timestamps that a file stores as INT96, of which a footer has no bounds. */
public final class Int96Values {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    private Int96Values() {}

    /** Whether the test accepts the microseconds of each one in the column, at any depth. */
    public static boolean allMatch(ParquetInput file, String column, LongPredicate test) {
        MessageType wanted =
                new MessageType(file.schema().getName(), file.schema().getType(column));
        boolean[] matches = {true};
        for (int rowGroup = 0; matches[0] && rowGroup < file.rowGroupCount(); rowGroup++) {
            file.read(rowGroup, wanted, new GroupRecordConverter(wanted), row -> matches[0] &= allMatch(row, test));
        }
        return matches[0];
    }

    private static boolean allMatch(Group group, LongPredicate test) {
        boolean matches = true;
        for (int field = 0; field < group.getType().getFieldCount(); field++) {
            Type type = group.getType().getType(field);
            for (int i = 0; i < group.getFieldRepetitionCount(field); i++) {
                if (!type.isPrimitive()) {
                    matches &= allMatch(group.getGroup(field, i), test);
                } else if (type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
                    matches &= test.test(
                            micros(group.getInt96(field, i).toByteBuffer().order(ByteOrder.LITTLE_ENDIAN)));
                }
            }
        }
        return matches;
    }

    private static long micros(ByteBuffer value) {
        long timeOfDay = TimeUnit.NANOSECONDS.toMicros(value.getLong());
        return timeOfDay + TimeUnit.DAYS.toMicros(value.getInt() - JULIAN_DAY_OF_EPOCH);
    }
}
