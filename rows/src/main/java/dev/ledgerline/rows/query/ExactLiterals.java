package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Syntax.Edits;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps DuckDB from changing a literal to fit a type: it drops offsets, times of day and digits without a word. A number
 * that is finer than a {@code float} is compared as a {@code double}, and the other cases are refused.
 */
public final class ExactLiterals {
    private static final Pattern TIME = Pattern.compile(
            "\\s*-?\\d+\\D\\d+\\D\\d+[T\\s]+(?<clock>\\d+:[\\d:]+)(?:\\.(?<fraction>\\d*))?(?<zone>.*)",
            Pattern.DOTALL);
    private static final Pattern UTC = Pattern.compile("(?i)\\s*(Z|(Etc/)?(UTC|GMT))?\\s*([-+][0:]+)?\\s*");

    private static final Pattern EXPONENT = Pattern.compile("[\\d.][eE][-+]?\\d");

    /** Stands for an exact conversion, whose own casts are not to be judged. */
    private static final String SOME_DOUBLE = "sqrt(hash(n))";

    private ExactLiterals() {}

    /** The user's query, with the casts that make it exact. */
    public static String ofQuery(Engine engine, String sql) {
        return changed(engine, sql)
                .map(tree -> Introspection.unparse(engine, tree))
                .orElse(sql);
    }

    /** The same for one expression, given a {@code FROM} clause that has its columns. */
    public static String ofExpression(Engine engine, String from, String sql) {
        return changed(engine, from + " SELECT " + sql)
                .map(tree -> "(" + new Syntax(engine).spellExpression(Syntax.firstSelected(tree)) + ")")
                .orElse(sql);
    }

    /** Empty if the statement is exact as it is, or does not bind, which running it will report. */
    private static Optional<JsonNode> changed(Engine engine, String sql) {
        Optional<JsonNode> plan = Introspection.boundPlan(engine, sql);
        JsonNode tree = Introspection.parse(engine, sql);
        Edits standIns = plan.isPresent() ? new Edits() : LocalFileStandIns.of(engine, tree);
        List<BoundCast> casts = plan.or(() -> planOf(engine, standIns.applyTo(tree)))
                .map(BoundCast::allIn)
                .orElse(List.of());
        casts.forEach(ExactLiterals::judge);
        FloatComparisons comparisons = new FloatComparisons(engine, tree, standIns, casts);
        Edits plainer = comparisons.inPairs();
        if (plainer.isEmpty()
                && EXPONENT.matcher(sql).find()
                && casts.stream().anyMatch(FloatingNumbers.WIDENS_FLOAT)) {
            plainer = FloatingNumbers.withoutExponents(engine, tree, standIns);
        }
        if (!plainer.isEmpty()) {
            JsonNode respelled = new Syntax(engine).edited(tree, plainer);
            return changed(engine, Introspection.unparse(engine, respelled)).or(() -> Optional.of(respelled));
        }
        if (casts.stream().noneMatch(FloatingNumbers::mayRound)) {
            return Optional.empty();
        }
        Edits edits = FloatingNumbers.editsOf(engine, tree, standIns.putAll(comparisons.converted(SOME_DOUBLE)));
        planOf(engine, standIns.putAll(edits).applyTo(tree)).ifPresent(ExactLiterals::requireNoneRounded);
        edits.putAll(comparisons.converted(Numeral.FLOAT_OR_FINER));
        return edits.isEmpty() ? Optional.empty() : Optional.of(new Syntax(engine).edited(tree, edits));
    }

    private static Optional<JsonNode> planOf(Engine engine, JsonNode tree) {
        return Introspection.boundPlan(engine, Introspection.unparse(engine, tree));
    }

    /** No edit reaches a number in SQL that the statement holds as text. */
    private static void requireNoneRounded(JsonNode plan) {
        for (BoundCast cast : BoundCast.allIn(plan)) {
            if (cast.isForComparison() && FloatingNumbers.ROUNDS_LITERAL.test(cast)) {
                throw FloatingNumbers.refusal(String.valueOf(cast.literal()), cast.to());
            }
        }
    }

    private static void judge(BoundCast cast) {
        String text = cast.literal();
        if (text == null) {
            return;
        }
        if (cast.to().startsWith("TIMESTAMP")
                || (cast.isForComparison() && cast.to().equals("DATE"))) {
            judgeTime(text, cast.to(), cast.role() == BoundCast.Role.MAY_ROUND_DOWN);
        } else if (cast.isForComparison() && BoundCast.isExactNumber(cast.to())) {
            BigDecimal number = Numeral.parse(text);
            if (number != null
                    && number.scale() > cast.toType().at("/type_info/scale").asInt()) {
                throw refusal(text, "digits", cast.to(), "Write the number without quotes.");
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

    static LedgerlineException refusal(String text, String loss, String type, String remedy) {
        return LedgerlineException.badRequest(
                "The literal %s would lose %s as a %s. %s".formatted(Sql.text(text), loss, type, remedy));
    }
}
