package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.query.BoundCast.Role;
import dev.ledgerline.rows.query.Numeral.Use;
import dev.ledgerline.rows.query.Syntax.Edits;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a statement's numbers from being rounded to a {@code float} or a {@code double}.
 *
 * <p>Where a number ends up is for DuckDB's binder to say. The statement is bound again with a double in the number's
 * place, and the casts that come and go show what it met, through whatever lists, subqueries and functions.
 */
final class FloatingNumbers {
    /** Any function of a double would do. It tells a trial's own cast from the others. */
    private static final String MARK = "cbrt";

    /** With its point. DuckDB keeps a product within 18 digits unless a factor has more. */
    private static final int WIDE_DECIMAL_LENGTH = 20;

    /** Keeps an exact number and its type, but fails on one that a float would round. */
    private static final String ONLY_FLOATS = """
            if(%s <> n::FLOAT::DOUBLE, error('The number ' || n || ' would lose digits as a FLOAT. Compare it in a term of'
                || ' its own, such as ON a.x = b.x, or cast it to FLOAT or DOUBLE.'), n)""".formatted(Numeral.FLOAT_OR_FINER);

    private static final Predicate<BoundCast> NARROWS =
            cast -> cast.to().equals("FLOAT") && !cast.from().equals("FLOAT");
    private static final Predicate<BoundCast> IS_OWN = cast -> cast.function().equals(MARK);
    private static final Predicate<BoundCast> OF_EXACT_NUMBER =
            IS_OWN.and(cast -> BoundCast.isExactNumber(cast.from()));
    static final Predicate<BoundCast> WIDENS_FLOAT =
            IS_OWN.negate().and(cast -> cast.from().equals("FLOAT") && cast.to().equals("DOUBLE"));
    private static final Predicate<BoundCast> ROUNDS_TO_DOUBLE =
            cast -> cast.to().equals("DOUBLE") && !cast.from().matches("FLOAT|DOUBLE");

    static final Predicate<BoundCast> COMPARES_ROUNDED =
            NARROWS.and(BoundCast::isForComparison).and(cast -> cast.literal() == null);
    static final Predicate<BoundCast> COMPARES_WIDENED = WIDENS_FLOAT.and(BoundCast::isForComparison);

    /** Whether a cast changes a literal that is its own operand. */
    static final Predicate<BoundCast> ROUNDS_LITERAL = NARROWS.and(cast -> {
        BigDecimal number = Numeral.parse(cast.literal());
        return cast.isImplied() && number != null && !Numeral.spellsAFloat(number);
    });

    private final Engine engine;
    private final Syntax syntax;
    private final JsonNode tree;
    private final Edits standIns;
    private final Numerals numerals;
    private final Edits edits = new Edits();
    private final Binding original;

    /** @param resultTypes with floats counted as doubles */
    private record Binding(List<BoundCast> casts, List<String> resultTypes, long floatComputations) {}

    /** The statement as it binds with these numbers as doubles. */
    private record Trial(List<Numeral> group, Binding binding) {}

    private FloatingNumbers(Engine engine, JsonNode tree, Edits standIns, Binding original) {
        this.engine = engine;
        this.tree = tree;
        this.standIns = standIns;
        this.original = original;
        syntax = new Syntax(engine);
        numerals = new Numerals(engine, tree);
    }

    /** Whether a number could be changed by this cast. Most statements have no such cast, and need no trials. */
    static boolean mayRound(BoundCast cast) {
        BigDecimal number = Numeral.parse(cast.literal());
        return NARROWS.test(cast)
                ? number == null || !Numeral.spellsAFloat(number)
                : ROUNDS_TO_DOUBLE.test(cast)
                        && cast.isForComparison()
                        && (number == null || !Numeral.spellsADouble(number));
    }

    /** What makes the numbers exact. Refuses one that cannot be, without changing something else. */
    static Edits editsOf(Engine engine, JsonNode tree, Edits standIns) {
        return bind(engine, standIns.applyTo(tree))
                .map(original -> new FloatingNumbers(engine, tree, standIns, original).find())
                .orElseGet(Edits::new);
    }

    /** Takes the exponents out of the numbers that are compared with a float, which then mean what they would without. */
    static Edits withoutExponents(Engine engine, JsonNode tree, Edits standIns) {
        Edits compared = respell(engine, tree, standIns, Use.COMPARED::equals, FloatingNumbers::spellAsOperands);
        return compared.isEmpty()
                ? respell(engine, tree, standIns, use -> use != Use.COMPUTED, FloatingNumbers::spellAsColumn)
                : compared;
    }

