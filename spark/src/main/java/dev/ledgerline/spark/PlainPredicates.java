package dev.ledgerline.spark;

import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.And;
import org.apache.spark.sql.connector.expressions.filter.Not;
import org.apache.spark.sql.connector.expressions.filter.Or;
import org.apache.spark.sql.connector.expressions.filter.Predicate;

/** Restates an overwrite's condition, which Spark hands over as it was typed, in the form that a filter has. */
record PlainPredicates(Layout layout) {

    Predicate[] of(Predicate[] predicates) {
        return Stream.of(predicates).map(this::of).toArray(Predicate[]::new);
    }

    private Predicate of(Predicate test) {
        if (test instanceof And and) {
            return new And(of(and.left()), of(and.right()));
        } else if (test instanceof Or or) {
            return new Or(of(or.left()), of(or.right()));
        } else if (test instanceof Not not) {
            return new Not(of(not.child()));
        } else if (test.children().length == 0) {
            return test;
        }
        return new Predicate(
                test.name(), Stream.of(test.children()).map(this::operand).toArray(Expression[]::new));
    }

    private Expression operand(Expression operand) {
        // Spark takes the TRUE of b <=> TRUE for a predicate, and then has no filter for the comparison.
        if (operand instanceof Predicate && operand instanceof Literal<?> truth) {
            return Expressions.literal(truth.value());
        }
        if (operand instanceof NamedReference column && column.fieldNames().length == 1) {
            String typed = column.fieldNames()[0];
            for (String name : layout.partitionBy()) {
                if (name.equalsIgnoreCase(typed) && layout.typeAt(column.fieldNames()) == null) {
                    return Expressions.column(LedgerlineTable.quoted(name));
                }
            }
        }
        return operand;
    }
}
