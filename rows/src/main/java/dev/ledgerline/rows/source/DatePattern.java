package dev.ledgerline.rows.source;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.source.TimeText.Moment;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A user's {@code --date-format}. It is Java's pattern, except where Java would guess: the zone that a name stands for,
 * and the century of a short year.
 */
final class DatePattern {
    /** Quoted text, a run of one letter with perhaps a year in braces, or any other character. */
    private static final Pattern TOKEN =
            Pattern.compile("'[^']*'|(([A-Za-z])\\2*)(?:(?<=yy)\\{(\\d{4})})?|.", Pattern.DOTALL);

    /** Two letters between separators, which also take one digit. */
    private static final Pattern PADDED_FIELD = Pattern.compile("(?<![A-Za-z}])([dMHh])\\1(?![A-Za-z])");

    private static final Pattern MONTH_FOR_MINUTE = Pattern.compile("[HhKk][:.]?MM");
    private static final Pattern ZONE_NAME = Pattern.compile("(?<![A-Za-z/])[A-Za-z]{3,4}(?![A-Za-z\\d])");

    /** Those that have one meaning. BST, CST, CDT, IST and PST each have several. */
    private static final Map<String, String> OFFSETS = Map.ofEntries(
            Map.entry("WET", "+00:00"),
            Map.entry("WEST", "+01:00"),
            Map.entry("CET", "+01:00"),
            Map.entry("CEST", "+02:00"),
            Map.entry("MET", "+01:00"),
            Map.entry("MEST", "+02:00"),
            Map.entry("EET", "+02:00"),
            Map.entry("EEST", "+03:00"),
            Map.entry("JST", "+09:00"),
            Map.entry("AEST", "+10:00"),
            Map.entry("AEDT", "+11:00"),
            Map.entry("NZST", "+12:00"),
            Map.entry("NZDT", "+13:00"),
            Map.entry("EST", "-05:00"),
            Map.entry("EDT", "-04:00"),
            Map.entry("MST", "-07:00"),
            Map.entry("MDT", "-06:00"),
            Map.entry("PDT", "-07:00"));

    /** No two of its fields are equal, so a pattern that mistakes one for another cannot read it back. */
    private static final ZonedDateTime PROBE = ZonedDateTime.of(2026, 11, 23, 17, 45, 0, 0, ZoneId.of("UTC"));

    private final String pattern;
    private final DateTimeFormatter format;
    private final StringBuilder letters = new StringBuilder();
    private boolean hasZoneName;
    private int firstYear = Integer.MIN_VALUE;
    private int lastYear = Integer.MAX_VALUE;
    private int probeYear = PROBE.getYear();

    DatePattern(String pattern) {
        this.pattern = pattern;
        try {
            format = TimeText.formatter(translate(PADDED_FIELD.matcher(pattern).replaceAll("$1")));
            requireReadsBack();
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    "--date-format " + pattern + " does not describe a date. Letter case matters: dd is the day,"
                            + " MM the month, yyyy the year, HH the hour and mm the minute, as in dd/MM/yyyy."
                            + " Counts since 1970 are epoch-seconds, epoch-millis, epoch-micros or epoch-nanos.",
                    e);
        }
    }

    private DateTimeFormatterBuilder translate(String text) {
        DateTimeFormatterBuilder builder = TimeText.builder();
        StringBuilder plain = new StringBuilder();
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            String run = token.group(1) == null ? "" : token.group(1);
            letters.append(run);
            if (run.equals("yy") && token.group(3) != null) {
                probeYear = Integer.parseInt(token.group(3));
                builder.appendPattern(plain.toString()).appendValueReduced(ChronoField.YEAR_OF_ERA, 2, 2, probeYear);
                plain.setLength(0);
            } else if (run.matches("z+|v+")) {
                hasZoneName = true;
                plain.append("VV");
            } else {
                lastYear = run.matches("yy|uu") ? lastShortYear() : lastYear;
                firstYear = run.matches("y|u|yyy|uuu") ? 1000 : firstYear;
                plain.append(token.group());
            }
        }
        return builder.appendPattern(plain.toString());
    }

    /** Up to next year, every convention takes two digits for this century. Later ones may mean a past date. */
    private static int lastShortYear() {
        return Year.now(ZoneOffset.UTC).getValue() + 1;
    }

    private void requireReadsBack() {
        ZonedDateTime probe = PROBE.withYear(probeYear);
        Moment back = TimeText.parse(format.format(probe), format);
        boolean hasOnlyHours =
                letters.indexOf("m") < 0 && !MONTH_FOR_MINUTE.matcher(pattern).find();
        LocalDateTime local = probe.toLocalDateTime();
        boolean mixesDays = letters.indexOf("D") >= 0 && letters.indexOf("M") >= 0;
        if (back == null
                || mixesDays
                || !(back.local().equals(local)
                        || (hasOnlyHours && back.local().equals(local.truncatedTo(ChronoUnit.HOURS)))
                        || (!back.hasClock() && back.local().equals(local.truncatedTo(ChronoUnit.DAYS))))) {
            throw new DateTimeException("It does not read back what it writes.");
        }
    }

    /** Null if the text is in another form. */
    @Nullable
    Moment parse(String text) {
        Moment moment = TimeText.parse(hasZoneName ? withOffsets(text) : text, format);
        if (moment != null
                && (moment.local().getYear() < firstYear || moment.local().getYear() > lastYear)) {
            throw new TimeText.Doubt("does not show its century. In --date-format, write yy{1950} for the years from"
                    + " 1950 to 2049, or another first year.");
        }
        return moment;
    }

    private static String withOffsets(String text) {
        return ZONE_NAME
                .matcher(text)
                .replaceAll(name -> OFFSETS.getOrDefault(name.group().toUpperCase(Locale.ROOT), name.group()));
    }

    /** What to say of a text that {@link #parse} could not read. */
    String mismatch() {
        return "is not a date in the --date-format " + pattern + "."
                + (hasZoneName
                        ? " A zone's name with several meanings, such as BST, CST, IST or PST, needs an offset like"
                                + " +01:00 in its place."
                        : "");
    }
}