    /** Tries each group of such doubles while the others are decimals, since any one would hide what the rest do. */
    private static Edits respell(
            Engine engine,
            JsonNode tree,
            Edits standIns,
            Predicate<Use> uses,
            BiConsumer<FloatingNumbers, Trial> judge) {
        Predicate<Numeral> isDoubtful = numeral -> numeral.isDouble() && uses.test(numeral.use());
        Syntax syntax = new Syntax(engine);
        Edits asDecimals = new Edits().putAll(standIns);
        new Numerals(engine, tree)
                .groups().stream()
                        .flatMap(List::stream)
                        .filter(isDoubtful)
                        .forEach(numeral -> asDecimals.put(numeral.node(), syntax.inside("0.5")));
        return bind(engine, asDecimals.applyTo(tree))
                .map(original -> {
                    FloatingNumbers numbers = new FloatingNumbers(engine, tree, asDecimals, original);
                    numbers.trialsOf(isDoubtful).forEach(trial -> judge.accept(numbers, trial));
                    return numbers.edits;
                })
                .orElseGet(Edits::new);
    }

    private void spellAsOperands(Trial trial) {
        // A compared subquery may compute with its columns, which as floats would round the result.
        if (meetsFloat(trial.binding)
                && !needsItsDouble(trial)
                && !(trial.group.get(0).isColumnOfASubquery() && isComputedWith(trial))) {
            trial.group.stream()
                    .filter(numeral -> numeral.isDouble() && numeral.use() == Use.COMPARED)
                    .forEach(numeral ->
                            plainSpelling(numeral).ifPresent(text -> edits.put(numeral.node(), syntax.inside(text))));
        }
    }

    /** A query's column may have other uses too, so it becomes a decimal, which is exact in all of them. */
    private void spellAsColumn(Trial trial) {
        if (gain(trial.binding, COMPARES_WIDENED) <= 0
                || gain(trial.binding, NARROWS.and(BoundCast::isForComparison)) >= 0
                || startsARecursion(trial)
                || isBetterAsDouble(trial)) {
            return;
        }
        int leastLength = isComputedWith(trial) ? WIDE_DECIMAL_LENGTH : 0;
        trial.group.stream().filter(Numeral::isDouble).forEach(numeral -> {
            if (numeral.isShortDecimal()) {
                edits.put(numeral.node(), syntax.inside(numeral.paddedTo(leastLength)));
            } else if (Numeral.spellsAFloat(numeral.value()) && !needsItsDouble(trial) && !isComputedWith(trial)) {
                edits.put(numeral.node(), syntax.constant(numeral.value().toString(), "FLOAT"));
            } else {
                throw ExactLiterals.refusal(
                        numeral.value().toString(), "digits", "FLOAT", "Write ::FLOAT or ::DOUBLE after it.");
            }
        });
    }

    /** A recursive query casts each later row to its first row's type, so a decimal would round them. */
    private boolean startsARecursion(Trial trial) {
        Predicate<BoundCast> toDecimal =
                cast -> cast.to().equals("DECIMAL") && cast.readsColumn() && !cast.isForComparison();
        return tree.findValuesAsText("type").contains("RECURSIVE_CTE_NODE") && gain(trial.binding, toDecimal) < 0;
    }

    /** Whether doubles miss no float, where a decimal could not hold the numbers, or might overflow. */
    private boolean isBetterAsDouble(Trial trial) {
        Stream<Numeral> selected =
                numerals.groups().stream().flatMap(List::stream).filter(numeral -> numeral.use() != Use.COMPUTED);
        return Stream.concat(trial.group.stream(), selected).allMatch(Numeral::meansTheSameAsDouble)
                && (!trial.group.stream().allMatch(Numeral::isShortDecimal) || isComputedWith(trial));
    }

    private boolean isComputedWith(Trial trial) {
        return bindAsFloats(trial.group)
                .filter(floats -> floats.floatComputations > trial.binding.floatComputations)
                .isPresent();
    }

    /** Quotes hold a number of any size, but only as an operand itself. */
    private static Optional<String> plainSpelling(Numeral numeral) {
        String quoted = "'" + numeral.value() + "'";
        if (Numeral.spellsAFloat(numeral.value())) {
            return Optional.of(quoted + "::FLOAT");
        }
        return numeral.enclosing().get(0).path("type").asText().startsWith("COMPARE_")
                ? Optional.of(quoted)
                : Optional.of(numeral.value().toPlainString()).filter(digits -> digits.length() <= Numeral.MOST_DIGITS);
    }

    static LedgerlineException refusal(String number, String type) {
        return ExactLiterals.refusal(number, "digits", type, "Write ::DOUBLE after it, to take the nearest double.");
    }

