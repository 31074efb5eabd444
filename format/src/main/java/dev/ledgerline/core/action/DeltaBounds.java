package dev.ledgerline.core.action;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.core.run.codec.LongVector;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/** Which bounds in a Delta Lake log hold whatever wrote them. A log does not say reliably what did. */
final class DeltaBounds {
    private static final int DIGITS_A_DOUBLE_KEEPS = 15;
    private static final int DIGITS_A_DOUBLE_PRINTS = 17;
    private static final int DIGITS_A_LONG_PRINTS = 19;

    private static final int GREATEST_EXACT_POWER_OF_TEN = 22;

    /** No zone has had seconds in its offset since. */
    private static final long WHOLE_MINUTES_FROM_MICROS =
            TimeUnit.DAYS.toMicros(LocalDate.of(1973, 1, 1).toEpochDay());

    private static final char TIE_BREAKER = '\uFFFD';
    private static final int PREFIX_CHARACTERS = 32;

    private DeltaBounds() {}

    /** Whether the bound holds. It may be loosened so that it does. */
    static boolean vet(DataType type, Rounding rounding, Token bound) {
        if (type == DataType.Primitive.STRING && rounding == Rounding.UP) {
            return dropTieBreaker(bound);
        }
        if (type == DataType.Primitive.FLOAT || type == DataType.Primitive.DOUBLE) {
            // Bounds taken from Parquet footers ignore NaN, which is the greatest number.
            boolean isNaN = bound.length() > 0 && bound.chars[bound.start] == 'N';
            return isNaN == (rounding == Rounding.UP);
        }
        if (type instanceof DataType.Decimal decimal && decimal.precision() > DIGITS_A_DOUBLE_KEEPS) {
            return vetDecimal(decimal, rounding, bound);
        }
        if (type == DataType.Primitive.TIMESTAMP) {
            // Without an offset, it may be the writer's local time.
            return Times.hasOffset(CharBuffer.wrap(bound.chars, bound.start, bound.length()));
        }
        // The protocol gives binary bounds no spelling.
        return type != DataType.Primitive.BINARY;
    }

    /** Loosens an old timestamp, whose offset some writers cut to whole minutes, or to nothing. */
    static void allowForCutOffset(Rounding rounding, LongVector bounds, int row) {
        if (bounds.isPresent(row) && bounds.get(row) < WHOLE_MINUTES_FROM_MICROS) {
            bounds.set(row, bounds.get(row) + TimeUnit.MINUTES.toMicros(rounding == Rounding.UP ? 1 : -1));
        }
    }

    /**
     * Some writers pass a decimal through a double, and a whole one on through a long. A restore or a checkpoint may then
     * pad it with zeros, or cut it, to the column's scale.
     */
    private static boolean vetDecimal(DataType.Decimal type, Rounding rounding, Token bound) {
        BigDecimal number = new BigDecimal(bound.chars, bound.start, bound.length());
        int printable = type.scale() == 0 ? DIGITS_A_LONG_PRINTS : DIGITS_A_DOUBLE_PRINTS;
        boolean isShort = number.signum() == 0
                || (long) number.precision() - number.scale() + type.scale() <= DIGITS_A_DOUBLE_KEEPS;
        if (number.stripTrailingZeros().precision() > printable
                || (isShort && type.scale() <= GREATEST_EXACT_POWER_OF_TEN)) {
            return true;
        }
        if ((!isShort && number.precision() <= printable) || Math.abs((long) number.scale()) > 2L * type.precision()) {
            return false;
        }
        BigDecimal error =
                number.abs().movePointLeft(DIGITS_A_DOUBLE_KEEPS - 1).add(BigDecimal.ONE.movePointLeft(type.scale()));
        bound.set((rounding == Rounding.UP ? number.add(error) : number.subtract(error)).toPlainString());
        return true;
    }

    /**
     * Older writers end a maximum that they cut short with U+FFFD, which an emoji exceeds. Without that it is a prefix,
     * and so a bound if it is long enough. A '?' at the cut may be half a surrogate pair.
     */
    private static boolean dropTieBreaker(Token maximum) {
        if (maximum.length() == 0 || maximum.chars[maximum.end - 1] != TIE_BREAKER) {
            return true;
        }
        maximum.end--;
        return Character.codePointCount(maximum.chars, maximum.start, maximum.length()) >= PREFIX_CHARACTERS
                && maximum.chars[maximum.end - 1] != '?';
    }
}
