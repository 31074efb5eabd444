package dev.ledgerline.spark;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.DropTable;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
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

    /** Whether the statement's own plan reads {@code table}, apart from time travel. */
    static boolean scans(TableRef table) {
        return Trees.nodes(find().orElseThrow().normalized(), DataSourceV2Relation.class).stream()
                .anyMatch(relation -> relation.table() instanceof LedgerlineTable source
                        && source.ref().id().equals(table.id())
                        && !source.ref().isTimeTravel());
    }

    static boolean isDrop() {
        return find().filter(statement -> statement.analyzed() instanceof DropTable)
                .isPresent();
    }

    /** Whether it is a MERGE with WHEN NOT MATCHED BY SOURCE. */
    static boolean changesRowsThatItsSourceLacks() {
        return Trees.nodes(find().orElseThrow().normalized(), MergeRows.class).stream()
                .anyMatch(merge -> merge.notMatchedBySourceInstructions().nonEmpty());
    }

    /**
     * What the statement's queries read of {@code table}, apart from time travel and from the files that it rewrites.
     * Spark loads a source anew just before it runs, or takes it from its cache, so that may be at a later or an earlier
     * version than the target's.
     */
    static Optional<Read> read(TableRef table) {
        QueryExecution statement = find().orElseThrow();
        List<Long> versions = Stream.concat(Stream.of(statement), feedingBatch(statement).stream())
                .flatMap(query -> Provenance.of(query, table).stream())
                .flatMap(source ->
                        source instanceof TableRef read && read.id().equals(table.id()) ? Stream.of(read) : null)
                .map(TableRef::version)
                .sorted()
                .toList();
        return versions.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new Read(versions.get(0), versions.get(versions.size() - 1), Scans.where(statement, table)));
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