    private Edits find() {
        trialsOf(Numeral::isFinerThanFloat).forEach(trial -> {
            if (meetsFloat(trial.binding)) {
                widen(trial);
            } else {
                fitToDoubles(trial);
            }
        });
        if (!edits.isEmpty()) {
            // One double would make doubles of the numbers beside it, and 0.1 of another value.
            trialsOf(Numeral::needsItsFloat)
                    .filter(trial -> meetsFloat(trial.binding) && (isHarmless(trial.binding) || isOperand(trial)))
                    .filter(trial -> !meetsDoubleToo(trial))
                    .forEach(trial -> trial.group.forEach(this::spell));
        }
        if (original.casts.stream().anyMatch(COMPARES_ROUNDED)) {
            numerals.groups().forEach(this::guardComputations);
        }
        return edits;
    }

    /** For those that are still rounded for a comparison, as in {@code USING}, where no operand could be converted. */
    private void guardComputations(List<Numeral> group) {
        if (computationsOf(group).isEmpty()) {
            return;
        }
        for (List<JsonNode> results : List.of(computationsOf(group), computationsOf(numerals.withRepeats(group)))) {
            Optional<Binding> trial = bindAsDoubles(results);
            if (trial.isPresent()) {
                if (gain(trial.get(), COMPARES_ROUNDED) < 0 && gain(trial.get(), OF_EXACT_NUMBER) > 0) {
                    results.forEach(result -> edits.put(result, syntax.inside(Syntax.applying(ONLY_FLOATS))));
                }
                return;
            }
        }
    }

    private List<JsonNode> computationsOf(List<Numeral> group) {
        return group.stream()
                .filter(numeral -> !edits.has(numeral.node())
                        && numeral.enclosing().stream().noneMatch(edits::has))
                .flatMap(numeral -> numeral.computation().stream())
                .filter(result -> !standIns.has(result))
                .toList();
    }

    private Stream<Trial> trialsOf(Predicate<Numeral> isDoubtful) {
        return numerals.groups().stream()
                .filter(group -> group.stream().anyMatch(isDoubtful.and(numeral -> !edits.has(numeral.node()))))
                .flatMap(group -> trialOf(group).or(() -> trialOf(numerals.withRepeats(group))).stream());
    }

    private Optional<Trial> trialOf(List<Numeral> group) {
        return bindAsDoubles(group.stream().map(Numeral::node).toList()).map(binding -> new Trial(group, binding));
    }

    private void widen(Trial trial) {
        Numeral fine = trial.group.stream()
                .filter(Numeral::isFinerThanFloat)
                .findFirst()
                .orElseThrow();
        if (isHarmless(trial.binding) || isOperand(trial)) {
            trial.group.forEach(this::spell);
        } else if (!widensResultOf(trial.group) && !isTermOfAColumn(fine)) {
            throw refusal(fine.value().toPlainString(), "FLOAT");
        }
    }

    private void spell(Numeral numeral) {
        if (numeral.isFinerThanFloat()) {
            edits.put(numeral.node(), syntax.constant(Double.toString(numeral.amongFloats()), "DOUBLE"));
        } else if (numeral.needsItsFloat()) {
            edits.put(numeral.node(), syntax.constant(numeral.value().toString(), "FLOAT"));
        }
    }

    /** Exact work with columns stays exact. Its result is widened instead, if only floats meet that. */
    private boolean widensResultOf(List<Numeral> group) {
        int depth = group.stream()
                .mapToInt(numeral -> numeral.enclosing().size())
                .min()
                .orElse(0);
        List<JsonNode> outermost = List.of();
        for (int level = 0; level < depth; level++) {
            int at = level;
            List<JsonNode> results =
                    group.stream().map(numeral -> numeral.enclosing().get(at)).toList();
            if (bindAsDoubles(results)
                    .filter(trial -> meetsFloat(trial) && isHarmless(trial))
                    .filter(trial -> gain(trial, OF_EXACT_NUMBER) > 0)
                    .isPresent()) {
                outermost = results;
            } else if (!outermost.isEmpty()) {
                break;
            }
        }
        outermost.forEach(result -> edits.put(result, syntax.inside(Syntax.applying(Numeral.FLOAT_OR_FINER))));
        return !outermost.isEmpty();
    }

