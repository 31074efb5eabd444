package dev.ledgerline.spark.dml;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.rules.TargetCopies;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.catalyst.optimizer.ComputeCurrentTime;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.write.RowLevelOperation.Command;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.jspecify.annotations.Nullable;

/**
 * A MERGE that only inserts, which Spark runs as an append of an anti join with the target. Like a {@link Rewrite}, it is
 * planned again over one evaluation of its source and the files that may hold that source's keys.
 */
public final class InsertOnlyMerge {
    private final AtomicReference<@Nullable LogicalPlan> fixedPlan = new AtomicReference<>();
    private final FixedSources sources;
    private @Nullable String keys;

    /** Has no effect on any other statement. */
    public InsertOnlyMerge(QueryExecution statement, LedgerlineTable target) {
        sources = new FixedSources(statement.sparkSession(), Command.MERGE);
        if (statement.withCachedData() instanceof AppendData) {
            LogicalPlan plan =
                    ComputeCurrentTime.apply(statement.withCachedData().clone());
            Trees.nodes(plan, Join.class).stream()
                    .findFirst()
                    .filter(join -> isWith(target, join))
                    .ifPresent(join -> fix(statement, plan, join, target));
        }
    }

    private static boolean isWith(LedgerlineTable target, Join join) {
        return join.joinType() instanceof LeftAnti$
                && join.condition().isDefined()
                && join.right() instanceof DataSourceV2Relation scan
                && target.isItself(scan.table());
    }

    private void fix(QueryExecution statement, LogicalPlan plan, Join join, LedgerlineTable target) {
        LogicalPlan rest = ((AppendData) statement.normalized())
                .query()
                .transformUp(Trees.each(Join.class, each -> isWith(target, each) ? each.left() : each));
        // Any other read of the target depends on more of it than the keys, and may be at another version.
        if (RunningStatement.isReadBy(FixedSources.query(statement.sparkSession(), rest), target.ref())) {
            return;
        }
        LogicalPlan source = sources.fixWhole(join.left());
        keys = MergeKeys.condition(
                statement.sparkSession(),
                target,
                join.right(),
                source,
                join.condition().get());
        LogicalPlan narrowed = TargetCopies.over(target.withKeys(keys), (DataSourceV2Relation) join.right());
        LogicalPlan fixedJoin = join.withNewChildren(Trees.seq(List.of(source, narrowed)));
        fixedPlan.set(plan.transformUp(Trees.each(Join.class, other -> other.equals(join) ? fixedJoin : other)));
    }

    /** Present once, if Spark must plan the statement again. */
    Optional<LogicalPlan> takeFixedPlan() {
        return Optional.ofNullable(fixedPlan.getAndSet(null));
    }

    /** At the commit: lets go of the source's rows, and returns the key sets that the target was read by, if any. */
    public @Nullable String finish() {
        sources.release();
        return fixedPlan.get() == null ? keys : null;
    }
}
