package dev.ledgerline.rows.source;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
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
    private static final DateTimeFormatter DAY_FIRST = formatter("d.M.uuuu");
    private static final List<DateTimeFormatter> MONTH_NAMES = Stream.of(
                    "d MMM uuuu", "d MMMM uuuu", "d-MMM-uuuu", "MMM d, uuuu", "MMMM d, uuuu")
            .map(TimeText::formatter)
            .toList();

    /** Two letters between separators, which also take one digit. */
    private static final Pattern PADDED_FIELD = Pattern.compile("(?<![A-Za-z])([dMHh])\\1(?![A-Za-z])");

    /** No two of its fields are equal, so a pattern that mistakes one for another cannot read it back. */
    private static final ZonedDateTime PROBE = ZonedDateTime.of(2026, 11, 23, 17, 45, 0, 0, ZoneId.of("UTC"));

    private final @Nullable String pattern;
    private final @Nullable DateTimeFormatter own;

    /**
     * A date and time as written.
     *
     * @param offset null if the text has none
     */
    record Moment(
            LocalDateTime local, boolean hasClock, @Nullable ZoneOffset offset) {}

    TimeText(@Nullable String pattern) {
        this.pattern = pattern;
        own = pattern == null ? null : checkedFormatter(pattern);
    }

    private static DateTimeFormatter checkedFormatter(String pattern) {
        try {
            DateTimeFormatter format = formatter(PADDED_FIELD.matcher(pattern).replaceAll("$1"));
            Moment back = parse(format.format(PROBE), format);
            boolean mixesDays = pattern.contains("D") && pattern.contains("M");
            if (back == null
                    || mixesDays
                    || !(back.hasClock() ? back.local() : back.local().with(PROBE.toLocalTime()))
                            .equals(PROBE.toLocalDateTime())) {
                throw new DateTimeException("It does not read back what it writes.");
            }
            return format;
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    "--date-format " + pattern + " does not describe a date. Letter case matters: dd is the day,"
                            + " MM the month, yyyy the year, HH the hour and mm the minute, as in dd/MM/yyyy.",
                    e);
        }
    }

    /** Says why {@link #parse} could not read the text. */
    BadValue refusal(String text) {
        if (pattern != null) {
            return BadValue.of(text, "is not a date in the --date-format " + pattern + "." + TextValues.NULL_HINT);
        }
        return BadValue.of(
                text,
                isAmbiguous(text)
                        ? "could have its day or its month first. Pass --date-format, as in dd/MM/yyyy."
                        : "is not a date or time such as 2026-12-01 08:00:00. Pass --date-format for another form."
                                + TextValues.NULL_HINT);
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
            moment = moment != null ? moment : parseStandard(text);
            // Beside a pattern that may put the month first, 1.12.2026 no longer has one meaning.
            return moment != null || own != null ? moment : parse(text, DAY_FIRST);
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
        for (DateTimeFormatter format : MONTH_NAMES) {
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
        ZoneOffset offset = fields.query(TemporalQueries.zone()) == null
                ? null
                : ZonedDateTime.from(fields).getOffset();
        return end.getIndex() < text.length() ? null : new Moment(date.atTime(time), true, offset);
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
