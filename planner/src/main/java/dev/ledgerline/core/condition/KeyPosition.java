package dev.ledgerline.core.condition;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.condition.Expression.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a literal falls among the keys of a column: the first key that is not below it, and the first that is above it.
 * The two are the same for a literal that the column cannot hold, such as 1.5 among whole numbers.
 */
final class KeyPosition {
    /** Beyond every decimal of 38 digits, and still within a key. */
    private static final BigDecimal BEYOND_ALL_NUMBERS = new BigDecimal("1.5e38");

    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
    private static final int MICROSECOND_DIGITS = 6;

    private final byte[] atLeast;
    private final byte[] above;

    private KeyPosition(byte[] atLeast, byte[] above) {
        this.atLeast = atLeast;
        this.above = above;
    }

    static KeyPosition of(Object literal, DataType type, String column) {
        KeyPosition position = null;
        if (type instanceof DataType.Decimal decimal) {
            position = amongExactNumbers(literal, decimal.scale());
        } else if (type instanceof Primitive primitive) {
            position = switch (primitive) {
                case BOOLEAN -> amongBooleans(literal);
                case BYTE, SHORT, INTEGER, LONG -> amongExactNumbers(literal, 0);
                case FLOAT, DOUBLE -> amongFloatingNumbers(literal, primitive == Primitive.FLOAT);
                case DATE -> amongDates(literal);
                case TIMESTAMP, TIMESTAMP_NTZ -> amongTimestamps(literal);
                case STRING, BINARY -> amongBytes(literal, primitive == Primitive.BINARY);
            };
        }
        if (position == null) {
            String shown = literal instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : literal.toString();
            throw LedgerlineException.badRequest("The condition compares the column '" + column + "', which is of type "
                    + type + ", with "
                    + (literal instanceof String ? "'" + Literals.shorten(shown) + "'" : Literals.shorten(shown))
                    + (type.isScalar()
                            ? ". Use a literal of the column's type."
                            : ". Only IS [NOT] NULL applies to it."));
        }
        return position;
    }

    /** Adds the hash of a literal that fits a key column's type, unless no value of the type can equal it. */
    static void addHash(Object literal, DataType type, KeyHashes hashes) {
        if (type == Primitive.STRING || type == Primitive.BINARY) {
            hashes.add(literal instanceof byte[] bytes ? KeyHash.of(bytes) : KeyHash.of((String) literal));
            return;
        }
        KeyPosition position = Objects.requireNonNull(amongExactNumbers(literal, 0));
        BigInteger number = SortKeys.toNumber(position.atLeast);
        if (!Arrays.equals(position.atLeast, position.above) && number.bitLength() < Long.SIZE) {
            hashes.add(KeyHash.of(number.longValue()));
        }
    }

    /** The test for files that may hold a value {@code x} for which {@code x operator literal} is true. */
    Staircase test(Operator operator) {
        return switch (operator) {
            case EQUAL -> Staircase.step(atLeast, above);
            case NOT_EQUAL -> Staircase.outside(atLeast, above);
            case LESS -> Staircase.step(null, atLeast);
            case LESS_OR_EQUAL -> Staircase.step(null, above);
            case GREATER -> Staircase.step(above, null);
            case GREATER_OR_EQUAL -> Staircase.step(atLeast, null);
        };
    }

    /**
     * All text that starts with {@code prefix}, as if it were one value. A maximum may end in one byte above all text.
     */
    static KeyPosition ofPrefix(String prefix) {
        byte[] key = prefix.getBytes(UTF_8);
        return new KeyPosition(
                key, SortKeys.append(SortKeys.append(key, SortKeys.ABOVE_ALL_TEXT), SortKeys.ABOVE_ALL_TEXT));
    }

    /** The position of this key's first bytes. It compares alike with every key that is shorter than they are. */
    KeyPosition cutTo(int bytes) {
        if (atLeast.length <= bytes) {
            return this;
        }
        byte[] key = Arrays.copyOf(atLeast, bytes);
        return new KeyPosition(key, SortKeys.append(key, (byte) 0));
    }

    private static @Nullable KeyPosition amongBytes(Object literal, boolean binary) {
        byte[] key = null;
        if (literal instanceof String text) {
            key = text.getBytes(UTF_8);
        } else if (binary && literal instanceof byte[] bytes) {
            for (int i = 0; i < bytes.length; i++) {
                if (bytes[i] == SortKeys.ABOVE_ALL_TEXT) {
                    // No stored value has this byte. A cut maximum ends in it, and stands for all that may follow.
                    byte[] upToIt = Arrays.copyOf(bytes, i + 1);
                    return new KeyPosition(upToIt, upToIt);
                }
            }
            key = bytes.clone();
        }
        return key == null ? null : new KeyPosition(key, SortKeys.append(key, (byte) 0));
    }

