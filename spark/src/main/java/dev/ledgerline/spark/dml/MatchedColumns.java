package dev.ledgerline.spark.dml;

import dev.ledgerline.api.MergeKey;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeSet;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.jspecify.annotations.Nullable;

/** Finds the {@link MergeKey} of the running statement: the target's columns in the equalities that join it with its source. */
public final class MatchedColumns {
    private MatchedColumns() {}

    public static @Nullable List<String> find() {
        return MergeKey.of(RunningStatement.find().stream()
                .flatMap(statement -> Trees.nodes(statement.analyzed(), MergeRows.class).stream())
                .flatMap(merge -> Trees.nodes(merge, Join.class).stream().limit(1))
                .filter(join -> join.condition().isDefined())
                .flatMap(join -> equated(join.condition().get(), join.left().outputSet()))
                .distinct()
                .toList());
    }

    private static Stream<String> equated(Expression condition, AttributeSet target) {
        if (condition instanceof And both) {
            return Stream.concat(equated(both.left(), target), equated(both.right(), target));
        }
        return (condition instanceof EqualTo || condition instanceof EqualNullSafe)
                        && !condition.references().subsetOf(target)
                ? usedIn(condition, target)
                : Stream.empty();
    }

    private static Stream<String> usedIn(Expression value, AttributeSet target) {
        return nameOf(value, target).map(Stream::of).orElseGet(() -> Trees.list(value.children()).stream()
                .flatMap(part -> usedIn(part, target)));
    }

    /** That of a column of the target, or the dotted one of a field in it, unless that could be read otherwise. */
    private static Optional<String> nameOf(Expression value, AttributeSet target) {
        if (value instanceof GetStructField field) {
            String name = field.childSchema().fields()[field.ordinal()].name();
            boolean hasDots = name.contains(".")
                    || value.references().exists(column -> column.name().contains("."));
            return nameOf(field.child(), target)
                    .map(parent -> parent + "." + name)
                    .filter(path ->
                            !hasDots && !target.exists(column -> column.name().equalsIgnoreCase(path)));
        }
        return value instanceof Attribute column && target.contains(column)
                ? Optional.of(column.name())
                : Optional.empty();
    }
}
