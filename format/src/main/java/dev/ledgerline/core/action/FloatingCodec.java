package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Locale;

/**
 * Floats and doubles. Text names the nearest value of the column's own type, which is how writers print one: the
 * maximum {@code 0.1} of a float column stands for a value slightly above the double {@code 0.1}.
 */
final class FloatingCodec extends ValueCodec {
    private static final String FORM = "Write a number, \"NaN\", \"Infinity\" or \"-Infinity\".";

    private final boolean single;
    private final boolean mayBeSingle;

    FloatingCodec(boolean single) {
        this(single, false);
    }

    /** @param mayBeSingle whether a double's bound may have been printed as a float, so that it must cover both */
    FloatingCodec(boolean single, boolean mayBeSingle) {
        super(Kind.DOUBLE);
        this.mayBeSingle = mayBeSingle;
        this.single = single;
    }

    @Override
    void parse(Token text, Rounding rounding, Vector into, int row) {
        boolean endsInDigit = text.length() > 0 && Character.isDigit(text.chars[text.end - 1]);
        double value = endsInDigit ? number(text, single) : word(text);
        double narrow = mayBeSingle && endsInDigit ? number(text, true) : Double.NaN;
        if (Double.isFinite(narrow)) {
            value = rounding == Rounding.DOWN ? Math.min(value, narrow) : Math.max(value, narrow);
        }
        ((DoubleVector) into).set(row, value);
    }

    @Override
    void write(Vector values, int row, JsonBuffer out) {
        double value = ((DoubleVector) values).get(row);
        if (!Double.isFinite(value)) {
            out.string(Double.toString(value));
        } else if (single) {
            out.raw(NumberOutput.toString((float) value, true));
        } else {
            out.floating(value);
        }
    }

    private static double number(Token text, boolean single) {
        try {
            return single
                    ? NumberInput.parseFloat(text.chars, text.start, text.length(), true)
                    : NumberInput.parseDouble(text.chars, text.start, text.length(), true);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(FORM, e);
        }
    }

    private static double word(Token text) {
        return switch (text.toString().toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
            case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
            default -> throw new IllegalArgumentException(FORM);
        };
    }
}
