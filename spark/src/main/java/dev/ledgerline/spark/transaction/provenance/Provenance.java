package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.TableRef;
import dev.ledgerline.spark.Trees;
import dev.ledgerline.spark.rules.Variables;
import dev.ledgerline.spark.scan.TaskInput;
import dev.ledgerline.spark.stream.ChangeTable;
import dev.ledgerline.spark.stream.TableStream;
import dev.ledgerline.spark.transaction.RunningStatement;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.rdd.CheckpointRDD;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SQLExecutionRDD;
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.storage.RDDInfo;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Finds the versions of tables that a query's rows were made from, apart from time travel.
 *
 * <p>A plan shows them unless the rows went through an RDD. Its lineage shows them unless a checkpoint has cut it. So
 * this listens to Spark, and notes what a query read when that query becomes an RDD. Where even that shows
 * nothing, the rows are {@link Source.Untraced}, and a {@link TableMemory} has the reads that they may rest on.
 */
public final class Provenance extends SparkListener {
    private static final Map<SparkContext, Provenance> LISTENING = new WeakHashMap<>();

    /** Spark's names for the executions that turn a query into an RDD. */
    private static final Set<String> MAKE_RDDS = Set.of("checkpoint", "localCheckpoint", "rdd");

    /** For those that are known to give the program no rows. */
    private static final Set<String> KEEP_ROWS = Set.of("checkpoint", "localCheckpoint", "count", "isEmpty");

    /** And for those that are known to give it their whole result. */
    private static final Pattern COLLECT = Pattern.compile("(collect|head|tail).*");

    private static final long LONGEST_WAIT_SECONDS = 60;

    /** Once this has been heard, so has all that happened before it was posted. */
    private record Mark(CountDownLatch heard) implements SparkListenerEvent {
        @Override
        public boolean logEvent() {
            return false;
        }
    }

    private final Map<Source.Stored, TableMemory> memories = new ConcurrentHashMap<>();
    private final Map<Integer, Set<Source>> sourcesByRdd = new ConcurrentHashMap<>();

    private final CachedQueries caches = new CachedQueries();
    private final Map<Integer, List<Source>> sourcesByCache = new ConcurrentHashMap<>();

    /** An eager checkpoint's job is heard of before its query. */
    private final Map<String, List<RDDInfo>> lastJobByExecution = new HashMap<>();

    private final Map<String, String> streamByExecution = new HashMap<>();

    /** By a stream's id, where the code of its foreachBatch has written the running batch. */
    private final Map<String, Set<Source.Stored>> filledByBatch = new ConcurrentHashMap<>();

    private Provenance() {}

    /** Comes before any scan of the table. One that is planned outside an execution will end unannounced. */
    public static void watch(TableRef table, @Nullable String where, @Nullable Set<String> columns) {
        TableMemory memory = memory(table);
        memory.scanning(
                table.version(), Source.Way.DRIVER, NamedExpression.newExprId().id());
        if (table.isTimeTravel()) {
            return;
        }
        of(SparkSession.active().sparkContext()).caches.watch(SparkSession.active());
        memory.scanning(
                table.version(),
                Source.Way.RDD,
                SparkSession.active().sparkContext().newRddId());
        if (RunningStatement.isNoneOrABatch()) {
            for (Source.Way way : Source.Way.values()) {
                memory.add(Look.unannounced(way, table.version(), where, columns));
            }
        }
    }

    public static TableMemory memory(TableRef table) {
        return of(SparkSession.active().sparkContext()).memoryOf(table);
    }

    /** With every read that has ended, and that of the micro-batch whose code runs on this thread. */
    public static TableMemory memoryUpToNow(TableRef table) {
        TableMemory memory = memory(table);
        if (memory.isScanned()) {
            SparkContext spark = SparkSession.active().sparkContext();
            catchUp(spark);
            RunningStatement.enclosingBatch().ifPresent(batch -> streamedBy(batch).stream()
                    .filter(table::isSameTable)
                    .forEach(read -> memory.copies()
                            .streaming(batch.queryId(), of(spark).filledBy(batch, read), read.version())));
        }
        return memory;
    }

