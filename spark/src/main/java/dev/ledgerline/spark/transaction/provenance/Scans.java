package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.scan.PlanScan;
import dev.ledgerline.spark.stream.ChangeTable;
import dev.ledgerline.spark.transaction.Read;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ToPrettyString;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** Which files and columns of a table a query has read. */
public final class Scans {
    private Scans() {}

    /** Rows that were made earlier may be from any file. So may those of a scan that Spark found no need for. */
    public static @Nullable String where(QueryExecution query, TableRef table) {
        if (Trees.nodes(query.optimizedPlan(), LeafNode.class).stream()
                        .anyMatch(leaf -> leaf instanceof LogicalRDD
                                || leaf instanceof ExternalRDD
                                || leaf instanceof InMemoryRelation)
                || readsFeed(query, table)) {
            return null;
        }
        return Read.anyOf(of(query, table).stream()
                .<@Nullable String>map(scan -> scan.files().where())
                .toList());
    }

    private static boolean readsFeed(QueryExecution query, TableRef table) {
        return Trees.nodes(query.normalized(), DataSourceV2Relation.class).stream()
                .anyMatch(relation -> relation.table() instanceof ChangeTable feed
                        && feed.table().isSameTable(table));
    }

    /** Whether the query is a {@code show()}. */
    static boolean onlyPrints(QueryExecution query) {
        return Trees.nodes(query.analyzed(), Project.class).stream()
                .anyMatch(step -> step.expressions().exists(column -> column.exists(ToPrettyString.class::isInstance)));
    }

    /** @param isCollected whether the program is known to have got the query's whole result */
    static Look look(QueryExecution query, TableRef table, boolean isCollected) {
        LogicalPlan plan = query.normalized();
        List<LogicalPlan> steps = Trees.nodes(plan, LogicalPlan.class);
        List<PlanScan> scans = of(query, table);
        Set<String> columns = scans.isEmpty() || Provenance.readsRdds(query) || readsFeed(query, table)
                ? null
                : scans.stream().flatMap(scan -> scan.columnsUsed().stream()).collect(Collectors.toSet());
        Look.Gave gave = isCollected && !Provenance.readsRdds(query) ? Look.Gave.RESULT : Look.Gave.UNKNOWN;
        if (isCollected && steps.stream().allMatch(Scans::keepsEveryRow)) {
            gave = Look.Gave.TABLE;
            Set<String> shown = Set.copyOf(List.of(plan.schema().fieldNames()));
            columns = shown.containsAll(
                            List.of(steps.get(steps.size() - 1).schema().fieldNames()))
                    ? null
                    : shown;
        }
        int shape = steps.stream().map(LogicalPlan::nodeName).toList().hashCode();
        List<CollectMetrics> observed = Trees.nodes(plan, CollectMetrics.class);
        int asked = isCollected || observed.isEmpty()
                ? hash(plan)
                : observed.stream().map(Scans::hash).toList().hashCode();
        return new Look(Source.Way.DRIVER, table.version(), where(query, table), columns, asked, shape, gave);
    }

    private static boolean keepsEveryRow(LogicalPlan step) {
        return (step instanceof DataSourceV2Relation relation && !(relation.table() instanceof ChangeTable))
                || step instanceof SubqueryAlias
                || step instanceof Sort
                || (step instanceof Project project && project.projectList().forall(Attribute.class::isInstance));
    }

    /** The same for the same query at another version, or over another checkpoint. */
    private static int hash(LogicalPlan plan) {
        List<String> tables = Trees.nodes(plan, DataSourceV2Relation.class).stream()
                .map(DataSourceV2Relation::name)
                .toList();
        LogicalPlan bare = plan.transformUpWithSubqueries(Trees.<LogicalPlan, LogicalPlan>each(
                LogicalPlan.class,
                step -> step instanceof DataSourceV2Relation || step instanceof LogicalRDD
                        ? new LocalRelation(step.output(), Trees.seq(List.of()), false, Option.empty())
                        : unnamed(step)));
        return Objects.hash(tables, bare.semanticHash());
    }

    /** An observation serves one action, so a repeat has another. */
    private static LogicalPlan unnamed(LogicalPlan step) {
        return step instanceof CollectMetrics seen ? new CollectMetrics("", seen.metrics(), seen.child(), 0) : step;
    }

    private static List<PlanScan> of(QueryExecution query, TableRef table) {
        return Trees.nodes(query.optimizedPlan(), DataSourceV2ScanRelation.class).stream()
                .flatMap(relation -> relation.scan() instanceof PlanScan scan
                                && scan.files().table().isSameTable(table)
                        ? Stream.of(scan)
                        : null)
                .toList();
    }
}
