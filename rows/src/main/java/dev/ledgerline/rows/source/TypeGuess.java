package dev.ledgerline.rows.source;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.api.schema.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses a type for one column of a new table: the narrowest that holds every value unchanged. */
final class TypeGuess {
    private static final Pattern HUGE_EXPONENT = Pattern.compile("[eE][-+]?\\d{4}");
    private static final Pattern WITH_UNIT =
            Pattern.compile("-?\\p{Sc}\\h?-?\\d[\\d.,]*|-?\\d[\\d.,]*\\h?(\\p{Sc}|%|kg|lbs?|km|cm|mm)");
    private static final int MAX_DOUBLE_DIGITS = 17;
    private static final Set<String> NULL_WORDS = Set.of("null", "na", "n/a", "#n/a", "none", "\\n", "-");

    private enum Kind {
        BOOLEAN,
        NUMBER,
        TIME,
        TEXT,
        LIST,
        OBJECT
    }

    private final NumberText numbers;
    private final TimeText times;
    private final Function<BadValue, LedgerlineException> refusal;
    private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    private final Map<String, TypeGuess> members = new LinkedHashMap<>();
    private @Nullable TypeGuess elements;

    /** A value that would be of another type than text, had the user named its spelling. */
    private @Nullable LedgerlineException doubt;

    /** A JSON string such as "n/a", which is text only beside other text. */
    private @Nullable LedgerlineException quotedNull;

    private @Nullable LedgerlineException shortened;
    private @Nullable LedgerlineException strayWord;
    private long words;
    private long scalars;
    private long nullWords;
    private boolean hasCodes;
    private boolean hasPlus;
    private boolean hasClock;
    private boolean allLong = true;
    private boolean allDouble = true;
    private boolean allFinite = true;
    private boolean allCountsOfDays = true;
    private long wholeDigits;
    private long fractionDigits;

    /** @param refusal adds the place of the value that is being seen */
    TypeGuess(NumberText numbers, TimeText times, Function<BadValue, LedgerlineException> refusal) {
        this.refusal = refusal;
        this.numbers = numbers;
        this.times = times;
    }

    void see(@Nullable Object value) {
        if (value instanceof List<?> list) {
            kinds.add(Kind.LIST);
            elements = elements == null ? new TypeGuess(numbers, times, refusal) : elements;
            list.forEach(elements::see);
        } else if (value instanceof Map<?, ?> object) {
            kinds.add(Kind.OBJECT);
            object.forEach((name, member) -> members.computeIfAbsent(
                            name.toString(), n -> new TypeGuess(numbers, times, refusal))
                    .see(member));
        } else if (value != null && !value.toString().isBlank() && !isSurelyText()) {
            scalars++;
            String text = value.toString().strip();
            if (value instanceof Cells.JsonNumber) {
                seeNumber(Objects.requireNonNull(DecimalMark.POINT.read(text)));
            } else {
                seeScalar(text, value instanceof Cells.Quoted);
            }
        } else if (value instanceof Cells.Quoted && !isSurelyText()) {
            seeQuotedNull(value.toString());
        }
    }

    /** Null if the column, or a part of a nested one, has no value to tell by. */
    @Nullable
    DataType type() {
        if (kinds.contains(Kind.OBJECT)) {
            return structType();
        }
        if (elements != null) {
            DataType elementType = elements.type();
            return elementType == null ? null : new DataType.Array(elementType, true);
        }
        if (hasPlus && fractionDigits == 0) {
            return Primitive.STRING;
        }
        if (strayWord != null && !hasCodes && 2 * words < scalars - nullWords) {
            throw strayWord;
        }
        if (kinds.contains(Kind.TEXT) || kinds.size() > 1 || (quotedNull != null && kinds.isEmpty() && doubt == null)) {
            return Primitive.STRING;
        }
        if (quotedNull != null) {
            throw quotedNull;
        }
        if (doubt != null) {
            throw doubt;
        }
        if (kinds.contains(Kind.NUMBER)) {
            return numberType();
        }
        if (kinds.contains(Kind.TIME)) {
            return hasClock ? Primitive.TIMESTAMP : Primitive.DATE;
        }
        return kinds.contains(Kind.BOOLEAN) ? Primitive.BOOLEAN : null;
    }

    /** Whether all values are numbers, and as a spreadsheet's count of days would lie between 1982 and 2064. */
    boolean mayBeCountsOfDays() {
        return allCountsOfDays && kinds.equals(EnumSet.of(Kind.NUMBER));
    }