    private TableMemory memoryOf(TableRef table) {
        return memories.computeIfAbsent(Places.of(table), unused -> new TableMemory());
    }

    private static synchronized Provenance of(SparkContext spark) {
        return LISTENING.computeIfAbsent(spark, unused -> {
            Provenance listener = new Provenance();
            // A queue of its own, since Spark drops the events of one that a slow listener lets fill up.
            spark.listenerBus().addToQueue(listener, "ledgerline");
            return listener;
        });
    }

    /** What is behind a query that writes to {@code target}. */
    public static Set<Source> of(QueryExecution query, TableRef target) {
        SparkContext spark = query.sparkSession().sparkContext();
        Provenance known = of(spark);
        if (known.memoryOf(target).isScanned()
                && (readsRdds(query)
                        || Trees.nodes(query.normalized(), LeafNode.class).stream()
                                .anyMatch(Provenance::isFromProgram))) {
            catchUp(spark);
        }
        return known.sourcesOf(query, query.normalized());
    }

    /** With time travel, as the version that was then the newest. */
    private static List<TableRef> tablesAmong(Set<Source> sources) {
        return sources.stream()
                .map(source -> source instanceof Source.TimeTravel earlier ? earlier.newest() : source)
                .flatMap(source -> source instanceof TableRef table ? Stream.of(table) : null)
                .toList();
    }

    /** The VALUES of a statement have a line in its text. */
    private static boolean isFromProgram(LeafNode leaf) {
        return leaf instanceof LocalRelation rows && rows.origin().line().isEmpty();
    }

    private static long madeAt(LeafNode leaf) {
        return Trees.list(((LogicalPlan) leaf).output()).stream()
                .mapToLong(column -> column.exprId().id())
                .max()
                .orElse(Long.MAX_VALUE);
    }

    public static boolean readsRdds(QueryExecution query) {
        return Trees.nodes(query.normalized(), LogicalPlan.class).stream().anyMatch(Provenance::isRdd);
    }