    private static @Nullable KeyPosition amongBooleans(Object literal) {
        String text = literal instanceof Boolean || literal instanceof String ? literal.toString() : "";
        boolean isTrue = text.equalsIgnoreCase("true");
        return isTrue || text.equalsIgnoreCase("false") ? at(isTrue ? 1 : 0) : null;
    }

    private static @Nullable KeyPosition amongDates(Object literal) {
        BigDecimal seconds = epochSeconds(literal instanceof String text ? Literals.date(text) : literal);
        return seconds == null ? null : amongIntegers(seconds.divide(SECONDS_PER_DAY, MathContext.DECIMAL128));
    }

    private static @Nullable KeyPosition amongTimestamps(Object literal) {
        BigDecimal seconds = epochSeconds(literal instanceof String text ? Literals.timestamp(text) : literal);
        return seconds == null ? null : amongIntegers(seconds.scaleByPowerOfTen(MICROSECOND_DIGITS));
    }

    private static @Nullable BigDecimal epochSeconds(Object literal) {
        Object time = literal instanceof LocalDate date ? date.atStartOfDay().toInstant(ZoneOffset.UTC) : literal;
        return time instanceof Instant instant
                ? BigDecimal.valueOf(instant.getEpochSecond()).add(BigDecimal.valueOf(instant.getNano(), 9))
                : null;
    }

    private static @Nullable KeyPosition amongExactNumbers(Object literal, int scale) {
        Number number = numberOf(literal);
        if (number == null) {
            return null;
        }
        if (!Literals.isFinite(number)) {
            return amongIntegers(number.doubleValue() < 0 ? BEYOND_ALL_NUMBERS.negate() : BEYOND_ALL_NUMBERS);
        }
        return amongIntegers(Literals.exact(number).scaleByPowerOfTen(scale));
    }

    private static @Nullable KeyPosition amongFloatingNumbers(Object literal, boolean single) {
        Number number = numberOf(literal);
        if (number == null) {
            return null;
        }
        if (number instanceof Double || number instanceof Float) {
            return at(SortKeys.ordinal(number.doubleValue()));
        }
        BigDecimal wanted = Literals.exact(number);
        double nearest = single && Float.isFinite(wanted.floatValue()) ? wanted.floatValue() : wanted.doubleValue();
        if (Double.isFinite(nearest) && spells(wanted, nearest)) {
            return at(SortKeys.ordinal(nearest));
        }
        double close = wanted.doubleValue();
        int order = Double.isFinite(close) ? wanted.compareTo(new BigDecimal(close)) : -wanted.signum();
        return amongIntegers(BigDecimal.valueOf(SortKeys.ordinal(close)).add(BigDecimal.valueOf(order, 1)));
    }

    /**
     * Whether {@code literal} is how someone would write {@code value}: right in every digit that it has. So 0.1 is the
     * double that prints as 0.1, while 9007199254740993 stays between the two doubles next to it.
     */
    private static boolean spells(BigDecimal literal, double value) {
        BigDecimal lastDigit =
                literal.scale() > 0 ? literal.stripTrailingZeros().ulp().min(BigDecimal.ONE) : literal.ulp();
        return literal.subtract(new BigDecimal(value)).abs().compareTo(lastDigit) < 0;
    }

    private static @Nullable Number numberOf(Object literal) {
        if (literal instanceof String text) {
            return Literals.numberOrNull(text);
        }
        return literal instanceof Number number ? number : null;
    }

    private static KeyPosition at(long number) {
        return amongIntegers(BigDecimal.valueOf(number));
    }

    private static KeyPosition amongIntegers(BigDecimal number) {
        BigDecimal within = number.min(BEYOND_ALL_NUMBERS).max(BEYOND_ALL_NUMBERS.negate());
        BigInteger ceiling = within.setScale(0, RoundingMode.CEILING).toBigInteger();
        BigInteger floor = within.setScale(0, RoundingMode.FLOOR).toBigInteger();
        return new KeyPosition(SortKeys.ofNumber(ceiling), SortKeys.ofNumber(floor.add(BigInteger.ONE)));
    }
}
