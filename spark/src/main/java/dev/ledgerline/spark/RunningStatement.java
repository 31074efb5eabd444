package dev.ledgerline.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.runtime.BoxedUnit;

/** The statement that this thread of the driver is running. Spark tells a write nothing of where its rows came from. */
final class RunningStatement {
    private RunningStatement() {}

    /**
     * The version at which the statement's query reads {@code table}, apart from time travel. Spark loads a source anew
     * just before it runs, or takes it from its cache, so that may be later or earlier than the target's.
     */
    static Optional<Long> versionRead(TableRef table) {
        String execution = SparkSession.active().sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
        List<Long> versions = new ArrayList<>();
        SQLExecution.getQueryExecution(Long.parseLong(execution)).normalized().foreachWithSubqueries(node -> {
            if (node instanceof DataSourceV2Relation relation
                    && relation.timeTravelSpec().isEmpty()
                    && relation.table() instanceof LedgerlineTable source
                    && source.id().equals(table.id())) {
                versions.add(source.ref().version());
            }
            return BoxedUnit.UNIT;
        });
        return versions.stream().min(Long::compare);
    }
}
