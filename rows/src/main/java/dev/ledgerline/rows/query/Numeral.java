package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A number in a statement: a literal, quoted or not, or exact arithmetic on literals.
 *
 * @param enclosing the expressions around it, from the innermost
 */
record Numeral(JsonNode node, BigDecimal value, List<JsonNode> enclosing) {
    /** Of a decimal. */
    static final int MOST_DIGITS = 38;

    /** In SQL, {@link #spellsAFloat} of an exact {@code n} whose nearest double is no float. */
    private static final String SPELLS_NEAREST = """
            (n::FLOAT::VARCHAR::DOUBLE = n::DOUBLE OR abs(n::FLOAT::DOUBLE - n::DOUBLE)
                < 0.999 * pow(0.1, length(rtrim(split_part(n::VARCHAR, '.', 2), '0'))))""";

    /** In SQL, the float that an exact {@code n} spells, or else {@link #amongFloats}. */
    static final String FLOAT_OR_FINER =
            """
            CASE WHEN n::FLOAT::DOUBLE <> n::DOUBLE THEN if(%1$s, n::FLOAT::DOUBLE, n::DOUBLE)
                WHEN (abs(n::DOUBLE) < 1e15 AND n = trunc(n)) OR n = %2$s THEN n::DOUBLE
                ELSE nextafter(n::DOUBLE, if(coalesce(n > %2$s, n < 0), 1e300, -1e300)) END""".formatted(SPELLS_NEAREST, "TRY(cast_to_type(printf('%.38f', n::DOUBLE), n))");

    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

    static @Nullable BigDecimal parse(@Nullable String text) {
        return text != null && NUMBER.matcher(text.strip()).matches()
                ? new BigDecimal(text.strip()).stripTrailingZeros()
                : null;
    }

    /** As {@code 0.1} does, although no float is exactly that. */
    static boolean spellsAFloat(BigDecimal number) {
        return spells(number, Float.parseFloat(number.toString()));
    }

    static boolean spellsADouble(BigDecimal number) {
        return spells(number, Double.parseDouble(number.toString()));
    }

    /** To DuckDB, a bare number with an exponent is a double. */
    boolean isDouble() {
        return node.at("/literal/kind").asText().equals("NUMERIC")
                && node.at("/literal/text").asText().matches(".*[eE].*");
    }

    /** What becomes of it before any cast or computation. */
    enum Use {
        COMPARED,
        /** It is a query's column. */
        SELECTED,
        COMPUTED
    }

    Use use() {
        boolean isSelected = false;
        for (JsonNode expression : enclosing) {
            String name = expression
                    .path("function_name")
                    .asText(expression.path("type").asText());
            if (name.matches("COMPARE_.*|.*contains|nullif")
                    || expression.path("subquery_type").asText().equals("ANY")) {
                return Use.COMPARED;
            } else if (name.equals("SUBQUERY")) {
                isSelected = true;
            } else if (!name.matches(
                    "list_value|row|struct_pack|unnest|greatest|least|CASE_EXPR|OPERATOR_COALESCE|ARRAY_CONSTRUCTOR")) {
                return isSelected ? Use.SELECTED : Use.COMPUTED;
            }
        }
        return Use.SELECTED;
    }

    boolean isColumnOfASubquery() {
        return enclosing.stream()
                .map(expression -> expression.path("type").asText())
                .takeWhile(type -> !type.startsWith("COMPARE_"))
                .anyMatch("SUBQUERY"::equals);
    }

    /** The outermost of the sums and the like that it is a term of. */
    Optional<JsonNode> computation() {
        return enclosing.stream().takeWhile(Numerals::isArithmetic).reduce((inner, outer) -> outer);
    }

    boolean isFinerThanFloat() {
        return !isDouble() && !spellsAFloat(value);
    }

    /** Whether it spells a float that is another number, so that it must not be widened. */
    boolean needsItsFloat() {
        return !isDouble() && spellsAFloat(value) && !isExactlyAFloat();
    }

    boolean isExactlyAFloat() {
        return Float.parseFloat(value.toString()) == nearest();
    }

    /** Whether every float compares to its nearest double as it does to the number. */
    boolean meansTheSameAsDouble() {
        return spellsAFloat(value) == isExactlyAFloat();
    }

    /** As a decimal, whose type counts the leading zeros. */
    String paddedTo(int length) {
        String digits = withPoint().abs().toPlainString();
        return (value.signum() < 0 ? "-" : "") + "0".repeat(Math.max(0, length - digits.length())) + digits;
    }

    private BigDecimal withPoint() {
        return value.setScale(Math.max(1, value.scale()));
    }

    /** Whether one decimal type holds it and any other such number. */
    boolean isShortDecimal() {
        BigDecimal number = withPoint();
        return Math.max(number.scale(), number.precision() - number.scale()) <= MOST_DIGITS / 2;
    }

    boolean isInStatedCast() {
        return enclosing.stream()
                .anyMatch(each -> each.at("/type_expr/type_name").asText().matches("(?i)double|float8"));
    }

    double nearest() {
        return Double.parseDouble(value.toString());
    }

    double floor() {
        return excessOfNearest() > 0 ? Math.nextDown(nearest()) : nearest();
    }

    double ceiling() {
        return excessOfNearest() < 0 ? Math.nextUp(nearest()) : nearest();
    }

    /** A double that every float compares to as it does to this number. */
    double amongFloats() {
        return (float) nearest() != nearest() ? nearest() : excessOfNearest() > 0 ? floor() : ceiling();
    }

    private int excessOfNearest() {
        return Double.isFinite(nearest()) ? new BigDecimal(nearest()).compareTo(value) : value.signum();
    }

    /** Whether it is less than one unit of its last digit away, so that a tie may have been rounded either way. */
    private static boolean spells(BigDecimal number, double nearest) {
        return Double.isFinite(nearest)
                && new BigDecimal(nearest).subtract(number).abs().compareTo(number.ulp()) < 0;
    }
}