    private @Nullable DataType structType() {
        List<Field> fields = new ArrayList<>();
        for (Map.Entry<String, TypeGuess> member : members.entrySet()) {
            DataType type = member.getValue().type();
            if (type == null) {
                return null;
            }
            fields.add(Field.of(member.getKey(), type));
        }
        return fields.isEmpty() ? null : new DataType.Struct(fields);
    }

    private void seeScalar(String text, boolean quoted) {
        String number = quoted ? null : numbers.plain(text);
        TimeText.Moment moment = number == null ? times.parse(text) : null;
        if (number != null && (numbers.hasLeadingZero(number) || NumberText.isCodeWithE(number))) {
            seeCode();
        } else if (number != null) {
            hasPlus |= numbers.hasPlus(number);
            if (shortened == null && number.contains("E+") && NumberText.leavesDigitsOut(number)) {
                shortened = refusal.apply(BadValue.of(text, NumberText.SHORTENED));
            }
            seeNumber(number);
        } else if (moment != null) {
            kinds.add(Kind.TIME);
            hasClock |= moment.hasClock();
        } else if (TimeText.isAmbiguous(text)) {
            seeDoubt(times.refusal(text));
        } else if (quoted && isNullWord(text)) {
            nullWords++;
            seeQuotedNull(text);
        } else if (quoted) {
            seeWord(text);
        } else if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            kinds.add(Kind.BOOLEAN);
        } else if (isNullWord(text)) {
            nullWords++;
            seeDoubt(mayBeNull(text));
        } else if (WITH_UNIT.matcher(text).matches()) {
            seeDoubt(BadValue.of(text, "has a unit, and would be text. Remove the unit to store a number."));
        } else {
            seeWord(text);
        }
    }

    private static boolean isNullWord(String text) {
        return NULL_WORDS.contains(text.toLowerCase(Locale.ROOT));
    }

    private static BadValue mayBeNull(String text) {
        return BadValue.of(text, "may not be meant as text." + TextValues.NULL_HINT);
    }

    private void seeQuotedNull(String text) {
        quotedNull = quotedNull == null ? refusal.apply(mayBeNull(text)) : quotedNull;
    }

    private void seeWord(String text) {
        kinds.add(Kind.TEXT);
        words++;
        if (strayWord == null) {
            strayWord = refusal.apply(BadValue.of(
                    text, "is text, but most values are not. Correct it, or remove a row of totals or units."));
        }
    }

    private void seeDoubt(BadValue complaint) {
        doubt = doubt == null ? refusal.apply(complaint) : doubt;
    }

    private void seeCode() {
        kinds.add(Kind.TEXT);
        hasCodes = true;
    }

    /** Spares the rest of a text column the attempts to parse it. */
    private boolean isSurelyText() {
        return hasCodes || (words > 1_000 && 2 * words > scalars);
    }

    private void seeNumber(String text) {
        if (text.equals("NaN") || text.endsWith("Infinity")) {
            kinds.add(Kind.NUMBER);
            allLong = false;
            allFinite = false;
            allCountsOfDays = false;
            return;
        }
        double nearest = Double.parseDouble(text);
        if (Double.isInfinite(nearest)
                || (NumberText.hasExponent(text) && HUGE_EXPONENT.matcher(text).find())) {
            seeCode();
            return;
        }
        kinds.add(Kind.NUMBER);
        allCountsOfDays &= nearest >= 30_000 && nearest < 60_000;
        BigDecimal number = new BigDecimal(text);
        allLong &= NumberText.isDigits(text) && number.unscaledValue().bitLength() < Long.SIZE;
        allDouble &= number.precision() <= MAX_DOUBLE_DIGITS && NumberText.survivesDouble(number, nearest);
        wholeDigits = Math.max(wholeDigits, (long) number.precision() - number.scale());
        fractionDigits = Math.max(fractionDigits, number.scale());
    }

    private DataType numberType() {
        if (shortened != null && fractionDigits == 0) {
            throw shortened;
        }
        if (allLong) {
            return Primitive.LONG;
        }
        if (allDouble) {
            return Primitive.DOUBLE;
        }
        return allFinite && wholeDigits + fractionDigits <= DataType.Decimal.MAX_PRECISION
                ? new DataType.Decimal(DataType.Decimal.MAX_PRECISION, (int) fractionDigits)
                : Primitive.STRING;
    }
}
