package dev.ledgerline.spark;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;
import scala.util.Try;

/** Finds the tables behind an RDD that a query became unannounced, as with PySpark's {@code .rdd}. */
final class UnannouncedQueries {
    /** Most of those that stay were only explained or cached. */
    private static final int MOST_WAITING = 100;

    private record Waiting(QueryExecution query, List<TableRef> tables) {}

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Map<Integer, List<TableRef>> tablesByRdd = new HashMap<>();

    synchronized void add(QueryExecution query, List<TableRef> tables) {
        release();
        waiting.add(new Waiting(query, tables));
        if (waiting.size() > MOST_WAITING) {
            waiting.remove();
        }
    }

    synchronized List<TableRef> behind(int rdd) {
        release();
        return tablesByRdd.getOrDefault(rdd, List.of());
    }

    /** Lets go of the queries that have become RDDs, since each keeps its broadcasts and shuffles. */
    synchronized void release() {
        waiting.removeIf(some -> {
            // Spark's own getter would run a query that has not become one.
            if (!(CachedQueries.field(some.query().lazyToRdd(), "tryT") instanceof Try<?> outcome)) {
                return false;
            }
            if (outcome.isSuccess()) {
                tablesByRdd.put(((RDD<?>) outcome.get()).id(), some.tables());
            }
            return true;
        });
    }

    /** The only hook that sees a finished plan. It changes none. Only an adaptive plan leads to its query. */
    static final class Hook extends ColumnarRule {
        @Override
        public Rule<SparkPlan> postColumnarTransitions() {
            return new Rule<>() {
                @Override
                public SparkPlan apply(SparkPlan plan) {
                    if (plan instanceof AdaptiveSparkPlanExec whole && !whole.isSubquery()) {
                        notice(whole.context().qe());
                    }
                    return plan;
                }
            };
        }

        private static void notice(QueryExecution query) {
            List<TableRef> tables = Trees.nodes(query.normalized(), DataSourceV2Relation.class).stream()
                    .flatMap(scan -> scan.table() instanceof LedgerlineTable table ? Stream.of(table.ref()) : null)
                    .filter(table -> !table.isTimeTravel())
                    .toList();
            if (!tables.isEmpty() && !(query instanceof IncrementalExecution) && RunningStatement.isNoneOrABatch()) {
                Provenance.unannounced(query).add(query, tables);
            }
        }
    }
}
