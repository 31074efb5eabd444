package dev.ledgerline.rows.parquet;

import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calendar of Spark before version 3, and of its rebase mode {@code LEGACY}. It is Java's old one: Julian before
 * October 1582, and without the zones' local mean times before 1900. A stored number stands for the date and time that
 * this calendar shows for it.
 */
final class LegacyCalendar {
    /** From this day on, dates need no conversion. */
    static final String FIRST_MODERN_DATE = "DATE '1582-10-15'";

    /** From this instant on, timestamps need none in any zone. */
    static final String FIRST_MODERN_TIME = "TIMESTAMPTZ '1900-01-01 00:00:00+00'";

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private LegacyCalendar() {}

    /** Both are days since 1970. Empty for a 29 February that only the Julian calendar has. */
    static OptionalLong modernDay(long stored) {
        Calendar old = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC), Locale.ROOT);
        old.setTimeInMillis(stored * DAY_MILLIS);
        int year = old.get(Calendar.ERA) == GregorianCalendar.AD ? old.get(Calendar.YEAR) : 1 - old.get(Calendar.YEAR);
        YearMonth month = YearMonth.of(year, old.get(Calendar.MONTH) + 1);
        int day = old.get(Calendar.DAY_OF_MONTH);
        return month.isValidDay(day) ? OptionalLong.of(month.atDay(day).toEpochDay()) : OptionalLong.empty();
    }

    /** The same for microseconds since 1970. */
    static OptionalLong modernMicros(long stored, ZoneOffset offset) {
        long day = Math.floorDiv(stored + TimeUnit.SECONDS.toMicros(offset.getTotalSeconds()), DAY_MILLIS * 1_000);
        return modernDay(day).stream()
                .map(modern -> stored + TimeUnit.DAYS.toMicros(modern - day))
                .findFirst();
    }

    /**
     * The offset of a zone that has only ever had one. In any other, Spark shifts old timestamps by tables of its own.
     * They come from some release of the time zone database, which keeps correcting its local mean times, and a file does
     * not say which.
     */
    static Optional<ZoneOffset> fixedOffset(@Nullable String zone) {
        // Spark looks the name up in this way, so to both of us an unknown one is UTC.
        return Optional.ofNullable(zone)
                .map(name -> TimeZone.getTimeZone(name).toZoneId().getRules())
                .filter(ZoneRules::isFixedOffset)
                .map(rules -> rules.getOffset(Instant.EPOCH));
    }
}
