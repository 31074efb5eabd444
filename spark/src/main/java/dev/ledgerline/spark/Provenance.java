package dev.ledgerline.spark;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.storage.RDDInfo;

/**
 * Finds the versions of tables that a query's rows were made from, apart from time travel.
 *
 * <p>A plan shows them unless the rows went through an RDD. Its lineage shows them unless a checkpoint has cut it. So
 * this listens to Spark, and notes what a query read when that query becomes an RDD.
 */
final class Provenance extends SparkListener {
    private static final Map<SparkContext, Provenance> LISTENING = new WeakHashMap<>();

    /** Spark's names for the executions that turn a query into an RDD. */
    private static final Set<String> MAKE_RDDS = Set.of("checkpoint", "localCheckpoint", "rdd");

    private static final long LONGEST_WAIT_SECONDS = 60;

    /** Once this has been heard, so has all that happened before it was posted. */
    private record Mark(CountDownLatch heard) implements SparkListenerEvent {
        @Override
        public boolean logEvent() {
            return false;
        }
    }

    private final Set<String> scannedTableIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Set<TableRef>> sourcesByRdd = new ConcurrentHashMap<>();

    /** An eager checkpoint's job is heard of before its query. */
    private final Map<String, List<RDDInfo>> lastJobByExecution = new HashMap<>();

    private Provenance() {}

    /** Comes before any scan of the table. */
    static void watch(TableRef table) {
        of(SparkSession.active().sparkContext()).scannedTableIds.add(table.id());
    }

    private static synchronized Provenance of(SparkContext spark) {
        return LISTENING.computeIfAbsent(spark, unused -> {
            Provenance listener = new Provenance();
            // A queue of its own, since Spark drops the events of one that a slow listener lets fill up.
            spark.listenerBus().addToQueue(listener, "ledgerline");
            return listener;
        });
    }

    /** The versions of one table behind a query. */
    static Set<TableRef> of(QueryExecution query, String tableId) {
        SparkContext spark = query.sparkSession().sparkContext();
        Provenance known = of(spark);
        if (known.scannedTableIds.contains(tableId) && readsRdds(query)) {
            catchUp(spark);
        }
        return known.sourcesOf(query).stream()
                .filter(source -> source.id().equals(tableId))
                .collect(Collectors.toSet());
    }

    static boolean readsRdds(QueryExecution query) {
        return Trees.nodes(query.normalized(), LeafNode.class).stream()
                .anyMatch(leaf -> leaf instanceof LogicalRDD || leaf instanceof ExternalRDD);
    }

    private static void catchUp(SparkContext spark) {
        Mark mark = new Mark(new CountDownLatch(1));
        spark.listenerBus().post(mark);
        try {
            if (mark.heard().await(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw new LedgerlineException(
                ErrorCode.BUSY, "Spark did not tell which version these rows were made from. Nothing was committed.");
    }

    private Set<TableRef> sourcesOf(QueryExecution query) {
        Set<TableRef> sources = new HashSet<>();
        for (LeafNode leaf : Trees.nodes(query.normalized(), LeafNode.class)) {
            if (leaf instanceof DataSourceV2Relation relation && relation.table() instanceof LedgerlineTable table) {
                sources.add(table.ref());
            } else if (leaf instanceof LogicalRDD rows) {
                addSources(rows.rdd(), sources);
            } else if (leaf instanceof ExternalRDD<?> objects) {
                addSources(objects.rdd(), sources);
            }
        }
        sources.removeIf(TableRef::isTimeTravel);
        return sources;
    }

    private void addSources(RDD<?> rows, Set<TableRef> sources) {
        Set<Integer> seen = new HashSet<>();
        Deque<RDD<?>> lineage = new ArrayDeque<>(List.of(rows));
        while (!lineage.isEmpty()) {
            RDD<?> rdd = lineage.pop();
            if (!seen.add(rdd.id())) {
                continue;
            }
            sources.addAll(sourcesByRdd.getOrDefault(rdd.id(), Set.of()));
            if (rdd instanceof DataSourceRDD
                    && rdd.getNumPartitions() > 0
                    && rdd.partitions()[0] instanceof DataSourceRDDPartition task
                    && task.inputPartitions().nonEmpty()
                    && task.inputPartitions().head() instanceof Slice slice) {
                sources.add(slice.table());
            }
            Trees.list(rdd.dependencies()).forEach(parent -> lineage.push(parent.rdd()));
        }
    }

    @Override
    public void onJobStart(SparkListenerJobStart job) {
        List<RDDInfo> rdds = Trees.list(job.stageInfos()).stream()
                .flatMap(stage -> Trees.list(stage.rddInfos()).stream())
                .sorted(Comparator.comparingInt(RDDInfo::id))
                .toList();
        passDown(rdds);
        String execution =
                job.properties() == null ? null : job.properties().getProperty(SQLExecution.EXECUTION_ID_KEY());
        if (execution != null) {
            lastJobByExecution.put(execution, rdds);
        }
    }

    @Override
    public void onOtherEvent(SparkListenerEvent event) {
        if (event instanceof Mark mark) {
            mark.heard().countDown();
        } else if (event instanceof SparkListenerSQLExecutionEnd end) {
            List<RDDInfo> lastJob = lastJobByExecution.remove(Long.toString(end.executionId()));
            if (end.executionFailure().isEmpty() && end.executionName().exists(MAKE_RDDS::contains)) {
                // The plan has run, and gives the same RDD again.
                note(end.qe().executedPlan().execute().id(), sourcesOf(end.qe()));
                passDown(lastJob == null ? List.of() : lastJob);
            }
        }
    }

    /** Notes the sources of the RDDs whose lineage a job may cut: those that it stores, and its last. */
    private void passDown(List<RDDInfo> parentsFirst) {
        Map<Integer, Set<TableRef>> found = new HashMap<>();
        for (RDDInfo rdd : parentsFirst) {
            Set<TableRef> sources = new HashSet<>(sourcesByRdd.getOrDefault(rdd.id(), Set.of()));
            Trees.list(rdd.parentIds())
                    .forEach(parent -> sources.addAll(found.getOrDefault((Integer) parent, Set.of())));
            found.put(rdd.id(), sources);
            if (rdd.storageLevel().isValid()
                    || rdd.id() == parentsFirst.get(parentsFirst.size() - 1).id()) {
                note(rdd.id(), sources);
            }
        }
    }

    private void note(int rdd, Set<TableRef> sources) {
        if (!sources.isEmpty()) {
            sourcesByRdd.put(rdd, Set.copyOf(sources));
        }
    }
}