    static boolean isRdd(LogicalPlan step) {
        return step instanceof LogicalRDD || step instanceof ExternalRDD;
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

    /** Those of a part of the statement, and the variables that any part reads. */
    private Set<Source> sourcesOf(QueryExecution statement, LogicalPlan part) {
        Set<Source> sources = sourcesOf(part);
        sources.addAll(Variables.readBy(statement));
        return sources;
    }

    private Set<Source> sourcesOf(LogicalPlan query) {
        Set<Source> sources = new HashSet<>();
        List<LeafNode> leaves = Trees.nodes(query, LeafNode.class);
        for (LeafNode leaf : leaves) {
            List<Source.Stored> places = Places.readBy((LogicalPlan) leaf);
            sources.addAll(places);
            if (leaf instanceof DataSourceV2Relation relation && relation.table() instanceof LedgerlineTable table) {
                sources.add(table.ref().isTimeTravel() ? new Source.TimeTravel(table.asKnownToProgram()) : table.ref());
            } else if (leaf instanceof DataSourceV2Relation relation && relation.table() instanceof ChangeTable feed) {
                sources.add(feed.known().isTimeTravel() ? new Source.TimeTravel(feed.known()) : feed.known());
            } else if (leaf instanceof LogicalRDD rows) {
                addSources(madeAt(leaf), rows.rdd(), sources);
            } else if (leaf instanceof ExternalRDD<?> objects) {
                addSources(madeAt(leaf), objects.rdd(), sources);
            } else if (isFromProgram(leaf)) {
                sources.add(new Source.Untraced(Source.Way.DRIVER, madeAt(leaf)));
            } else if (places.isEmpty() && !(leaf instanceof CTERelationRef)) {
                sources.add(new Source.Other());
            }
        }
        if (sources.removeIf(source -> source instanceof TableRef table && table.isTimeTravel())) {
            sources.add(new Source.Other());
        }
        if (sources.stream().noneMatch(TableRef.class::isInstance)) {
            sources.removeIf(source -> source instanceof Source.Step || source instanceof Source.Listed);
            return sources;
        }
        ValueLists.takenBy(query).forEach(column -> sources.add(new Source.Listed(column)));
        if (leaves.size() > 1) {
            sources.add(Source.Step.COMBINED);
        }
        if (!Monotonic.holdsFor(query)) {
            sources.add(Source.Step.NOT_MONOTONIC);
        }
        return sources;
    }

    private void addSources(long frameMadeAt, RDD<?> rows, Set<Source> sources) {
        Set<Integer> seen = new HashSet<>();
        Deque<RDD<?>> lineage = new ArrayDeque<>(List.of(rows));
        while (!lineage.isEmpty()) {
            RDD<?> rdd = lineage.pop();
            if (!seen.add(rdd.id())) {
                continue;
            }
            sources.addAll(sourcesByRdd.getOrDefault(rdd.id(), Set.of()));
            sources.addAll(sourcesByCache.getOrDefault(rdd.id(), List.of()));
            if (rdd instanceof DataSourceRDD
                    && rdd.getNumPartitions() > 0
                    && rdd.partitions()[0] instanceof DataSourceRDDPartition task
                    && task.inputPartitions().nonEmpty()
                    && task.inputPartitions().head() instanceof TaskInput input) {
                sources.add(input.table());
                sources.add(Places.of(input.table()));
            } else if (rdd.dependencies().isEmpty() && !(rdd instanceof CheckpointRDD)) {
                sources.add(new Source.Other());
            }
            if (rdd instanceof FileScanRDD files) {
                sources.addAll(Places.readBy(files));
            }
            if (rdd instanceof HadoopRDD || rdd instanceof NewHadoopRDD || rdd instanceof FileScanRDD) {
                sources.add(Source.Stored.UNKNOWN);
            } else if (rdd instanceof ParallelCollectionRDD) {
                sources.add(new Source.Untraced(Source.Way.DRIVER, frameMadeAt));
            } else if (rdd instanceof SQLExecutionRDD query && !isNoted(query.sqlRDD())) {
                sources.add(new Source.Untraced(Source.Way.RDD, rdd.id()));
            }
            if (rdd.dependencies().size() > 1) {
                sources.addAll(EnumSet.allOf(Source.Step.class));
            }
            for (var parent : Trees.list(rdd.dependencies())) {
                lineage.push(parent.rdd());
                if (parent.rdd() instanceof CheckpointRDD && !isNoted(rdd)) {
                    sources.add(new Source.Untraced(Source.Way.DRIVER, frameMadeAt));
                    sources.add(new Source.Untraced(Source.Way.RDD, rdd.id()));
                }
            }
        }
    }

    private boolean isNoted(RDD<?> rdd) {
        return !sourcesByRdd.getOrDefault(rdd.id(), Set.of()).stream()
                .allMatch(source -> source instanceof Source.Stored
                        || source instanceof Source.TimeTravel
                        || source instanceof Source.Other);
    }

    @Override
    public void onJobStart(SparkListenerJobStart job) {
        List<RDDInfo> rdds = Trees.list(job.stageInfos()).stream()
                .flatMap(stage -> Trees.list(stage.rddInfos()).stream())
                .sorted(Comparator.comparingInt(RDDInfo::id))
                .toList();
        passDown(rdds);
        rdds.stream().filter(rdd -> rdd.storageLevel().isValid()).forEach(this::noteIfCache);
        Properties properties = Objects.requireNonNullElseGet(job.properties(), Properties::new);
        String execution = properties.getProperty(SQLExecution.EXECUTION_ID_KEY());
        if (execution != null) {
            lastJobByExecution.put(execution, rdds);
            streamByExecution.computeIfAbsent(
                    execution, unused -> properties.getProperty(StreamExecution.QUERY_ID_KEY()));
        }
        if (execution == null || isRddJobInBatch(execution, properties, rdds)) {
            lookThrough(rdds);
        }
    }

    private void noteIfCache(RDDInfo stored) {
        if (!sourcesByCache.containsKey(stored.id())) {
            caches.heldBy(stored.id())
                    .ifPresent(query -> sourcesByCache.put(
                            stored.id(),
                            sourcesOf(query).stream()
                                    .filter(source ->
                                            !(source instanceof Source.Step || source instanceof Source.Untraced))
                                    .toList()));
        }
    }

    /** Such a job of a foreachBatch bears its batch's id. Unlike the stream's own, it runs a query that became an RDD. */
    private static boolean isRddJobInBatch(String execution, Properties properties, List<RDDInfo> job) {
        return properties.getProperty(StreamExecution.QUERY_ID_KEY()) != null
                && execution.equals(properties.getProperty(SQLExecution.EXECUTION_ROOT_ID_KEY()))
                && job.stream().anyMatch(rdd -> rdd.name().equals(SQLExecutionRDD.class.getSimpleName()));
    }

    /** A job outside any query can hand over what a checkpoint or a cache holds, and plans no scan for that. */
    private void lookThrough(List<RDDInfo> job) {
        Set<Source> sources = new HashSet<>();
        for (RDDInfo rdd : job) {
            sources.addAll(sourcesByRdd.getOrDefault(rdd.id(), Set.of()));
            Option<RDD<?>> stored = SparkContext$.MODULE$.getActive().flatMap(spark -> spark.persistentRdds()
                    .get(rdd.id()));
            if (stored.isDefined()) {
                addSources(Long.MAX_VALUE, stored.get(), sources);
            }
        }
        for (Source source : sources) {
            if (source instanceof TableRef table && !table.isTimeTravel()) {
                for (Source.Way way : Source.Way.values()) {
                    memoryOf(table).add(Look.unannounced(way, table.version(), null, null));
                }
            }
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
                note(
                        end.qe().executedPlan().execute().id(),
                        sourcesOf(end.qe(), end.qe().normalized()));
                passDown(lastJob == null ? List.of() : lastJob);
            }
            if (end.executionFailure().isEmpty() && end.qe().analyzed().exists(Command.class::isInstance)) {
                for (LogicalPlan step : Trees.nodes(end.qe().normalized(), LogicalPlan.class)) {
                    Places.writtenBy(step).ifPresent(destination -> noteCopies(end, step, destination));
                    Variables.setBy(end.qe(), step)
                            .forEach(variable -> noteCopies(end, step, new Places.Destination(variable, true)));
                    Places.emptiedBy(step).ifPresent(place -> memories.values()
                            .forEach(memory -> memory.copies().emptied(place)));
                }
            }
            if (end.executionFailure().isEmpty() && end.qe() instanceof IncrementalExecution batch) {
                for (TableRef read : streamedBy(batch)) {
                    memoryOf(read).copies().streamed(batch.queryId(), filledBy(batch, read), read.version());
                }
                filledByBatch.remove(batch.queryId().toString());
            }
            if (end.executionFailure().isEmpty() && !(end.qe() instanceof IncrementalExecution)) {
                boolean isCollected = end.executionName().exists(COLLECT.asMatchPredicate()::test);
                for (Source source : handedOver(end)) {
                    if (source instanceof TableRef table) {
                        memoryOf(table).add(Scans.look(end.qe(), table, isCollected));
                    } else if (source instanceof Source.Stored place) {
                        memories.values().forEach(memory -> memory.collectedFrom(place));
                    }
                }
            }
            streamByExecution.remove(Long.toString(end.executionId()));
        }
    }

