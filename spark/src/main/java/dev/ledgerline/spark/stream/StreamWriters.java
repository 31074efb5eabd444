package dev.ledgerline.spark.stream;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.write.TaskWriter;
import dev.ledgerline.spark.write.TaskWriters;
import java.io.IOException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;

/**
 * Writes a stream's rows. Spark fits a batch's rows to their table, but hands over a stream's as they are, whatever
 * their columns.
 *
 * @param columns the table's, as expressions over {@code input}
 */
public record StreamWriters(TaskWriters files, Seq<Expression> columns, Seq<Attribute> input)
        implements StreamingDataWriterFactory {

    /** Has Spark analyze an append of such rows by name, which refuses, casts and checks as it would for a batch. */
    public static StreamWriters of(LedgerlineTable table, LogicalWriteInfo info) {
        LocalRelation rows = LocalRelation$.MODULE$.apply(info.schema());
        AppendData append = AppendData.byName(
                DataSourceV2Relation.create(table, Option.empty(), Option.empty()), rows, Map$.MODULE$.empty());
        LogicalPlan analyzed = SparkSession.active()
                .sessionState()
                .analyzer()
                .executeAndCheck(append, new QueryPlanningTracker(Option.empty()));
        // One projection, or the relation itself if nothing had to change. The expressions of either are its output.
        LogicalPlan fitted = ReplaceExpressions.apply(((AppendData) analyzed).query());
        return new StreamWriters(TaskWriters.of(table, info.options()), fitted.expressions(), rows.output());
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partition, long task, long epoch) {
        return new Fitting(UnsafeProjection.create(columns, input), new TaskWriter(files));
    }

    private record Fitting(UnsafeProjection fit, TaskWriter writer) implements DataWriter<InternalRow> {
        @Override
        public void write(InternalRow row) throws IOException {
            writer.write(fit.apply(row));
        }

        @Override
        public WriterCommitMessage commit() throws IOException {
            return writer.commit();
        }

        @Override
        public void abort() {
            writer.abort();
        }

        @Override
        public void close() throws IOException {
            writer.close();
        }
    }
}
