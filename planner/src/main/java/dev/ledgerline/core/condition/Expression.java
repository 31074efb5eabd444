package dev.ledgerline.core.condition;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition on rows before it meets a schema. A column is the list of field names that leads to it. */
public sealed interface Expression {
    /** A term that names no column. */
    enum Constant implements Expression {
        TRUE,
        FALSE,
        /** SQL's unknown: neither it nor its negation holds for any row. */
        NULL,
        /** Stands for a term that statistics cannot judge: both it and its negation may hold for any row. */
        UNDECIDED
    }

    record And(List<Expression> operands) implements Expression {}

    record Or(List<Expression> operands) implements Expression {}

    record Not(Expression operand) implements Expression {}

    record Comparison(List<String> column, Operator operator, Literal value) implements Expression {}

    record In(List<String> column, List<Literal> values) implements Expression {}

    /** True if the column has one of a stored set's values. */
    record InKeySet(List<String> column, String id) implements Expression {}

    record IsNull(List<String> column) implements Expression {}

    record StartsWith(List<String> column, String prefix) implements Expression {}

    /**
     * A value to compare with.
     *
     * @param value null, or a {@code Boolean}, {@code Number}, {@code String}, {@code byte[]}, {@code LocalDate} or
     *     {@code Instant}. A string may also spell a value of the column's type.
     */
    record Literal(@Nullable Object value) {}

    enum Operator {
        EQUAL,
        NOT_EQUAL,
        LESS,
        LESS_OR_EQUAL,
        GREATER,
        GREATER_OR_EQUAL;

        Operator negated() {
            return switch (this) {
                case EQUAL -> NOT_EQUAL;
                case NOT_EQUAL -> EQUAL;
                case LESS -> GREATER_OR_EQUAL;
                case LESS_OR_EQUAL -> GREATER;
                case GREATER -> LESS_OR_EQUAL;
                case GREATER_OR_EQUAL -> LESS;
            };
        }

        /** The operator that says the same with its operands swapped. */
        Operator mirrored() {
            return switch (this) {
                case EQUAL, NOT_EQUAL -> this;
                case LESS -> GREATER;
                case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
                case GREATER -> LESS;
                case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            };
        }

        /** Whether the operator holds between operands that compare as {@code order}. */
        boolean holds(int order) {
            return switch (this) {
                case EQUAL -> order == 0;
                case NOT_EQUAL -> order != 0;
                case LESS -> order < 0;
                case LESS_OR_EQUAL -> order <= 0;
                case GREATER -> order > 0;
                case GREATER_OR_EQUAL -> order >= 0;
            };
        }
    }
}
