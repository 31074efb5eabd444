package dev.ledgerline.trino;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import io.airlift.slice.Slice;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.PointerType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.DateType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads {@code FOR VERSION AS OF} and {@code FOR TIMESTAMP AS OF}. */
final class TimeTravel {
    private TimeTravel() {}

    /** A date, or a time without a zone, is in the session's zone. */
    static At at(ConnectorTableVersion pointer, ZoneId sessionZone) {
        Type type = pointer.getVersionType();
        if (pointer.getPointerType() == PointerType.TEMPORAL) {
            return At.timestamp(
                    switch (pointer.getVersion()) {
                        case LongTimestampWithTimeZone time -> Timestamps.instant(time);
                        case LongTimestamp time -> inZone(time.getEpochMicros(), sessionZone);
                        case Long micros when type instanceof TimestampType -> inZone(micros, sessionZone);
                        case Long days
                        when type instanceof DateType -> inZone(TimeUnit.DAYS.toMicros(days), sessionZone);
                        case Object packed -> Instant.ofEpochMilli(DateTimeEncoding.unpackMillisUtc((long) packed));
                    });
        } else if (List.of(TinyintType.TINYINT, SmallintType.SMALLINT, IntegerType.INTEGER, BigintType.BIGINT)
                .contains(type)) {
            return At.version((long) pointer.getVersion());
        } else if (type instanceof VarcharType) {
            return At.tag(((Slice) pointer.getVersion()).toStringUtf8());
        }
        throw LedgerlineException.badRequest(
                "A version is a whole number or a tag, not a " + type.getDisplayName() + ".");
    }

    private static Instant inZone(long localMicros, ZoneId zone) {
        return LocalDateTime.ofInstant(Timestamps.instant(localMicros), ZoneOffset.UTC)
                .atZone(zone)
                .toInstant();
    }
}
