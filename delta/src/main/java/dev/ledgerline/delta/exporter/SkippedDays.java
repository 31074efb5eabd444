package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** The ten days of October 1582 that {@code java.sql} lacks. Delta Kernel takes their text for ten days later. */
final class SkippedDays {
    private static final long FIRST = LocalDate.of(1582, 10, 5).toEpochDay();
    private static final long LAST = LocalDate.of(1582, 10, 14).toEpochDay();

    private SkippedDays() {}

    /** False for a time with a zone, which Kernel parses rightly. */
    static boolean include(DataType type, Vector values, int row) {
        if ((type != DataType.Primitive.DATE && type != DataType.Primitive.TIMESTAMP_NTZ) || !values.isPresent(row)) {
            return false;
        }
        long value = ((LongVector) values).get(row);
        long day = type == DataType.Primitive.DATE ? value : Math.floorDiv(value, TimeUnit.DAYS.toMicros(1));
        return day >= FIRST && day <= LAST;
    }
}
