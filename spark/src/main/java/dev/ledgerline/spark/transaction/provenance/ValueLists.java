package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.Trees;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/** Finds the columns that a condition tests against a list of values, which the program may have collected. */
public final class ValueLists {
    private ValueLists() {}

    /** Those by which a query's filters take only the rows in a list. */
    static Stream<String> takenBy(LogicalPlan query) {
        List<DataSourceV2Relation> tables = Trees.nodes(query, DataSourceV2Relation.class);
        return Trees.nodes(query, Filter.class).stream()
                .flatMap(filter -> columns(filter.condition(), true))
                .map(column ->
                        tables.stream().anyMatch(table -> table.outputSet().contains(column))
                                ? column.name()
                                : Source.Listed.ANY_COLUMN);
    }

    /** Those by which it takes all rows but the ones in a list. */
    public static Stream<String> sparedBy(Expression condition) {
        return columns(condition, false).map(Attribute::name);
    }

    private static Stream<Attribute> columns(Expression test, boolean counts) {
        if (counts && (test instanceof In || test instanceof InSet)) {
            return Trees.list(test.references().toSeq()).stream();
        }
        return Trees.list(test.children()).stream().flatMap(part -> columns(part, counts != (test instanceof Not)));
    }
}
