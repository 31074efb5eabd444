package dev.ledgerline.core.action;

import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Whole numbers and decimals, as unscaled integers. No value passes through a {@code double}. */
final class ExactNumberCodec extends ValueCodec {
    private static final int LONG_DIGITS = 18;
    private static final int INT128_DIGITS = 39;
    private static final int LONGEST_TEXT = 1_000;
    /** Has more than {@link #LONG_DIGITS} digits, so it is never the value of a short number. */
    private static final long NOT_SHORT = Long.MIN_VALUE;

    private final int scale;
    private final BigInteger least;
    private final BigInteger greatest;
    private final long greatestShort;

    private ExactNumberCodec(Kind kind, int scale, BigInteger least, BigInteger greatest) {
        super(kind);
        this.scale = scale;
        this.least = least;
        this.greatest = greatest;
        this.greatestShort = greatest.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    }

    static ExactNumberCodec whole(int bits) {
        BigInteger least = BigInteger.ONE.shiftLeft(bits - 1).negate();
        return new ExactNumberCodec(Kind.LONG, 0, least, least.not());
    }

    static ExactNumberCodec decimal(int precision, int scale) {
        BigInteger greatest = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
        return new ExactNumberCodec(
                precision <= LONG_DIGITS ? Kind.LONG : Kind.INT128, scale, greatest.negate(), greatest);
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        long unscaled = parseShort(text);
        if (unscaled == NOT_SHORT || (rounding == Rounding.EXACT && Math.abs(unscaled) > greatestShort)) {
            parseAny(text, rounding, into, row);
        } else if (into instanceof LongVector longs) {
            longs.set(row, unscaled);
        } else {
            ((Int128Vector) into).set(row, unscaled >> 63, unscaled);
        }
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        if (!(values instanceof LongVector longs)) {
            out.raw(new BigDecimal(((Int128Vector) values).get(row), scale).toPlainString());
        } else if (scale == 0) {
            out.number(longs.get(row));
        } else {
            out.decimal(longs.get(row), scale);
        }
    }

    /** The usual case without allocation: plain digits that need no rounding and fit a long. */
    private long parseShort(Token text) {
        char[] chars = text.chars;
        boolean negative = text.length() > 0 && chars[text.start] == '-';
        int digits = 0;
        int point = -1;
        long value = 0;
        for (int at = negative ? text.start + 1 : text.start; at < text.end; at++) {
            int digit = chars[at] - '0';
            if (digit >= 0 && digit <= 9) {
                value = value * 10 + digit;
                digits++;
            } else if (chars[at] == '.' && point < 0) {
                point = digits;
            } else {
                return NOT_SHORT;
            }
        }
        int padding = scale - (point < 0 ? 0 : digits - point);
        if (digits == 0 || padding < 0 || digits + padding > LONG_DIGITS) {
            return NOT_SHORT;
        }
        for (int i = 0; i < padding; i++) {
            value *= 10;
        }
        return negative ? -value : value;
    }

    private void parseAny(Token text, Rounding rounding, Vector into, int row) {
        BigDecimal number = number(text);
        BigInteger unscaled = round(number, rounding);
        if (rounding == Rounding.EXACT
                && (new BigDecimal(unscaled, scale).compareTo(number) != 0
                        || unscaled.compareTo(least) < 0
                        || unscaled.compareTo(greatest) > 0)) {
            throw new IllegalArgumentException("Write a number that the type holds exactly.");
        }
        if (into instanceof LongVector longs && unscaled.bitLength() < Long.SIZE) {
            longs.set(row, unscaled.longValue());
        } else if (into instanceof Int128Vector wide && unscaled.bitLength() < 2 * Long.SIZE) {
            wide.set(row, unscaled);
        } else {
            into.setMissing(row);
        }
    }

    private static BigDecimal number(Token text) {
        try {
            if (text.length() <= LONGEST_TEXT) {
                return new BigDecimal(text.chars, text.start, text.length());
            }
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("Write a number, such as 12 or 12.5.", e);
        }
        throw new IllegalArgumentException("Write a number of at most " + LONGEST_TEXT + " characters.");
    }

    /** Clamps the exponent first: rescaling {@code 1e999999999} would take minutes and gigabytes. */
    private BigInteger round(BigDecimal number, Rounding rounding) {
        long magnitude = (long) number.precision() - number.scale() + scale;
        BigDecimal clamped = number;
        if (magnitude > INT128_DIGITS) {
            clamped = BigDecimal.valueOf(number.signum(), scale - INT128_DIGITS);
        } else if (magnitude < 0) {
            clamped = BigDecimal.valueOf(number.signum(), scale + 1);
        }
        return clamped.setScale(scale, rounding == Rounding.UP ? RoundingMode.CEILING : RoundingMode.FLOOR)
                .unscaledValue();
    }
}