    private void noteCopies(SparkListenerSQLExecutionEnd end, LogicalPlan write, Places.Destination destination) {
        Set<Source> sources = sourcesOf(end.qe(), write);
        List<Source.Stored> from = Source.Stored.among(sources);
        List<Source.Untraced> frames = sources.stream()
                .flatMap(source -> source instanceof Source.Untraced rows && rows.way() == Source.Way.DRIVER
                        ? Stream.of(rows)
                        : null)
                .toList();
        String stream = streamByExecution.get(Long.toString(end.executionId()));
        if (stream != null && readsRdds(end.qe()) && !destination.place().equals(Source.Stored.UNKNOWN)) {
            filledByBatch
                    .computeIfAbsent(stream, unused -> ConcurrentHashMap.newKeySet())
                    .add(destination.place());
        }
        memories.forEach((table, memory) -> {
            if (!table.equals(destination.place())) {
                memory.copies().passedOn(from, destination);
                memory.stored(frames, destination.place());
            }
        });
        for (TableRef table : tablesAmong(sources)) {
            if (!Places.of(table).equals(destination.place())) {
                // A condition on an earlier version may name other columns.
                String where = table.isTimeTravel() ? null : Scans.where(end.qe(), table);
                memoryOf(table)
                        .copies()
                        .made(destination.place(), Look.unannounced(Source.Way.DRIVER, table.version(), where, null));
            }
        }
    }

