package dev.ledgerline.spark;

import java.util.stream.Stream;
import org.apache.spark.sql.connector.read.InputPartition;

/** What one task of a scan reads. It is the same whenever the task runs. */
interface TaskInput extends InputPartition {
    TableRef table();

    /** On an executor. */
    Stream<FilePart> parts();
}
