package dev.ledgerline.rows.source;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A shortcut through {@link TimeText} for what programs write: {@code 2026-12-01}, with an optional {@code 08:00:00.5}
 * in UTC or with no zone. Its patterns took more of an append's time than all other conversions together.
 */
final class IsoTime {
    private static final String SHAPE = "0000-00-00 00:00:00";
    private static final int DATE_LENGTH = 10;
    private static final int FRACTION_DIGITS = 9;

    private IsoTime() {}

    /** Null for any other spelling. */
    static TimeText.@Nullable Moment parse(String text) {
        if (!startsLikeShape(text, text.length() == DATE_LENGTH ? DATE_LENGTH : SHAPE.length())) {
            return null;
        }
        LocalDate date = LocalDate.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, 10));
        if (text.length() == DATE_LENGTH) {
            return new TimeText.Moment(date.atStartOfDay(), false, null);
        }
        int zoneLength = text.endsWith("Z") ? 1 : text.endsWith("+00") ? 3 : text.endsWith("+00:00") ? 6 : 0;
        int nanos = nanos(text, SHAPE.length(), text.length() - zoneLength);
        return nanos < 0
                ? null
                : new TimeText.Moment(
                        date.atTime(number(text, 11, 13), number(text, 14, 16), number(text, 17, 19), nanos),
                        true,
                        zoneLength == 0 ? null : ZoneOffset.UTC);
    }

    private static boolean startsLikeShape(String text, int length) {
        boolean alike = text.length() >= length;
        for (int i = 0; alike && i < length; i++) {
            char expected = SHAPE.charAt(i);
            char found = text.charAt(i);
            alike = expected == '0' ? isDigit(found) : found == expected || (expected == ' ' && found == 'T');
        }
        return alike;
    }

    /** Negative unless the range is empty, or is a point and up to nine digits. */
    private static int nanos(String text, int from, int to) {
        int digits = to - from - 1;
        if (from == to) {
            return 0;
        }
        if (digits < 1 || digits > FRACTION_DIGITS || text.charAt(from) != '.') {
            return -1;
        }
        int nanos = 0;
        for (int i = 1; i <= FRACTION_DIGITS; i++) {
            char digit = i <= digits ? text.charAt(from + i) : '0';
            if (!isDigit(digit)) {
                return -1;
            }
            nanos = 10 * nanos + (digit - '0');
        }
        return nanos;
    }

    private static int number(String text, int from, int to) {
        return Integer.parseInt(text, from, to, 10);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
