package dev.ledgerline.spark.rules;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.transaction.RunningStatement;
import dev.ledgerline.spark.write.Staged;
import java.util.List;
import java.util.function.Predicate;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTable;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Lets an overwrite run only if the running statement's own plan shows that it removes what the program meant.
 *
 * <p>A session that got the jar by ADD JAR may have analyzed the statement without {@link ResolveOverwrites}, and Spark
 * then asks for the whole table where the program asked for a part.
 */
public final class SeenOverwrites {
    private SeenOverwrites() {}

    /** Comes before all of {@code table} is replaced by REPLACE TABLE. */
    public static void requireReplacement(LedgerlineTable table) {
        boolean isPartitioned = !table.layout().partitionBy().isEmpty();
        require(
                table,
                step -> step instanceof ReplaceTable || step instanceof ReplaceTableAsSelect,
                step -> !(step instanceof ReplaceTableAsSelect replace)
                        || (replace.name() instanceof ResolvedIdentifier name
                                && !Replacements.isPartial(replace, name, isPartitioned)));
    }

    /** Comes before the tasks of any overwrite. */
    public static void requireWrite(LedgerlineTable table) {
        require(table, step -> isWriteTo(table, step), step -> isAsMeant((V2WriteCommand) step, step));
    }

    private static boolean isWriteTo(LedgerlineTable table, LogicalPlan step) {
        return step instanceof V2WriteCommand write
                && write.table() instanceof DataSourceV2Relation target
                && (target.table() instanceof Staged staged ? staged.table : target.table())
                        instanceof LedgerlineTable written
                && written.ref().isSameTable(table.ref());
    }

    /** Without the rules, Spark drops the options of a write through a view. */
    private static boolean isAsMeant(V2WriteCommand write, LogicalPlan step) {
        if (ResolveOverwrites.hasSeen(step)
                || !(((DataSourceV2Relation) write.table()).table() instanceof LedgerlineTable table)) {
            return true;
        }
        return table.isTarget()
                && !(write instanceof OverwriteByExpression overwrite && ResolveOverwrites.wouldChange(overwrite));
    }

    private static void require(LedgerlineTable table, Predicate<LogicalPlan> isIt, Predicate<LogicalPlan> isAsMeant) {
        List<LogicalPlan> steps = RunningStatement.find().stream()
                .flatMap(statement -> Trees.nodes(statement.analyzed(), LogicalPlan.class).stream())
                .filter(isIt)
                .toList();
        if (steps.isEmpty() || !steps.stream().allMatch(isAsMeant)) {
            throw LedgerlineException.badRequest("Spark planned this overwrite before the connector had seen it with "
                    + table.name() + ", so it could remove rows that should stay. Nothing was written. Run it again."
                    + " After ADD JAR, read one of the catalog's tables first in each session, or give the jar by"
                    + " --jars.");
        }
    }
}
