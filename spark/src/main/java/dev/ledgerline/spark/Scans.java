package dev.ledgerline.spark;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.ToPrettyString;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.jspecify.annotations.Nullable;

/** Which files and columns of a table a query has read. */
final class Scans {
    private Scans() {}

    /** Rows that were made earlier may be from any file. So may those of a scan that Spark found no need for. */
    static @Nullable String where(QueryExecution query, TableRef table) {
        if (Trees.nodes(query.optimizedPlan(), LeafNode.class).stream()
                .anyMatch(leaf -> leaf instanceof LogicalRDD
                        || leaf instanceof ExternalRDD
                        || leaf instanceof InMemoryRelation)) {
            return null;
        }
        return Read.anyOf(of(query, table).stream()
                .<@Nullable String>map(scan -> scan.files().where())
                .toList());
    }

    /** Whether the query is a {@code show()}. */
    static boolean onlyPrints(QueryExecution query) {
        return Trees.nodes(query.analyzed(), Project.class).stream()
                .anyMatch(step -> step.expressions().exists(column -> column.exists(ToPrettyString.class::isInstance)));
    }

    /** What a query that was collected has shown the program. */
    static Look look(QueryExecution query, TableRef table) {
        List<PlanScan> scans = of(query, table);
        Set<String> columns = (scans.isEmpty()
                        ? Stream.of(query.analyzed().schema())
                        : scans.stream().map(PlanScan::readSchema))
                .flatMap(schema -> Stream.of(schema.fieldNames()))
                .collect(Collectors.toSet());
        boolean givesRows = Trees.nodes(query.optimizedPlan(), LogicalPlan.class).stream()
                .noneMatch(step -> step instanceof Aggregate || step instanceof GlobalLimit);
        return new Look(Source.Way.DRIVER, table.version(), where(query, table), columns, givesRows);
    }

    private static List<PlanScan> of(QueryExecution query, TableRef table) {
        return Trees.nodes(query.optimizedPlan(), DataSourceV2ScanRelation.class).stream()
                .flatMap(relation -> relation.scan() instanceof PlanScan scan
                                && scan.files().table().id().equals(table.id())
                        ? Stream.of(scan)
                        : null)
                .toList();
    }
}
