package dev.ledgerline.core.condition;

import dev.ledgerline.api.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition bound to a table's schema. Immutable, and valid at later versions, since columns are only added. */
public final class Condition {
    /** The longest SQL text, in characters. */
    public static final int MAX_LENGTH = 1 << 20;
    /** The deepest nesting of parentheses and {@code NOT}. */
    public static final int MAX_DEPTH = 100;
    /** The most values in all {@code IN} lists together. */
    public static final int MAX_LIST_VALUES = 50_000;
    /** The most words, values and signs outside {@code IN} lists: enough for 10,000 comparisons. */
    public static final int MAX_TOKENS = 60_000;

    /** Rules out no file. */
    public static final Condition ALL = new Condition(Rule.EVERY_FILE, List.of());

    private static final int MAX_KEY_SETS = 16;

    private final Rule rule;
    private final List<InKeySet> keySets;

    /** The term that a column has one of the values of a stored set. */
    public record InKeySet(SetColumn column, String id) {}

    Condition(Rule rule, List<InKeySet> keySets) {
        this.rule = rule;
        this.keySets = keySets;
    }

    /** Parses and binds SQL. No text, or blank text, is {@link #ALL}. */
    public static Condition parse(@Nullable String sql, TableDefinition table) {
        return sql == null || sql.isBlank() ? ALL : of(SqlReader.read(sql), table);
    }

    public static Condition of(Expression expression, TableDefinition table) {
        List<InKeySet> keySets = new ArrayList<>();
        Expression rest = takeKeySets(expression, table, keySets);
        return new Condition(new Binder(table).bind(rest), List.copyOf(keySets));
    }

    private static Expression takeKeySets(Expression expression, TableDefinition table, List<InKeySet> taken) {
        if (expression instanceof Expression.InKeySet term) {
            taken.add(new InKeySet(SetColumn.at(term.column(), table), term.id()));
            SqlTokens.requireAtMost(MAX_KEY_SETS, taken.size(), "key sets");
            return Expression.Constant.TRUE;
        } else if (expression instanceof Expression.And and) {
            List<Expression> rest = new ArrayList<>();
            and.operands().forEach(operand -> rest.add(takeKeySets(operand, table, taken)));
            return new Expression.And(rest);
        }
        return expression;
    }

    /** The terms that must hold besides {@link #rule}. They narrow the files before the planner sees them. */
    public List<InKeySet> keySets() {
        return keySets;
    }

    public Rule rule() {
        return rule;
    }
}
