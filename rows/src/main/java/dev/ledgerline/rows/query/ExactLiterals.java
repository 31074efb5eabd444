package dev.ledgerline.rows.query;

import static dev.ledgerline.rows.query.FloatCasts.endOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.FloatCasts.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps DuckDB from changing a literal to fit a type: it drops offsets, times of day and digits without a word. A number
 * that is finer than a {@code float} is compared as a {@code double}, and the other cases are refused.
 */
public final class ExactLiterals {
    private static final Pattern TIME = Pattern.compile(
            "\\s*-?\\d+\\D\\d+\\D\\d+[T\\s]+(?<clock>\\d+:[\\d:]+)(?:\\.(?<fraction>\\d*))?(?<zone>.*)",
            Pattern.DOTALL);
    private static final Pattern UTC = Pattern.compile("(?i)\\s*(Z|(Etc/)?(UTC|GMT))?\\s*([-+][0:]+)?\\s*");
    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");

    /** By comparison, the operand that can be rounded down to the other's type without changing any result. */
    private static final Map<String, Integer> ROUNDS_DOWN = Map.of(
            "COMPARE_LESSTHANOREQUALTO", 1,
            "COMPARE_GREATERTHAN", 1,
            "COMPARE_GREATERTHANOREQUALTO", 0,
            "COMPARE_LESSTHAN", 0);

    private final FloatCasts floats = new FloatCasts();

    private ExactLiterals() {}

    /**
     * The user's SQL, with the casts that make it exact.
     *
     * @param start what makes a statement of it, with its columns in scope
     */
    public static String of(Engine engine, String start, String sql) {
        ExactLiterals literals = new ExactLiterals();
        Introspection.boundPlan(engine, start + sql)
                .or(() -> LocalFileStandIns.boundPlan(engine, start + sql))
                .ifPresent(plan -> literals.visit(plan, false, false));
        byte[] bytes = (start + sql).getBytes(StandardCharsets.UTF_8);
        StringBuilder exact = new StringBuilder();
        int from = start.getBytes(StandardCharsets.UTF_8).length;
        Map<Integer, Kind> casts = literals.floats
                .in(() -> Introspection.parse(engine, start + sql))
                .tailMap(from, false);
        for (Map.Entry<Integer, Kind> cast : casts.entrySet()) {
            int end = cast.getKey();
            exact.append(new String(bytes, from, end - from, StandardCharsets.UTF_8))
                    .append("::" + cast.getValue() + " ");
            from = end;
        }
        return exact + new String(bytes, from, bytes.length - from, StandardCharsets.UTF_8);
    }

    private void visit(JsonNode node, boolean isCompared, boolean mayRoundDown) {
        String type = node.path("type").asText();
        boolean isCast = type.equals("OPERATOR_CAST");
        String text = isCast ? textOf(node.at("/children/0")) : null;
        if (text != null) {
            // A cast that the user did not write has its operand's place in the statement.
            boolean isImplied = endOf(node) == endOf(node.at("/children/0"));
            judge(text, node, isCompared && isImplied, mayRoundDown);
        } else if (type.equals("VALUE_CONSTANT")) {
            floats.note(node, Kind.OTHER);
        }
        boolean compares = type.startsWith("COMPARE_") || (isCompared && isCast);
        for (Map.Entry<String, JsonNode> part : node.properties()) {
            if (part.getKey().equals("children")) {
                for (int i = 0; i < part.getValue().size(); i++) {
                    boolean roundsDown =
                            isCast ? mayRoundDown && isOfMicroseconds(node) : ROUNDS_DOWN.getOrDefault(type, -1) == i;
                    visit(part.getValue().path(i), compares, roundsDown);
                }
            } else {
                visit(part.getValue(), compares, false);
            }
        }
        if (node.isArray()) {
            node.forEach(element -> visit(element, isCompared, false));
        }
    }

    private static boolean isOfMicroseconds(JsonNode cast) {
        return cast.at("/return_type/id").asText().matches("TIMESTAMP( WITH TIME ZONE)?");
    }

    /** @param mustBeEqual false where rounding is meant, as in a stated cast or an assignment */
    private void judge(String text, JsonNode cast, boolean mustBeEqual, boolean mayRoundDown) {
        String target = cast.at("/return_type/id").asText();
        if (target.startsWith("TIMESTAMP") || (mustBeEqual && target.equals("DATE"))) {
            judgeTime(text, target, mayRoundDown);
        } else if (mustBeEqual && NUMBER.matcher(text.strip()).matches()) {
            BigDecimal number = new BigDecimal(text.strip()).stripTrailingZeros();
            if (target.equals("FLOAT")) {
                floats.note(cast, spellsAFloat(number) ? Kind.FLOAT : Kind.DOUBLE);
            } else if (target.matches("DECIMAL|U?(INTEGER|[A-Z]+INT)")
                    && number.scale() > cast.at("/return_type/type_info/scale").asInt()) {
                throw refusal(text, "digits", target, "Write the number without quotes.");
            }
        }
    }

    private static void judgeTime(String text, String target, boolean mayRoundDown) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            return;
        }
        String fraction = time.group("fraction") == null ? "" : time.group("fraction");
        boolean keepsOffset = target.contains("TIME ZONE") || target.contains("TZ");
        if (!keepsOffset && !UTC.matcher(time.group("zone")).matches()) {
            throw refusal(text, "its offset", target, "Write TIMESTAMPTZ before it, or leave the offset out.");
        }
        if (mayRoundDown && !time.group("clock").startsWith("24")) {
            return;
        }
        if (target.equals("DATE") && !(time.group("clock") + fraction).matches("[0:]*")) {
            throw refusal(text, "its time of day", target, "Write TIMESTAMP before it, or leave the time out.");
        }
        if (!target.contains("_NS") && !fraction.matches("\\d{0,6}0*")) {
            throw refusal(text, "digits", target, "Times are whole microseconds.");
        }
    }

    /** As {@code 0.1} does, although no float is exactly that. */
    private static boolean spellsAFloat(BigDecimal number) {
        float nearest = Float.parseFloat(number.toString());
        return Float.isFinite(nearest)
                && new BigDecimal(nearest, new MathContext(number.precision())).compareTo(number) == 0;
    }

    private static @Nullable String textOf(JsonNode constant) {
        return switch (constant.at("/value/type/id").asText()) {
            case "VARCHAR" -> constant.at("/value/value").textValue();
            case "INTEGER", "BIGINT", "HUGEINT", "DECIMAL" -> Constants.literal(constant);
            default -> null;
        };
    }

    private static LedgerlineException refusal(String text, String loss, String type, String remedy) {
        return LedgerlineException.badRequest(
                "The literal %s would lose %s as a %s. %s".formatted(Sql.text(text), loss, type, remedy));
    }
}
