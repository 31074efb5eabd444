package dev.ledgerline.core.action;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.regex.Pattern;

/**
 * Dates and timestamps as ISO 8601 and SQL spell them. An action holds a dozen, and {@code DateTimeFormatter} would
 * spend longer on them than the JSON parser spends on the whole line.
 */
public final class Times {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final String DATE_FORM = "Write a date such as 2026-12-01.";
    private static final String TIMESTAMP_FORM = "Write a timestamp such as 2026-12-01T08:00:00.000Z.";

    private static final Pattern OFFSET = Pattern.compile(":[\\d.]+ ?[A-Za-z+-]");

    private Times() {}

    /**
     * Days since 1970.
     *
     * @throws IllegalArgumentException if the text is no date
     */
    public static long parseDate(String text) {
        return parseDate(new Token().set(text));
    }

    /**
     * Microseconds since 1970. A date alone means its midnight, and a time without an offset is in UTC.
     *
     * @throws IllegalArgumentException if the text is no timestamp
     */
    public static long parseTimestamp(String text, Rounding rounding) {
        return parseTimestamp(new Token().set(text), rounding);
    }

    /** Whether a timestamp ends with {@code Z} or an offset, and so names one instant wherever it is read. */
    public static boolean hasOffset(CharSequence timestamp) {
        return OFFSET.matcher(timestamp).find();
    }

    static long parseDate(Token text) {
        Scanner scanner = new Scanner(text, DATE_FORM);
        long days = scanner.date();
        scanner.require(scanner.atEnd());
        return days;
    }

    static long parseTimestamp(Token text, Rounding rounding) {
        Scanner scanner = new Scanner(text, TIMESTAMP_FORM);
        long seconds = scanner.date() * SECONDS_PER_DAY;
        long micros = 0;
        if (scanner.skip('T') || scanner.skip(' ') || scanner.skip('t')) {
            seconds += scanner.twoDigits(23) * 3600L;
            scanner.require(scanner.skip(':'));
            seconds += scanner.twoDigits(59) * 60L;
            if (scanner.skip(':')) {
                seconds += scanner.twoDigits(59);
                micros = scanner.skip('.') ? scanner.fraction(rounding) : 0;
            }
            seconds -= scanner.offsetSeconds();
        }
        scanner.require(scanner.atEnd() && Math.abs(seconds) < Long.MAX_VALUE / MICROS_PER_SECOND);
        return seconds * MICROS_PER_SECOND + micros;
    }

    static void writeDate(long days, JsonBuffer out) {
        LocalDate date = LocalDate.ofEpochDay(days);
        if (date.getYear() < 0 || date.getYear() > 9999) {
            out.raw(date.toString());
            return;
        }
        out.digits(date.getYear(), 4)
                .raw('-')
                .digits(date.getMonthValue(), 2)
                .raw('-')
                .digits(date.getDayOfMonth(), 2);
    }

    /** Writes milliseconds as Delta Lake does, or microseconds when there are some. */
    static void writeTimestamp(long micros, JsonBuffer out) {
        long seconds = Math.floorDiv(micros, MICROS_PER_SECOND);
        long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
        long ofDay = Math.floorMod(seconds, SECONDS_PER_DAY);
        writeDate(Math.floorDiv(seconds, SECONDS_PER_DAY), out);
        out.raw('T')
                .digits(ofDay / 3600, 2)
                .raw(':')
                .digits(ofDay / 60 % 60, 2)
                .raw(':')
                .digits(ofDay % 60, 2)
                .raw('.');
        if (fraction % 1000 == 0) {
            out.digits(fraction / 1000, 3);
        } else {
            out.digits(fraction, 6);
        }
    }

    private static final class Scanner {
        private final char[] chars;
        private final int end;
        private final String form;
        private int at;

        Scanner(Token text, String form) {
            this.chars = text.chars;
            this.at = text.start;
            this.end = text.end;
            this.form = form;
        }

        long date() {
            int sign = sign();
            int year = twoDigits(99) * 100 + twoDigits(99);
            while (atDigit() && year < 1_000_000) {
                year = year * 10 + chars[at++] - '0';
            }
            require(skip('-'));
            int month = twoDigits(12);
            require(skip('-'));
            try {
                return LocalDate.of(sign < 0 ? -year : year, month, twoDigits(31))
                        .toEpochDay();
            } catch (DateTimeException e) {
                throw new IllegalArgumentException("The calendar has no such day.", e);
            }
        }

        long fraction(Rounding rounding) {
            require(atDigit());
            long micros = 0;
            for (int place = 0; place < 6; place++) {
                micros = micros * 10 + (atDigit() ? chars[at++] - '0' : 0);
            }
            boolean finer = false;
            while (atDigit()) {
                finer |= chars[at++] != '0';
            }
            if (finer && rounding == Rounding.EXACT) {
                throw new IllegalArgumentException("Write at most six digits after the seconds.");
            }
            return finer && rounding == Rounding.UP ? micros + 1 : micros;
        }

        long offsetSeconds() {
            skip(' ');
            if (atEnd() || skip('Z') || skip('z')) {
                return 0;
            }
            int sign = sign();
            require(sign != 0);
            long seconds = twoDigits(18) * 3600L;
            for (int unit = 60; unit > 0 && !atEnd(); unit /= 60) {
                skip(':');
                seconds += (long) twoDigits(59) * unit;
            }
            return sign * seconds;
        }

        int twoDigits(int greatest) {
            require(atDigit());
            int tens = chars[at++] - '0';
            require(atDigit());
            int value = tens * 10 + chars[at++] - '0';
            require(value <= greatest);
            return value;
        }

        boolean skip(char expected) {
            boolean found = at < end && chars[at] == expected;
            if (found) {
                at++;
            }
            return found;
        }

        boolean atEnd() {
            return at == end;
        }

        void require(boolean wellFormed) {
            if (!wellFormed) {
                throw new IllegalArgumentException(form);
            }
        }

        private int sign() {
            return skip('-') ? -1 : skip('+') ? 1 : 0;
        }

        private boolean atDigit() {
            return at < end && chars[at] >= '0' && chars[at] <= '9';
        }
    }
}
