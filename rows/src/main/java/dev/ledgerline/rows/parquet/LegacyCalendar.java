package dev.ledgerline.rows.parquet;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;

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

    /** Both are days since 1970. */
    static long modernDay(long stored) {
        return shown(stored * DAY_MILLIS, ZoneOffset.UTC).toLocalDate().toEpochDay();
    }

    /** Both are microseconds since 1970. */
    static long modernMicros(long stored, ZoneId zone) {
        long seconds = Math.floorDiv(stored, 1_000_000);
        // The old calendar has a zone's later offset all along, so it means the later of two times that look alike.
        long modern = shown(seconds * 1_000, zone)
                .atZone(zone)
                .withLaterOffsetAtOverlap()
                .toEpochSecond();
        return stored + (modern - seconds) * 1_000_000;
    }

    private static LocalDateTime shown(long millis, ZoneId zone) {
        Calendar old = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
        old.setTimeInMillis(millis);
        int year = old.get(Calendar.ERA) == GregorianCalendar.AD ? old.get(Calendar.YEAR) : 1 - old.get(Calendar.YEAR);
        // A 29 February that only the Julian calendar has becomes 1 March.
        return LocalDate.of(year, old.get(Calendar.MONTH) + 1, 1)
                .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L)
                .atTime(old.get(Calendar.HOUR_OF_DAY), old.get(Calendar.MINUTE), old.get(Calendar.SECOND));
    }
}
