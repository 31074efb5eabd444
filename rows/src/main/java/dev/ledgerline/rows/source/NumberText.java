package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.rows.duck.Types;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers. The text and the options alone give the value, which is never rounded, except to the nearest float or
 * double. Text that may have meant something else is refused.
 */
final class NumberText {
    static final String SHORTENED = "may have lost digits, as a long number does in a spreadsheet. Write it in full.";

    private static final String TEXT_HINT = " If it is text, it needs a string column, which --type gives a new table.";

    /** Past this an exponent cannot give a value of any exact type, and expanding it would take long. */
    private static final int MAX_SCALE = 1_000;

    private static final int DOUBLE_DIGITS = 15;

    /** How R and people write a round number. Spreadsheets write a capital E. */
    private static final Pattern ROUND_NUMBER = Pattern.compile("-?[1-9]e\\+?\\d\\d?");

    /** Spreadsheets shorten numbers of twelve digits and more. */
    private static final Pattern SPREADSHEET_EXPONENT = Pattern.compile("-?\\d(\\.\\d+)?E\\+(1[1-9]|[2-9]\\d)");

    private static final Pattern CODE_WITH_E = Pattern.compile("\\d+[eE]\\d+");

    private final @Nullable DecimalMark declared;
    private final boolean zeroPadded;

    NumberText(TextOptions options) {
        declared = options.decimalComma() ? DecimalMark.COMMA : options.decimalPoint() ? DecimalMark.POINT : null;
        zeroPadded = options.zeroPadded();
    }

    /** The number as Java spells it, or null if the text is none. */
    @Nullable
    String plain(String text) {
        return markOf(text).read(text);
    }

    /** Without an option, a lone mark is the decimal one. Of two kinds of mark, it is the last. */
    private DecimalMark markOf(String text) {
        if (declared != null) {
            return declared;
        }
        int comma = text.indexOf(',');
        int point = text.indexOf('.');
        boolean isComma = comma < 0 ? point != text.lastIndexOf('.') : comma > point && comma == text.lastIndexOf(',');
        return isComma ? DecimalMark.COMMA : DecimalMark.POINT;
    }

    /** Whether a number would lose a leading zero, as the postcode 01067 would. */
    boolean hasLeadingZero(String plain) {
        int first = plain.charAt(0) == '-' || plain.charAt(0) == '+' ? 1 : 0;
        return !zeroPadded
                && plain.length() > first + 1
                && plain.charAt(first) == '0'
                && Character.isDigit(plain.charAt(first + 1));
    }

    /** Among whole numbers, a plus starts a telephone number. */
    boolean hasPlus(String plain) {
        return !zeroPadded && plain.charAt(0) == '+';
    }

    /** Whether the text is more likely a code, as 12E3 is, than a number with an exponent. */
    static boolean isCodeWithE(String plain) {
        return hasExponent(plain)
                && CODE_WITH_E.matcher(plain).matches()
                && !ROUND_NUMBER.matcher(plain).matches();
    }

    /**
     * The value of a CSV field or a JSON string, as {@link #typed} gives it.
     *
     * @param inUse the column's {@link MarksInUse}
     */
    Object parse(String text, DataType type, Set<DecimalMark> inUse) {
        DecimalMark mark = markOf(text);
        String plain = mark.read(text);
        if (plain == null) {
            String kind = declared == null
                    ? ""
                    : declared == DecimalMark.COMMA ? " with a decimal comma" : " with a decimal point";
            throw BadValue.of(text, "is not a number" + kind + "." + TextValues.NULL_HINT);
        }
        boolean isWhole = Types.isWhole(type) || (type instanceof DataType.Decimal decimal && decimal.scale() == 0);
        if (hasLeadingZero(plain) || (isWhole && hasPlus(plain))) {
            throw BadValue.of(
                    text,
                    "would lose its leading %s as a %s. If it is a number, pass --zero-padded.%s"
                            .formatted(hasPlus(plain) ? "plus" : "zero", type, TEXT_HINT));
        }
        if (declared == null) {
            requireClearMark(text, mark, isWhole, inUse);
        }
        if (!Types.isFloating(type) && leavesDigitsOut(plain)) {
            throw BadValue.of(text, SHORTENED + TEXT_HINT);
        }
        return typed(text, plain, type);
    }

