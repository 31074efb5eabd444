package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.TableRef;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.read.InputPartition;

/** What one task of a scan reads. It is the same whenever the task runs. */
public interface TaskInput extends InputPartition {
    TableRef table();

    /** On an executor. */
    Stream<FilePart> parts();
}