    /** No type is finer than a double, so a bound is rounded the way that changes no result. */
    private void fitToDoubles(Trial trial) {
        List<Role> roles = Stream.of(Role.values())
                .filter(role ->
                        gain(trial.binding, ROUNDS_TO_DOUBLE.and(cast -> cast.isForComparison() && cast.role() == role))
                                < 0)
                .toList();
        boolean isHarmless = isHarmless(trial.binding);
        for (Numeral numeral : trial.group) {
            if (roles.isEmpty()
                    || numeral.isInStatedCast()
                    || Numeral.spellsADouble(numeral.value())
                    || (!isHarmless && isTermOfAColumn(numeral))) {
                continue;
            }
            double bound = roles.contains(Role.MAY_ROUND_DOWN) ? numeral.floor() : numeral.ceiling();
            boolean needsEdit = bound != numeral.nearest();
            if (roles.size() > 1 || roles.contains(Role.MUST_BE_EQUAL) || (needsEdit && !isHarmless)) {
                throw refusal(numeral.value().toPlainString(), "DOUBLE");
            } else if (needsEdit) {
                edits.put(numeral.node(), syntax.constant(Double.toString(bound), "DOUBLE"));
            }
        }
    }

    /** Then it is not the number that is cast, but a computed column, like any other. */
    private static boolean isTermOfAColumn(Numeral numeral) {
        return numeral.enclosing().stream().limit(1).anyMatch(Numerals::isArithmetic);
    }

    private boolean meetsFloat(Binding trial) {
        return gain(trial, NARROWS) < 0 || gain(trial, WIDENS_FLOAT) > 0;
    }

    /** Whether the numbers, if they were floats, would be widened again for a double. */
    private boolean meetsDoubleToo(Trial trial) {
        return bindAsFloats(trial.group)
                .filter(floats -> gain(floats, WIDENS_FLOAT) > 0)
                .isPresent();
    }

    /** Whether floats in the place of these doubles would be widened again, or would round a column for no gain. */
    private boolean needsItsDouble(Trial trial) {
        Predicate<BoundCast> harms = trial.group.stream().allMatch(Numeral::isExactlyAFloat)
                ? WIDENS_FLOAT.or(NARROWS.and(BoundCast::readsColumn))
                : WIDENS_FLOAT;
        List<String> asDoubles = operandsOf(trial.binding, harms);
        List<String> asFloats = bindAsFloats(trial.group)
                .map(floats -> operandsOf(floats, harms))
                .orElse(List.of());
        return asFloats.stream()
                .distinct()
                .anyMatch(kind -> Collections.frequency(asFloats, kind) > Collections.frequency(asDoubles, kind));
    }

    /** The kind of expression that each such cast takes. */
    private static List<String> operandsOf(Binding binding, Predicate<BoundCast> casts) {
        return binding.casts.stream()
                .filter(casts)
                .map(cast -> cast.operand().path("type").asText() + " " + cast.to())
                .toList();
    }

    /** Whether the numbers themselves were cast to floats, so that whatever is widened with them was a float too. */
    private boolean isOperand(Trial trial) {
        BigDecimal first = trial.group.get(0).value();
        return gain(trial.binding, NARROWS.and(cast -> {
                    BigDecimal number = Numeral.parse(cast.literal());
                    return number != null && number.compareTo(first) == 0;
                }))
                < 0;
    }

    /** Whether nothing that was exact has become a double. */
    private boolean isHarmless(Binding trial) {
        Predicate<BoundCast> matters = cast -> cast.readsColumn() || Numerals.isArithmetic(cast.function());
        return gain(trial, ROUNDS_TO_DOUBLE.and(IS_OWN.negate()).and(matters)) <= 0
                && trial.resultTypes.equals(original.resultTypes);
    }

    private long gain(Binding trial, Predicate<BoundCast> kind) {
        return trial.casts.stream().filter(kind).count()
                - original.casts.stream().filter(kind).count();
    }

    private Optional<Binding> bindAsDoubles(List<JsonNode> expressions) {
        return bindInside(MARK + "(operand::DOUBLE)", expressions);
    }

    private Optional<Binding> bindAsFloats(List<Numeral> group) {
        return bindInside("operand::FLOAT", group.stream().map(Numeral::node).toList());
    }

    private Optional<Binding> bindInside(String template, List<JsonNode> expressions) {
        Edits trial = new Edits().putAll(standIns);
        expressions.forEach(expression -> trial.put(expression, syntax.inside(template)));
        return bind(engine, trial.applyTo(tree));
    }

    private static Optional<Binding> bind(Engine engine, JsonNode statement) {
        String sql = Introspection.unparse(engine, statement);
        return Introspection.boundPlan(engine, sql)
                .map(plan -> new Binding(
                        BoundCast.allIn(plan),
                        engine.columnsOf(sql, (name, type) -> type.replace("FLOAT", "DOUBLE")),
                        Syntax.nodesOf(plan)
                                .filter(FloatingNumbers::computesAFloat)
                                .count()));
    }

    private static boolean computesAFloat(JsonNode bound) {
        String function = BoundCast.functionOf(bound);
        return bound.at("/return_type/id").asText().equals("FLOAT")
                && (function.equals("/") || Numerals.isArithmetic(function));
    }
}
