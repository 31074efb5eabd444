package dev.ledgerline.core.condition;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.Times;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads the text of numbers, dates and timestamps. */
final class Literals {
    /** Bounds both a number's text and its exponent, so that exact arithmetic on it stays quick. */
    private static final int MAX_DIGITS = 1_100;

    private static final int SHOWN_CHARACTERS = 80;

    private Literals() {}

    /** An exact decimal, or a double for NaN and the infinities; null if the text is no number. */
    static @Nullable Number numberOrNull(String text) {
        if (text.length() > MAX_DIGITS) {
            throw tooManyDigits(text);
        }
        try {
            BigDecimal number = new BigDecimal(text.strip());
            if (Math.abs((long) number.scale()) > MAX_DIGITS) {
                throw tooManyDigits(text);
            }
            return number;
        } catch (NumberFormatException notDigits) {
            return switch (text.strip().toLowerCase(Locale.ROOT)) {
                case "nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> null;
            };
        }
    }

    static Number number(String text) {
        Number number = numberOrNull(text);
        if (number == null) {
            throw malformed(text, "a number", "12.5");
        }
        return number;
    }

    static boolean isFinite(Number number) {
        return !(number instanceof Double || number instanceof Float) || Double.isFinite(number.doubleValue());
    }

    /** A finite number's value, as it prints. */
    static BigDecimal exact(Number number) {
        return number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
    }

    static LocalDate date(String text) {
        try {
            return LocalDate.ofEpochDay(Times.parseDate(text.strip()));
        } catch (IllegalArgumentException e) {
            throw malformed(text, "a date", "DATE '2026-12-01'");
        }
    }

    /** In UTC, unless the text has an offset. */
    static Instant timestamp(String text) {
        try {
            long floor = Times.parseTimestamp(text.strip(), Rounding.DOWN);
            long ceiling = Times.parseTimestamp(text.strip(), Rounding.UP);
            // Every instant between the same two microseconds compares alike with a column's values.
            return Instant.EPOCH.plus(floor, ChronoUnit.MICROS).plusNanos(ceiling - floor);
        } catch (IllegalArgumentException e) {
            throw malformed(text, "a timestamp", "TIMESTAMP '2026-12-01 08:00:00'");
        }
    }

    /** As much of a user's text as belongs in a message. */
    static String shorten(String text) {
        if (text.codePointCount(0, text.length()) <= SHOWN_CHARACTERS) {
            return text;
        }
        return text.substring(0, text.offsetByCodePoints(0, SHOWN_CHARACTERS)) + "...";
    }

    private static LedgerlineException malformed(String text, String what, String example) {
        return LedgerlineException.badRequest(
                "In the condition, '" + shorten(text) + "' is not " + what + ". Write it like " + example + ".");
    }

    private static LedgerlineException tooManyDigits(String text) {
        return LedgerlineException.tooLarge("In the condition, the number " + shorten(text) + " has more than "
                + MAX_DIGITS + " digits when written out. Round it.");
    }
}
