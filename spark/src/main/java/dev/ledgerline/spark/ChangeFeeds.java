package dev.ledgerline.spark;

import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;

/**
 * An analyzer rule that puts a {@link ChangeTable} in the place of a table that is read with {@code readChangeFeed}. A
 * catalog cannot, since it never sees a read's options.
 */
final class ChangeFeeds extends Rule<LogicalPlan> {
    static final String OPTION = "readChangeFeed";

    private final SparkSession session;

    ChangeFeeds(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.resolveOperators(Trees.each(UnresolvedRelation.class, this::resolved));
    }

    private LogicalPlan resolved(UnresolvedRelation named) {
        CaseInsensitiveStringMap options = named.options();
        if (!Boolean.parseBoolean(options.get(OPTION))) {
            return named;
        }
        LogicalPlan found = session.sessionState().analyzer().ResolveRelations().apply(named);
        if (found instanceof SubqueryAlias alias) {
            if (alias.child() instanceof DataSourceV2Relation read && read.table() instanceof LedgerlineTable table) {
                return alias.withNewChildInternal(DataSourceV2Relation.create(
                        ChangeTable.ofRange(table, options), Option.empty(), Option.empty(), options, Option.empty()));
            }
            if (alias.child() instanceof StreamingRelationV2 read && read.table() instanceof LedgerlineTable table) {
                ChangeTable feed = ChangeTable.ofStream(table);
                return alias.withNewChildInternal(new StreamingRelationV2(
                        read.source(),
                        read.sourceName(),
                        feed,
                        options,
                        DataTypeUtils.toAttributes(feed.rows()),
                        Option.empty(),
                        Option.empty(),
                        Option.empty()));
            }
        }
        return named;
    }
}
