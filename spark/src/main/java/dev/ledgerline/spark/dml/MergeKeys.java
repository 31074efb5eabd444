package dev.ledgerline.spark.dml;

import dev.ledgerline.api.KeySetInfo;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TimeLiterals;
import dev.ledgerline.spark.Trees;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.TryEval;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Repartition;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.Iterator;

/**
 * Turns the equalities in a MERGE's ON into key sets, by which its target is planned and its conflicts are judged. Each
 * is a condition that every matching row meets, so any may be left out. A null-safe equality gives none.
 */
final class MergeKeys {
    private static final int MOST_COLUMNS = 4;

    /** They pass through the driver, a partition at a time. A larger source touches nearly every file anyway. */
    private static final int MOST_KEYS = 20_000_000;

    private static final int MOST_PARTITIONS = 16;
    private static final List<DataType> OTHER_TYPES = List.of(
            DataTypes.StringType,
            DataTypes.BinaryType,
            DataTypes.DateType,
            DataTypes.TimestampType,
            DataTypes.TimestampNTZType);

    private record Equality(String column, Expression value) {}

    private final LedgerlineTable table;
    private final LogicalPlan target;
    private final LogicalPlan source;
    private final List<Equality> equalities = new ArrayList<>();

    private MergeKeys(LedgerlineTable table, LogicalPlan target, LogicalPlan source) {
        this.table = table;
        this.target = target;
        this.source = source;
    }

    /**
     * Null if {@code on} equates no column of the target with the source.
     *
     * @param source must give the same rows each time
     */
    static @Nullable String condition(
            SparkSession session, LedgerlineTable table, LogicalPlan target, LogicalPlan source, Expression on) {
        MergeKeys keys = new MergeKeys(table, target, source);
        keys.gather(on);
        return keys.equalities.stream()
                .sorted(Comparator.comparing(
                        each -> !table.definition().keyColumns().contains(each.column)))
                .limit(MOST_COLUMNS)
                .map(each -> keys.send(session, each))
                .filter(Objects::nonNull)
                .reduce((one, other) -> one + " AND " + other)
                .orElse(null);
    }

    private void gather(Expression condition) {
        if (condition instanceof And both) {
            gather(both.left());
            gather(both.right());
        } else if (condition instanceof EqualTo equal) {
            gather(equal.left(), equal.right());
            gather(equal.right(), equal.left());
        }
    }

    private void gather(Expression held, Expression given) {
        Expression bare = withoutWidening(held);
        if (!given.references().subsetOf(source.outputSet())
                || SubqueryExpression.hasSubquery(given)
                || !Repeatable.isStep(valuesOf(given))
                || !(isExactNumber(bare.dataType()) || OTHER_TYPES.contains(bare.dataType()))) {
            return;
        }
        for (Attribute column : Trees.list(target.output())) {
            if (column.semanticEquals(bare)
                    && table.layoutInPlans().typeAt(new String[] {column.name()}) != null
                    && !table.layout().isPadded(column.name())) {
                equalities.add(new Equality(column.name(), given));
            }
        }
    }

    private static Expression withoutWidening(Expression value) {
        return value instanceof Cast cast && keepsEveryValue(cast) ? withoutWidening(cast.child()) : value;
    }

    private static boolean keepsEveryValue(Cast cast) {
        return isExactNumber(cast.child().dataType())
                && isExactNumber(cast.dataType())
                && Cast.canUpCast(cast.child().dataType(), cast.dataType());
    }

    private static boolean isExactNumber(DataType type) {
        return type instanceof IntegralType || type instanceof DecimalType;
    }

    /** A row for which the value fails matches nothing. Whether it fails the statement is left to the join. */
    private Project valuesOf(Expression value) {
        NamedExpression key = new Alias(
                new TryEval(value),
                "key",
                NamedExpression.newExprId(),
                Trees.seq(List.of()),
                Option.empty(),
                Trees.seq(List.of()));
        return new Project(Trees.seq(List.of(key)), source);
    }

    private @Nullable String send(SparkSession session, Equality equality) {
        // Part of the statement's own execution, so that it does not pass for a read by the program.
        SparkPlan values = FixedSources.query(
                        session, new Repartition(MOST_PARTITIONS, false, new Distinct(valuesOf(equality.value))))
                .executedPlan();
        AtomicBoolean isWhole = new AtomicBoolean();
        KeySetInfo set = table.ref()
                .client()
                .keySet(
                        equality.column,
                        sink -> isWhole.set(trySend(values.executeToIterator(), equality.value.dataType(), sink)));
        return isWhole.get() ? set.where() : null;
    }

    private static boolean trySend(Iterator<InternalRow> rows, DataType type, Consumer<@Nullable Object> sink) {
        for (int sent = 0; rows.hasNext(); sent++) {
            InternalRow row = rows.next();
            if (!row.isNullAt(0)) {
                Object key = spelled(row.get(0, type), type);
                if (key == null || sent > MOST_KEYS) {
                    return false;
                }
                sink.accept(key);
            }
        }
        return true;
    }

    /** Null for text that is not UTF-8, and for a year outside 1 to 9999. */
    private static @Nullable Object spelled(Object value, DataType type) {
        if (value instanceof UTF8String text) {
            return text.isValid() ? text.toString() : null;
        } else if (value instanceof Decimal number) {
            return number.toJavaBigDecimal();
        } else if (type instanceof IntegralType || value instanceof byte[]) {
            return value;
        }
        return (value instanceof Integer days ? TimeLiterals.date(days) : TimeLiterals.timestamp((Long) value))
                .orElse(null);
    }
}
