package dev.ledgerline.spark;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.DropTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;

/** The statement that this thread of the driver is running. Spark tells a write nothing of where its rows came from. */
final class RunningStatement {
    private RunningStatement() {}

    static Optional<QueryExecution> find() {
        return execution(SQLExecution.EXECUTION_ID_KEY());
    }

    private static Optional<QueryExecution> execution(String property) {
        return Optional.ofNullable(SparkSession.active().sparkContext().getLocalProperty(property))
                .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)));
    }

    /** The versions of {@code table} that the statement's own plan reads, apart from time travel and what it rewrites. */
    static Optional<Read> scanned(TableRef table) {
        return scanned(table, source -> true);
    }

    static Optional<Read> scanned(TableRef table, Predicate<LedgerlineTable> counts) {
        return Trees.nodes(find().orElseThrow().normalized(), DataSourceV2Relation.class).stream()
                .flatMap(relation -> relation.table() instanceof LedgerlineTable source && counts.test(source)
                        ? Stream.of(source.ref())
                        : null)
                .filter(source -> source.isSameTable(table) && !source.isTimeTravel())
                .map(source -> new Read(source.version(), source.version(), null))
                .reduce(Read::and);
    }

    /** The code of a foreachBatch runs inside its batch's execution. */
    static boolean isNoneOrABatch() {
        return find().map(IncrementalExecution.class::isInstance).orElse(true);
    }

    static boolean isDrop() {
        return find().filter(statement -> statement.analyzed() instanceof DropTable)
                .isPresent();
    }

    /** Whether it is a MERGE with WHEN NOT MATCHED BY SOURCE. Spark lists its copying of untouched rows as one too. */
    static boolean changesRowsThatItsSourceLacks() {
        return Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                .flatMap(merge -> Trees.list(merge.notMatchedBySourceInstructions()).stream())
                .anyMatch(clause ->
                        !(clause instanceof MergeRows.Keep keep && keep.context() instanceof MergeRows.Copy$));
    }

    /** Whether it is a MERGE that rewrites files and has WHEN NOT MATCHED THEN INSERT. */
    static boolean insertsUnmatchedRows() {
        return Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                .anyMatch(merge -> merge.notMatchedInstructions().nonEmpty());
    }

    /**
     * What the statement's queries read of {@code table}, apart from time travel and from the files that it rewrites.
     * Spark loads a source anew just before it runs, or takes it from its cache, so that may be at a later or an earlier
     * version than the target's.
     */
    static Optional<Read> read(TableRef table) {
        return versionsRead(table)
                .map(read -> new Read(read.oldest(), read.newest(), Scans.where(find().orElseThrow(), table)));
    }

    /** The same without a condition, which is known only once Spark has planned the statement. */
    static Optional<Read> versionsRead(TableRef table) {
        QueryExecution statement = find().orElseThrow();
        return Read.among(
                table,
                Stream.concat(Stream.of(statement), feedingBatch(statement).stream())
                        .flatMap(query -> Provenance.of(query, table).stream()));
    }

    /** The same for one leaf of its plan, once {@link #versionsRead(TableRef)} has been asked. */
    static Optional<Read> versionsRead(TableRef table, LogicalPlan leaf) {
        Stream<Source> fed = feedingBatch(find().orElseThrow()).filter(batch -> Provenance.isRdd(leaf)).stream()
                .flatMap(batch -> Provenance.of(batch, table).stream())
                // A checkpoint that is older than every read of the table holds nothing of it. Any other may be a
                // batch.
                .filter(source -> !(leaf instanceof LogicalRDD rows && source instanceof TableRef read)
                        || Provenance.memory(read).wasScannedBefore(rows.rdd().id()));
        return Read.among(table, Stream.concat(Provenance.ofPart(leaf).stream(), fed));
    }

    static boolean readsUnmatchedRows(TableRef table) {
        return Provenance.of(find().orElseThrow(), table).stream()
                .anyMatch(source ->
                        source instanceof Source.Unmatched rows && rows.table().isSameTable(table));
    }

    /** The statement's rows of unknown origin. What a batch's RDD has read is known from its stream. */
    static List<Source.Untraced> untraced(TableRef table) {
        QueryExecution statement = find().orElseThrow();
        boolean isFed = feedingBatch(statement).isPresent();
        return Provenance.of(statement, table).stream()
                .flatMap(source -> source instanceof Source.Untraced rows ? Stream.of(rows) : null)
                .filter(rows -> !isFed || rows.way() != Source.Way.RDD)
                .toList();
    }

    /**
     * The micro-batch whose {@code foreachBatch} runs the statement. Its rows come as an RDD, whose lineage leaves out
     * what was broadcast, so it counts as the source of any RDD.
     */
    private static Optional<QueryExecution> feedingBatch(QueryExecution statement) {
        return execution(SQLExecution.EXECUTION_ROOT_ID_KEY())
                .filter(root -> root instanceof IncrementalExecution && Provenance.readsRdds(statement));
    }
}