    private static List<TableRef> streamedBy(IncrementalExecution batch) {
        return Trees.nodes(batch.analyzed(), StreamingDataSourceV2ScanRelation.class).stream()
                .flatMap(scan -> scan.stream() instanceof TableStream stream
                                && scan.endOffset().isDefined()
                        ? Stream.of(stream.readBy(scan.endOffset().get()))
                        : null)
                .toList();
    }

    private List<Source.Stored> filledBy(IncrementalExecution batch, TableRef source) {
        return Stream.concat(
                        filledByBatch.getOrDefault(batch.queryId().toString(), Set.of()).stream(),
                        Places.sinkOf(batch).stream())
                .filter(place -> !place.equals(Places.of(source)))
                .toList();
    }

    /** What the program may have got rows of. An observation gives it some whatever the action is. */
    private List<Source> handedOver(SparkListenerSQLExecutionEnd end) {
        LogicalPlan plan = end.qe().normalized();
        List<? extends LogicalPlan> parts =
                mayHandOverRows(end) ? List.of(plan) : Trees.nodes(plan, CollectMetrics.class);
        return parts.stream().flatMap(part -> sourcesOf(part).stream()).toList();
    }

    private static boolean mayHandOverRows(SparkListenerSQLExecutionEnd end) {
        return !end.executionName().exists(KEEP_ROWS::contains)
                && !end.qe().analyzed().exists(Command.class::isInstance)
                && !Scans.onlyPrints(end.qe());
    }

    /** Notes the sources of the RDDs whose lineage a job may cut: those that it stores, and its last. */
    private void passDown(List<RDDInfo> parentsFirst) {
        Map<Integer, Set<Source>> found = new HashMap<>();
        for (RDDInfo rdd : parentsFirst) {
            Set<Source> sources = new HashSet<>(sourcesByRdd.getOrDefault(rdd.id(), Set.of()));
            Trees.list(rdd.parentIds())
                    .forEach(parent -> sources.addAll(found.getOrDefault((Integer) parent, Set.of())));
            found.put(rdd.id(), sources);
            if (rdd.storageLevel().isValid()
                    || rdd.id() == parentsFirst.get(parentsFirst.size() - 1).id()) {
                note(rdd.id(), sources);
            }
        }
    }

    private void note(int rdd, Set<Source> sources) {
        if (!sources.isEmpty()) {
            sourcesByRdd.put(rdd, Set.copyOf(sources));
        }
    }
}