    /** The value of a JSON number. Programs write exponents too, so only a spreadsheet's way of shortening is refused. */
    static Object parseJson(String text, DataType type) {
        if (!Types.isFloating(type) && isShortenedJson(text)) {
            throw BadValue.of(text, SHORTENED);
        }
        return typed(text, Objects.requireNonNull(DecimalMark.POINT.read(text)), type);
    }

    static boolean isShortenedJson(String text) {
        return text.indexOf('+') > 0 && SPREADSHEET_EXPONENT.matcher(text).matches() && leavesDigitsOut(text);
    }

    private static void requireClearMark(String text, DecimalMark mark, boolean isWhole, Set<DecimalMark> inUse) {
        boolean isOnlyMark = inUse.size() == 1 && inUse.contains(mark);
        if ((isWhole || !isOnlyMark) && DecimalMark.isAmbiguous(text)) {
            throw BadValue.of(
                    text,
                    "is %s with --decimal-point and %s with --decimal-comma. Give all of the file's numbers one mark, and pass its option.%s"
                            .formatted(DecimalMark.POINT.read(text), DecimalMark.COMMA.read(text), TEXT_HINT));
        }
        if (mark == DecimalMark.COMMA && !inUse.contains(mark)) {
            throw BadValue.of(text, "is a number only with --decimal-comma." + TEXT_HINT);
        }
    }

    /** Whether an exponent stands for digits that the text does not give. */
    static boolean leavesDigitsOut(String plain) {
        try {
            return hasExponent(plain)
                    && new BigDecimal(plain).scale() < 0
                    && !ROUND_NUMBER.matcher(plain).matches();
        } catch (NumberFormatException exponentTooLong) {
            return true;
        }
    }

    static boolean hasExponent(String plain) {
        return plain.indexOf('E') >= 0 || plain.indexOf('e') >= 0;
    }

    /** A number in Java's spelling as the boxed primitive or {@link BigDecimal} that suits {@code type}. */
    static Object typed(String text, String plain, DataType type) {
        try {
            boolean isFloat = type == Primitive.FLOAT;
            if (!isFloat && type != Primitive.DOUBLE) {
                return exact(new BigDecimal(plain), type);
            }
            double nearest = inRange(isFloat ? Float.parseFloat(plain) : Double.parseDouble(plain), plain);
            // A fraction may round, but two long ids must not become one.
            if (Math.abs(nearest) >= (isFloat ? 0x1p24 : 0x1p53)
                    && isDigits(plain)
                    && !survives(new BigDecimal(plain), nearest)) {
                throw new ArithmeticException();
            }
            return isFloat ? (Object) (float) nearest : (Object) nearest;
        } catch (ArithmeticException | NumberFormatException e) {
            throw BadValue.of(text, "does not fit the type " + type + " without losing digits.");
        }
    }

    static boolean isDigits(String plain) {
        return plain.indexOf('.') < 0 && !hasExponent(plain) && Character.isDigit(plain.charAt(plain.length() - 1));
    }

    /** Whether the nearest double, printed to as many digits, gives the same number. */
    static boolean survivesDouble(BigDecimal number, double nearest) {
        return number.precision() <= DOUBLE_DIGITS
                || number.stripTrailingZeros().precision() <= DOUBLE_DIGITS
                || survives(number, nearest);
    }

    private static boolean survives(BigDecimal number, double nearest) {
        MathContext digits = new MathContext(number.stripTrailingZeros().precision(), RoundingMode.HALF_EVEN);
        return new BigDecimal(nearest).round(digits).compareTo(number) == 0;
    }

    private static Object exact(BigDecimal number, DataType type) {
        if (Math.abs((long) number.scale()) > MAX_SCALE) {
            throw new ArithmeticException();
        }
        if (type instanceof DataType.Decimal decimal) {
            BigDecimal scaled = number.setScale(decimal.scale(), RoundingMode.UNNECESSARY);
            if (scaled.precision() > decimal.precision()) {
                throw new ArithmeticException();
            }
            return scaled;
        }
        return switch ((Primitive) type) {
            case BYTE -> Byte.valueOf(number.byteValueExact());
            case SHORT -> Short.valueOf(number.shortValueExact());
            case INTEGER -> Integer.valueOf(number.intValueExact());
            default -> Long.valueOf(number.longValueExact());
        };
    }

    private static double inRange(double value, String plain) {
        if (Double.isInfinite(value) && !plain.endsWith("Infinity")) {
            throw new ArithmeticException();
        }
        return value;
    }
}
