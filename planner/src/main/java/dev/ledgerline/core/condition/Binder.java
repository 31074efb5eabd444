package dev.ledgerline.core.condition;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.condition.Expression.Constant;
import dev.ledgerline.core.condition.Expression.Literal;
import dev.ledgerline.core.condition.Expression.Operator;
import dev.ledgerline.core.condition.Facet.Aspect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Turns an expression into the rule for the files in which it may be true. {@code NOT} is carried down to the terms as
 * a request for the files in which they may be false, which is how three-valued logic stays right.
 */
final class Binder {
    private static final Staircase POSITIVE =
            KeyPosition.of(0, DataType.Primitive.LONG, "null count").test(Operator.GREATER);

    /** By the identity of a definition. Listing the leaves of a wide table costs more than binding a condition. */
    private static final LoadingCache<TableDefinition, List<Leaf>> LEAVES = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumWeight(5_000)
            .<TableDefinition, List<Leaf>>weigher((table, leaves) -> leaves.size())
            .build(TableDefinition::leaves);

    private final List<Leaf> leaves;
    private final List<Field> partitionColumns;
    private final List<String> keyColumns;
    private final Map<List<String>, Facet> resolved = new HashMap<>();

    Binder(TableDefinition table) {
        this.leaves = LEAVES.get(table);
        this.keyColumns = table.keyColumns();
        this.partitionColumns = table.partitionColumns();
    }

    Rule bind(Expression expression) {
        return mayBe(true, expression);
    }

    private Rule mayBe(boolean truth, Expression expression) {
        if (expression instanceof Expression.Not not) {
            return mayBe(!truth, not.operand());
        } else if (expression instanceof Expression.And and) {
            return combine(truth, truth, and.operands());
        } else if (expression instanceof Expression.Or or) {
            return combine(!truth, truth, or.operands());
        } else if (expression instanceof Expression.Comparison comparison) {
            Operator operator =
                    truth ? comparison.operator() : comparison.operator().negated();
            Rule byBounds = compare(valuesOf(comparison.column()), operator, comparison.value());
            return operator == Operator.EQUAL
                    ? byKeys(comparison.column(), List.of(comparison.value()), byBounds)
                    : byBounds;
        } else if (expression instanceof Expression.In in) {
            return isIn(truth, in);
        } else if (expression instanceof Expression.StartsWith startsWith) {
            return startsWith(truth, startsWith);
        } else if (expression instanceof Expression.IsNull isNull) {
            return isNull(truth, isNull.column());
        } else if (expression instanceof Expression.InKeySet) {
            throw LedgerlineException.badRequest(
                    "A KEY_SET cannot stand under OR or NOT. Join it to other terms with AND.");
        }
        boolean possible = expression == Constant.UNDECIDED || expression == (truth ? Constant.TRUE : Constant.FALSE);
        return possible ? Rule.EVERY_FILE : Rule.NO_FILE;
    }

    private Rule combine(boolean needsAll, boolean truth, List<Expression> operands) {
        List<Rule> rules = new ArrayList<>();
        for (Expression operand : operands) {
            rules.add(mayBe(truth, operand));
        }
        return needsAll ? Rule.allOf(rules) : Rule.anyOf(rules);
    }

    private static Rule compare(Facet facet, Operator operator, Literal literal) {
        Object value = literal.value();
        return value == null
                ? Rule.NO_FILE
                : Rule.term(
                        facet, KeyPosition.of(value, facet.type(), facet.name()).test(operator));
    }

    private Rule isIn(boolean truth, Expression.In in) {
        Facet facet = valuesOf(in.column());
        List<Rule> rules = new ArrayList<>();
        for (Literal value : in.values()) {
            rules.add(compare(facet, truth ? Operator.EQUAL : Operator.NOT_EQUAL, value));
        }
        return truth ? byKeys(in.column(), in.values(), Rule.anyOf(rules)) : Rule.allOf(rules);
    }

    /** Keys decide only which files may hold a value. That a file holds no other cannot be told from hashes. */
    private Rule byKeys(List<String> column, List<Literal> values, Rule byBounds) {
        if (column.size() > 1 || keyColumns.stream().noneMatch(column.get(0)::equalsIgnoreCase)) {
            return byBounds;
        }
        Facet facet = valuesOf(column);
        KeyHashes hashes = new KeyHashes();
        for (Literal literal : values) {
            if (literal.value() != null) {
                KeyPosition.addHash(literal.value(), facet.type(), hashes);
            }
        }
        return new Rule.Keyed(facet, hashes.toArray(), byBounds);
    }

    private Rule startsWith(boolean truth, Expression.StartsWith term) {
        Facet facet = valuesOf(term.column());
        if (facet.type() != DataType.Primitive.STRING) {
            throw LedgerlineException.badRequest("LIKE needs a string column, but '" + facet.name() + "' is of type "
                    + facet.type() + ". Use a comparison or BETWEEN.");
        }
        return Rule.term(facet, KeyPosition.ofPrefix(term.prefix()).test(truth ? Operator.EQUAL : Operator.NOT_EQUAL));
    }

    private Rule isNull(boolean truth, List<String> column) {
        if (leaves.stream().anyMatch(leaf -> leaf.path().size() > column.size() && leadsTo(column, leaf))) {
            return Rule.EVERY_FILE; // A struct has no statistics of its own.
        }
        Facet values = valuesOf(column);
        boolean partition = values.aspect() == Aspect.PARTITION_VALUE;
        Aspect ifNull = partition ? Aspect.NULL_PARTITION : Aspect.NULL_COUNT;
        Aspect ifNotNull = partition ? Aspect.PARTITION_VALUE : Aspect.NOT_ALL_NULL;
        Facet facet = new Facet(truth ? ifNull : ifNotNull, values.column(), values.type(), values.name());
        return Rule.term(facet, facet.aspect() == Aspect.NULL_COUNT ? POSITIVE : Staircase.OPEN);
    }

    Facet valuesOf(List<String> column) {
        return resolved.computeIfAbsent(column, this::resolve);
    }

    Leaf leafAt(List<String> column) {
        return leaves.stream()
                .filter(each -> each.path().size() == column.size() && leadsTo(column, each))
                .findFirst()
                .orElseThrow(() -> unknown(column));
    }

    private Facet resolve(List<String> column) {
        Leaf leaf = leafAt(column);
        for (int place = 0; place < partitionColumns.size(); place++) {
            if (leaf.path().equals(List.of(partitionColumns.get(place).name()))) {
                return new Facet(Aspect.PARTITION_VALUE, place, leaf.type(), leaf.name());
            }
        }
        return new Facet(Aspect.VALUES, leaf.ordinal(), leaf.type(), leaf.name());
    }

    private static boolean leadsTo(List<String> names, Leaf leaf) {
        return IntStream.range(0, names.size())
                .allMatch(i -> names.get(i).equalsIgnoreCase(leaf.path().get(i)));
    }

    private LedgerlineException unknown(List<String> column) {
        int shown = 50;
        String known = leaves.stream().limit(shown).map(Leaf::name).collect(Collectors.joining(", "));
        return LedgerlineException.badRequest("The condition names '" + Literals.shorten(String.join(".", column))
                + "', which is not one of the table's columns: " + known + (leaves.size() > shown ? ", ..." : ".")
                + " Text goes in single quotes, and unusual column names in double quotes.");
    }
}
