package dev.ledgerline.core.action;

import dev.ledgerline.api.schema.DataType;
import java.math.BigDecimal;
import java.nio.CharBuffer;

/** Which bounds in a Delta Lake log hold whatever wrote them. A log does not say reliably what did. */
final class DeltaBounds {
    private static final int DIGITS_A_DOUBLE_KEEPS = 15;
    private static final int DIGITS_A_DOUBLE_PRINTS = 17;
    private static final int DIGITS_A_LONG_PRINTS = 19;

    private static final char TIE_BREAKER = '\uFFFD';
    private static final int PREFIX_CHARACTERS = 32;

    private DeltaBounds() {}

    /** Whether the bound holds. A string's may be shortened so that it does. */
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
            // Some writers pass a decimal through a double, and a whole one on through a long.
            BigDecimal number = new BigDecimal(bound.chars, bound.start, bound.length());
            return number.signum() == 0
                    || number.precision() > (decimal.scale() == 0 ? DIGITS_A_LONG_PRINTS : DIGITS_A_DOUBLE_PRINTS)
                    || (long) number.precision() - number.scale() + decimal.scale() <= DIGITS_A_DOUBLE_KEEPS;
        }
        if (type == DataType.Primitive.TIMESTAMP) {
            // Without an offset, it may be the writer's local time.
            return Times.hasOffset(CharBuffer.wrap(bound.chars, bound.start, bound.length()));
        }
        // The protocol gives binary bounds no spelling.
        return type != DataType.Primitive.BINARY;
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
