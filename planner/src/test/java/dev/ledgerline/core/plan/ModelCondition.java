package dev.ledgerline.core.plan;

import static dev.ledgerline.core.plan.ModelColumn.compare;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A condition with two naive evaluators: SQL's on a row, where null is unknown, and the pruning rules on a file, one
 * term at a time.
 *
 * @param mayBe whether a file may hold a row for which the condition has the given truth
 */
record ModelCondition(String sql, Function<Map<String, Object>, Boolean> onRow, BiPredicate<Boolean, ModelFile> mayBe) {
    private static final List<String> OPERATORS = List.of("=", "<", "<=", "<>", ">=", ">");

    /** Mostly on {@code favourite}, so that terms on one column meet. */
    static ModelCondition random(int depth, ModelColumn favourite, Random random) {
        int choice = depth == 0 ? 9 : random.nextInt(6);
        if (choice == 0) {
            return random(depth - 1, favourite, random).not();
        } else if (choice <= 4) {
            return join(
                    choice <= 2, List.of(random(depth - 1, favourite, random), random(depth - 1, favourite, random)));
        }
        return term(random.nextInt(3) > 0 ? favourite : pick(ModelColumn.ALL, random), random);
    }

    private static ModelCondition term(ModelColumn column, Random random) {
        int choice = random.nextInt(10);
        if (choice == 0) {
            return isNull(column);
        } else if (choice == 1) {
            Object low = literal(column, random);
            Object high = literal(column, random);
            return join(true, List.of(comparison(column, ">=", low), comparison(column, "<=", high)))
                    .spelled(column.name() + " BETWEEN " + ModelColumn.sql(low) + " AND " + ModelColumn.sql(high));
        } else if (choice <= 3) {
            List<Object> values = new ArrayList<>();
            random.ints(1 + random.nextInt(4)).forEach(unused -> values.add(literal(column, random)));
            ModelCondition in = join(
                    false,
                    values.stream().map(value -> comparison(column, "=", value)).toList());
            String list = values.stream().map(ModelColumn::sql).collect(Collectors.joining(", ", " IN (", ")"));
            return choice == 2 ? in.spelled(column.name() + list) : in.not().spelled(column.name() + " NOT" + list);
        } else if (choice <= 6 && column.type().equals("string")) {
            return like(column, (String) pick(column.values(), random));
        }
        return comparison(column, pick(OPERATORS, random), literal(column, random));
    }

    private static Object literal(ModelColumn column, Random random) {
        if (random.nextInt(30) == 0) {
            return null;
        }
        return pick(
                random.nextInt(4) == 0 && !column.strangers().isEmpty() ? column.strangers() : column.values(), random);
    }

    static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    private ModelCondition spelled(String text) {
        return new ModelCondition(text, onRow, mayBe);
    }

    private ModelCondition not() {
        return new ModelCondition(
                "NOT (" + sql + ")",
                onRow.andThen(truth -> truth == null ? null : !truth),
                (truth, file) -> mayBe.test(!truth, file));
    }

    private static ModelCondition join(boolean and, List<ModelCondition> parts) {
        return new ModelCondition(
                parts.stream().map(part -> part.sql).collect(Collectors.joining(and ? " AND " : " OR ", "(", ")")),
                row -> {
                    List<Boolean> truths =
                            parts.stream().map(part -> part.onRow.apply(row)).toList();
                    return truths.contains(!and)
                            ? Boolean.valueOf(!and)
                            : truths.contains(null) ? null : Boolean.valueOf(and);
                },
                (truth, file) -> truth == and
                        ? parts.stream().allMatch(part -> part.mayBe.test(truth, file))
                        : parts.stream().anyMatch(part -> part.mayBe.test(truth, file)));
    }

    private static ModelCondition isNull(ModelColumn column) {
        String name = column.name();
        return new ModelCondition(name + " IS NULL", row -> row.get(name) == null, (truth, file) -> {
            if (column.partition()) {
                return truth == (file.partition().get(name) == null);
            }
            return truth ? !Integer.valueOf(0).equals(file.nullCounts().get(name)) : !allNull(file, name);
        });
    }

    private static boolean allNull(ModelFile file, String column) {
        return file.records() != null && file.records().equals(file.nullCounts().get(column));
    }

    /** A term that is unknown for null, and exact on a partition column. */
    private static ModelCondition onValues(
            ModelColumn column,
            String sql,
            Function<Object, Boolean> onValue,
            BiPredicate<Boolean, ModelFile> onBounds) {
        Function<Map<String, Object>, Boolean> onRow =
                row -> row.get(column.name()) == null ? null : onValue.apply(row.get(column.name()));
        return new ModelCondition(
                sql,
                onRow,
                (truth, file) -> column.partition()
                        ? truth.equals(onRow.apply(file.partition()))
                        : !allNull(file, column.name()) && onBounds.test(truth, file));
    }

    private static ModelCondition comparison(ModelColumn column, String operator, Object literal) {
        String sql = column.name() + " " + operator + " " + ModelColumn.sql(literal);
        if (literal == null) {
            return new ModelCondition(sql, row -> null, (truth, file) -> false);
        }
        String opposite = OPERATORS.get((OPERATORS.indexOf(operator) + 3) % 6);
        ModelCondition byBounds = onValues(
                column,
                sql,
                value -> holds(operator, compare(value, literal), compare(value, literal)),
                (truth, file) -> {
                    Object minimum = file.minimums().get(column.name());
                    return holds(
                            truth ? operator : opposite,
                            minimum == null ? -1 : compare(minimum, literal),
                            compareMaximum(file.maximums().get(column.name()), literal));
                });
        return new ModelCondition(sql, byBounds.onRow, (truth, file) -> {
            List<Object> keys = file.keys().get(column.name());
            return (keys != null && (truth ? operator : opposite).equals("="))
                    ? keys.stream().anyMatch(key -> compare(key, literal) == 0)
                    : byBounds.mayBe.test(truth, file);
        });
    }

    /** Given how the least and the greatest possible value compare with the literal. */
    private static boolean holds(String operator, int least, int greatest) {
        return switch (operator) {
            case "=" -> least <= 0 && greatest >= 0;
            case "<>" -> least != 0 || greatest != 0;
            case "<" -> least < 0;
            case "<=" -> least <= 0;
            case ">" -> greatest > 0;
            default -> greatest >= 0;
        };
    }

    static int compareMaximum(Object maximum, Object literal) {
        if (maximum == null || covers(maximum, literal)) {
            return 1;
        }
        boolean wholeMillisecond = maximum instanceof Instant time && time.equals(ModelColumn.cut(time));
        return compare(wholeMillisecond ? ((Instant) maximum).plusNanos(999_000) : maximum, literal);
    }

    private static boolean covers(Object maximum, Object literal) {
        return maximum instanceof String text
                && text.codePointCount(0, text.length()) >= 32
                && ((String) literal).startsWith(text);
    }

    private static ModelCondition like(ModelColumn column, String prefix) {
        String sql = column.name() + " LIKE " + ModelColumn.sql(prefix + "%");
        return onValues(column, sql, value -> ((String) value).startsWith(prefix), (truth, file) -> {
            String minimum = (String) file.minimums().get(column.name());
            String maximum = (String) file.maximums().get(column.name());
            if (!truth) {
                return minimum == null || maximum == null || !minimum.startsWith(prefix) || !maximum.startsWith(prefix);
            }
            return (minimum == null || minimum.startsWith(prefix) || compare(minimum, prefix) < 0)
                    && compareMaximum(maximum, prefix) >= 0;
        });
    }
}
