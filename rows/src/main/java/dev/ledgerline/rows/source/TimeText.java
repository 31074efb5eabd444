package dev.ledgerline.rows.source;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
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
    private static final DateTimeFormatter DAY_FIRST = formatter("d.M.uuuu");
    private static final List<DateTimeFormatter> MONTH_NAMES = Stream.of(
                    "d MMM uuuu", "d MMMM uuuu", "d-MMM-uuuu", "MMM d, uuuu", "MMMM d, uuuu")
            .map(TimeText::formatter)
            .toList();

    private static final List<ChronoField> CLOCK_FIELDS =
            Stream.of(ChronoField.values()).filter(ChronoField::isTimeBased).toList();

    private final @Nullable DatePattern own;
    private final @Nullable Epoch epoch;

    /** A text in the right form that has no single meaning. The message continues a sentence about it. */
    static final class Doubt extends DateTimeException {
        private static final long serialVersionUID = 1;

        Doubt(String message) {
            super(message);
        }
    }

    /**
     * A date and time as written.
     *
     * @param offset null if the text has none
     */
    record Moment(
            LocalDateTime local, boolean hasClock, @Nullable ZoneOffset offset) {}

    TimeText(@Nullable String pattern) {
        epoch = Epoch.named(pattern).orElse(null);
        own = pattern == null || epoch != null ? null : new DatePattern(pattern);
    }

    /** Says why {@link #parse} could not read the text. */
    BadValue refusal(String text) {
        try {
            parseOwn(text);
        } catch (DateTimeException e) {
            if (e instanceof Doubt) {
                return BadValue.of(text, String.valueOf(e.getMessage()));
            }
        }
        if (own != null) {
            return BadValue.of(text, own.mismatch() + TextValues.NULL_HINT);
        }
        if (Epoch.isCount(text)) {
            return BadValue.of(
                    text,
                    "is a number. If it is a spreadsheet's count of days, save the column as dates."
                            + " If it counts from 1970, pass --date-format epoch-seconds, epoch-millis, epoch-micros or"
                            + " epoch-nanos. If it spells a date, pass its pattern, such as yyyyMMdd.");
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
            Moment moment = parseOwn(text);
            moment = moment != null ? moment : parseStandard(text);
            // Beside a pattern that may put the month first, 1.12.2026 no longer has one meaning.
            return moment != null || own != null ? moment : parse(text, DAY_FIRST);
        } catch (DateTimeException e) {
            return null;
        }
    }

    private @Nullable Moment parseOwn(String text) {
        return epoch != null ? epoch.parse(text) : own == null ? null : own.parse(text);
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

    static @Nullable Moment parse(String text, DateTimeFormatter format) {
        if (format.parseUnresolved(text, new ParsePosition(0)) == null) {
            return null;
        }
        ParsePosition end = new ParsePosition(0);
        TemporalAccessor fields = format.parse(text, end);
        LocalDate date = LocalDate.from(fields);
        LocalTime time = fields.query(TemporalQueries.localTime());
        ZoneId zone = fields.query(TemporalQueries.zone());
        if (time == null && CLOCK_FIELDS.stream().anyMatch(fields::isSupported)) {
            return null; // They make no time of day, and would be dropped.
        }
        if (time == null && zone == null) {
            return withClock(date, text, end.getIndex());
        }
        if (end.getIndex() < text.length()) {
            return null;
        }
        LocalDateTime local = time == null ? date.atStartOfDay() : date.atTime(time);
        ZoneOffset offset = fields.query(TemporalQueries.offset());
        return new Moment(local, time != null, offset != null || zone == null ? offset : onlyOffset(zone, local));
    }

    private static ZoneOffset onlyOffset(ZoneId zone, LocalDateTime local) {
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new Doubt("is %s when the clocks change in %s. Give its offset, such as +01:00."
                    .formatted(offsets.isEmpty() ? "skipped" : "repeated", zone));
        }
        return offsets.get(0);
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
        return formatter(builder().appendPattern(pattern));
    }

    static DateTimeFormatterBuilder builder() {
        return new DateTimeFormatterBuilder().parseCaseInsensitive();
    }

    static DateTimeFormatter formatter(DateTimeFormatterBuilder fields) {
        return fields.parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
