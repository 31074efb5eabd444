package dev.ledgerline.rows.source;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A convention for writing numbers: which mark starts the fraction. The other one separates thousands. */
enum DecimalMark {
    POINT('.', ','),
    COMMA(',', '.');

    private static final Pattern SPACE_GROUPS =
            Pattern.compile("[+-]?[1-9]\\d{0,2}([ '’\u00a0\u202f]\\d{3})+([.,]\\d+)?");
    private static final Pattern FULL_WIDTH = Pattern.compile("[＋-９]+");

    private final char decimal;
    private final char thousands;

    private final Pattern groups;

    DecimalMark(char decimal, char thousands) {
        this.decimal = decimal;
        this.thousands = thousands;
        groups = Pattern.compile("[+-]?[1-9]\\d{0,2}([%s]\\d{3})+([%s]\\d+)?".formatted(thousands, decimal));
    }

    /** The number as Java spells it, or null if the text is not one under this convention. */
    @Nullable
    String read(String text) {
        if (isPlain(text, decimal)) {
            return text.replace(decimal, '.');
        }
        String digits = FULL_WIDTH.matcher(text).matches()
                ? Normalizer.normalize(text, Normalizer.Form.NFKC)
                : text.replace('−', '-');
        if (SPACE_GROUPS.matcher(digits).matches()) {
            digits = digits.replaceAll("[^-+.,0-9]", "");
        } else if (groups.matcher(digits).matches()) {
            digits = digits.replace(String.valueOf(thousands), "");
        }
        return isPlain(digits, decimal) ? digits.replace(decimal, '.') : nonFinite(text);
    }

    /** Whether the text has this decimal mark, and no reading under the other convention: 1,5 but not 1,500. */
    boolean isShownBy(String text) {
        return text.indexOf(decimal) >= 0 && read(text) != null && !isAmbiguous(text);
    }

    /** Whether the text is a number under both conventions, but not the same one, as 1.500 is. */
    static boolean isAmbiguous(String text) {
        int mark = text.length() - ".000".length();
        return mark > 0
                && (text.charAt(mark) == '.' || text.charAt(mark) == ',')
                && POINT.read(text) != null
                && COMMA.read(text) != null;
    }

    private static @Nullable String nonFinite(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "-nan" -> "NaN";
            case "inf", "+inf", "infinity", "+infinity" -> "Infinity";
            case "-inf", "-infinity" -> "-Infinity";
            default -> null;
        };
    }

    /** Digits with an optional sign, fraction and exponent. By hand, because it runs for every number in a file. */
    private static boolean isPlain(String text, char decimal) {
        int start = afterSign(text, 0);
        int end = afterDigits(text, start);
        int digits = end - start;
        if (end < text.length() && text.charAt(end) == decimal) {
            int fraction = end + 1;
            end = afterDigits(text, fraction);
            digits += end - fraction;
        }
        if (end < text.length() && Character.toLowerCase(text.charAt(end)) == 'e') {
            int exponent = afterSign(text, end + 1);
            end = afterDigits(text, exponent);
            digits = end == exponent ? 0 : digits;
        }
        return digits > 0 && end == text.length();
    }

    private static int afterSign(String text, int at) {
        return text.startsWith("-", at) || text.startsWith("+", at) ? at + 1 : at;
    }

    private static int afterDigits(String text, int from) {
        int at = from;
        while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
            at++;
        }
        return at;
    }
}
