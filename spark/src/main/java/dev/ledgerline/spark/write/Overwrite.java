package dev.ledgerline.spark.write;

import dev.ledgerline.spark.scan.PartitionFilter;
import java.io.Serializable;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.sources.Filter;

/** Which rows of its table a write replaces. */
public sealed interface Overwrite extends Serializable permits Overwrite.All, DynamicOverwrite, ReplaceWhere {

    /** The files to remove, once the new rows are written. On the driver. */
    Scope scope(List<Handle> written);

    /** Runs any job that the commit needs besides. */
    default Outcome complete(Effect effect, TaskWriters writers) {
        return new Outcome(effect, List.of());
    }

    /** Refuses a new row that does not belong. For one task. */
    default Consumer<InternalRow> newRowCheck() {
        return row -> {};
    }

    /** Whether tasks report the partitions that they have written. */
    default boolean needsPartitions() {
        return false;
    }

    /**
     * The files that may hold replaced rows.
     *
     * @param planned rule out files in a plan, and bound what the overwrite conflicts with
     * @param partitions decides exactly among the planned files
     */
    record Scope(List<Filter> planned, PartitionFilter partitions) {}

    /** What to commit, with {@code more} beside the new rows. */
    record Outcome(Effect effect, List<Handle> more) {}

    record All() implements Overwrite {
        @Override
        public Scope scope(List<Handle> written) {
            return new Scope(List.of(), PartitionFilter.ALL);
        }
    }

    record Writers(TaskWriters files, Overwrite overwrite) implements DataWriterFactory {
        @Override
        public DataWriter<InternalRow> createWriter(int partition, long task) {
            return new TaskWriter(files, overwrite.newRowCheck(), overwrite.needsPartitions());
        }
    }
}
