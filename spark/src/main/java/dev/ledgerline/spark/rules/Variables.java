package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.analysis.UnresolvedInlineTable;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.VariableReference;
import org.apache.spark.sql.catalyst.plans.logical.CreateVariable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SetVariable;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.QueryExecution;
import scala.runtime.BoxedUnit;

/** Finds the SQL variables that a statement reads and sets. Each is a place that may hold one of a table's {@code Copies}. */
public final class Variables {
    private static final TreeNodeTag<List<String>> IN_VALUES = new TreeNodeTag<>("ledgerline.variables");

    /** Spark's analyzer puts values in place of the variables of a VALUES clause, so this rule tags it with them before. */
    public static final class InValues extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            Trees.nodes(plan, UnresolvedInlineTable.class).forEach(rows -> rows.setTagValue(IN_VALUES, namesIn(rows)));
            return plan;
        }
    }

    private Variables() {}

    public static List<Source.Stored> readBy(QueryExecution statement) {
        return placesOf(
                statement,
                Trees.nodes(statement.analyzed(), LogicalPlan.class).stream()
                        .filter(step -> !(step instanceof SetVariable))
                        .flatMap(step -> namesIn(step).stream()));
    }

    public static List<Source.Stored> setBy(QueryExecution statement, LogicalPlan step) {
        if (step instanceof CreateVariable declaration) {
            return placesOf(statement, Trees.list(declaration.names()).stream().map(name -> ((ResolvedIdentifier) name)
                    .identifier()
                    .name()));
        }
        return step instanceof SetVariable ? placesOf(statement, namesIn(step).stream()) : List.of();
    }

    private static List<String> namesIn(LogicalPlan step) {
        List<String> names = new ArrayList<>();
        step.getTagValue(IN_VALUES).foreach(names::addAll);
        for (Expression expression : Trees.list(step.expressions())) {
            expression.foreach(part -> {
                if (part instanceof VariableReference variable) {
                    names.add(variable.identifier().name());
                } else if (part instanceof UnresolvedAttribute path) {
                    names.addAll(Trees.list(path.nameParts()));
                }
                return BoxedUnit.UNIT;
            });
        }
        return names;
    }

    private static List<Source.Stored> placesOf(QueryExecution statement, Stream<String> names) {
        String session = statement.sparkSession().sessionUUID();
        return names.map(name -> new Source.Stored("variable " + session + " " + name.toLowerCase(Locale.ROOT)))
                .toList();
    }
}
