package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads dates and times in the spellings that have one meaning, and in the user's own pattern. */
final class TimeText {
    private static final Pattern YEAR_FIRST = Pattern.compile("(\\d{4})([-/.])(\\d\\d?)\\2(\\d\\d?)");
    private static final Pattern CLOCK = Pattern.compile(
            "(?:[Tt]|,? +)(\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)? ?([AaPp][Mm])? ?([Zz]|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)?");
    private static final Pattern AMBIGUOUS = Pattern.compile("\\d\\d?([-/.])\\d\\d?\\1\\d\\d(\\d\\d)?([ T].*)?");
    private static final List<DateTimeFormatter> UNAMBIGUOUS = Stream.of(
                    "d.M.uuuu", "d MMM uuuu", "d MMMM uuuu", "d-MMM-uuuu", "MMM d, uuuu", "MMMM d, uuuu")
            .map(TimeText::formatter)
            .toList();

    private final @Nullable DateTimeFormatter own;

    /**
     * A date and time as written.
     *
     * @param offset null if the text has none
     */
    record Moment(
            LocalDateTime local, boolean hasClock, @Nullable ZoneOffset offset) {}

    TimeText(@Nullable String pattern) {
        try {
            own = pattern == null ? null : formatter(pattern);
        } catch (IllegalArgumentException e) {
            throw LedgerlineException.badRequest(
                    "--date-format " + pattern + " is not a pattern such as dd/MM/yyyy: " + e.getMessage());
        }
    }

    /** Whether the text is a date whose day and month could be either way round. */
    static boolean isAmbiguous(String text) {
        return AMBIGUOUS.matcher(text).matches();
    }

    /** Null if the text is not a date, with or without a time of day. */
    @Nullable
    Moment parse(String text) {
        try {
            Moment moment = own == null ? null : parse(text, own);
            return moment != null ? moment : parseStandard(text);
        } catch (DateTimeException e) {
            return null;
        }
    }

    private static @Nullable Moment parseStandard(String text) {
        Moment iso = IsoTime.parse(text);
        if (iso != null) {
            return iso;
        }
        Matcher date = YEAR_FIRST.matcher(text);
        if (date.lookingAt()) {
            return withClock(LocalDate.of(number(date, 1), number(date, 3), number(date, 4)), text, date.end());
        }
        for (DateTimeFormatter format : UNAMBIGUOUS) {
            Moment moment = parse(text, format);
            if (moment != null) {
                return moment;
            }
        }
        return null;
    }

    private static @Nullable Moment parse(String text, DateTimeFormatter format) {
        if (format.parseUnresolved(text, new ParsePosition(0)) == null) {
            return null;
        }
        ParsePosition end = new ParsePosition(0);
        TemporalAccessor fields = format.parse(text, end);
        LocalDate date = LocalDate.from(fields);
        LocalTime time = fields.query(TemporalQueries.localTime());
        if (time == null) {
            return fields.isSupported(ChronoField.MINUTE_OF_HOUR) ? null : withClock(date, text, end.getIndex());
        }
        return end.getIndex() < text.length()
                ? null
                : new Moment(date.atTime(time), true, fields.query(TemporalQueries.offset()));
    }

    private static @Nullable Moment withClock(LocalDate date, String text, int start) {
        if (start == text.length()) {
            return new Moment(date.atStartOfDay(), false, null);
        }
        Matcher clock = CLOCK.matcher(text).region(start, text.length());
        if (!clock.matches()) {
            return null;
        }
        int hour = number(clock, 1);
        if (clock.group(5) != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
                    + (clock.group(5).equalsIgnoreCase("pm") ? 12 : 0);
        }
        int nanos = clock.group(4) == null ? 0 : Integer.parseInt((clock.group(4) + "00000000").substring(0, 9));
        return new Moment(date.atTime(hour, number(clock, 2), number(clock, 3), nanos), true, offset(clock.group(6)));
    }

    private static @Nullable ZoneOffset offset(@Nullable String zone) {
        if (zone == null) {
            return null;
        }
        return Character.isLetter(zone.charAt(0)) ? ZoneOffset.UTC : ZoneOffset.of(zone);
    }

    private static int number(Matcher match, int group) {
        String digits = match.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private static DateTimeFormatter formatter(String pattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
