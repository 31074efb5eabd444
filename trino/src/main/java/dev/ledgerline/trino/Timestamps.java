package dev.ledgerline.trino;

import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Between instants and the forms in which Trino holds them. */
final class Timestamps {
    private static final int MICROS_PER_MILLI = 1000;
    private static final int PICOS_PER_NANO = 1000;
    private static final int PICOS_PER_MICRO = 1_000_000;

    private Timestamps() {}

    static LongTimestampWithTimeZone inUtc(long micros) {
        return LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                Math.floorDiv(micros, MICROS_PER_MILLI),
                Math.floorMod(micros, MICROS_PER_MILLI) * PICOS_PER_MICRO,
                TimeZoneKey.UTC_KEY);
    }

    static Instant instant(LongTimestampWithTimeZone time) {
        return Instant.ofEpochMilli(time.getEpochMillis()).plusNanos(time.getPicosOfMilli() / PICOS_PER_NANO);
    }

    static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
