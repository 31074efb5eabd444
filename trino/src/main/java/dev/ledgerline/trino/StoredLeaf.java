package dev.ledgerline.trino;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.Origin;
import dev.ledgerline.parquet.StoredScalar;
import io.trino.parquet.PrimitiveField;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.Type;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.io.PrimitiveColumnIO;
import org.apache.parquet.schema.Type.Repetition;

/**
 * A scalar field of a file. Left to itself, Trino's reader would round an INT96, ignore Spark's legacy calendar, and
 * fail on an instant in milliseconds.
 *
 * @param name the table's name for it
 */
record StoredLeaf(String location, String name, PrimitiveColumnIO column, StoredScalar scalar, Origin origin) {

    Decoding as(Type type) {
        if (scalar.form() == StoredScalar.Form.NULLS) {
            return new Decoding(field(IntegerType.INTEGER), type, (read, position, into) -> into.appendNull());
        } else if (scalar.form() == StoredScalar.Form.INT96) {
            return new Decoding(
                    field(TimestampType.TIMESTAMP_NANOS),
                    type,
                    (read, position, into) -> appendTime(exactMicros(read, position), type, into));
        } else if (scalar.isInLegacyCalendar(origin) && type instanceof DateType) {
            return new Decoding(field(type), type, this::appendLegacyDate);
        } else if (scalar.isInLegacyCalendar(origin) || scalar.isInMilliseconds()) {
            TimeUnit unit = scalar.isInMilliseconds() ? TimeUnit.MILLISECONDS : TimeUnit.MICROSECONDS;
            return new Decoding(
                    field(BigintType.BIGINT),
                    type,
                    (read, position, into) -> appendTime(
                            Math.multiplyExact(BigintType.BIGINT.getLong(read, position), unit.toMicros(1)),
                            type,
                            into));
        }
        return new Decoding(field(type), type, null);
    }

    private PrimitiveField field(Type type) {
        return new PrimitiveField(
                type,
                !column.getType().isRepetition(Repetition.OPTIONAL),
                column.getColumnDescriptor(),
                column.getId());
    }

    private long exactMicros(Block read, int position) {
        LongTimestamp time = (LongTimestamp) TimestampType.TIMESTAMP_NANOS.getObject(read, position);
        if (time.getPicosOfMicro() != 0) {
            throw LedgerlineException.badRequest(location + " has a time in the column '" + name
                    + "' that is finer than a microsecond. Round it, append the rows anew, and remove the file.");
        }
        return time.getEpochMicros();
    }

    private void appendTime(long micros, Type type, BlockBuilder into) {
        if (micros < Hazards.FIRST_MODERN_MICROS && scalar.isInLegacyCalendar(origin)) {
            throw legacyRefusal("a time before 1900");
        } else if (type instanceof TimestampType) {
            type.writeLong(into, micros);
        } else {
            type.writeObject(into, Timestamps.inUtc(micros));
        }
    }

    private void appendLegacyDate(Block read, int position, BlockBuilder into) {
        int day = DateType.DATE.getInt(read, position);
        if (day < Hazards.FIRST_MODERN_DAY) {
            throw legacyRefusal("a date before 1582-10-15");
        }
        DateType.DATE.writeInt(into, day);
    }

    private LedgerlineException legacyRefusal(String value) {
        return Failures.refusal(
                location,
                "has %s in the column '%s', in Spark's legacy calendar, which Trino lacks".formatted(value, name));
    }
}
