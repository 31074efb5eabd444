package dev.ledgerline.spark.scan;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.spark.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** One task's share of some files that the driver has listed. */
public record ListedFiles(TableRef table, List<FilePart> listed) implements TaskInput {

    /** Opening a file takes about as long as reading this much of one. */
    public static final long OPENING_BYTES = 256 << 10;

    /** Divides the files among tasks of about equal work, in their order. Spark's settings for its own files size them. */
    public static List<TaskInput> divide(TableRef table, List<DataFile> files) {
        SQLConf settings = SparkSession.active().sessionState().conf();
        long work =
                files.stream().mapToLong(file -> file.size() + OPENING_BYTES).sum();
        long taskBytes = taskBytes(work);
        long partBytes =
                Math.min(settings.filesMaxPartitionBytes(), Math.max(taskBytes, settings.filesOpenCostInBytes()));
        List<TaskInput> tasks = new ArrayList<>();
        List<FilePart> parts = new ArrayList<>();
        long bytes = 0;
        for (FilePart part : files.stream()
                .flatMap(file -> FilePart.cut(file, partBytes).stream())
                .toList()) {
            // A part goes to the task that has room for most of it.
            if (!parts.isEmpty() && bytes + part.bytes() / 2 >= taskBytes) {
                tasks.add(new ListedFiles(table, List.copyOf(parts)));
                parts.clear();
                bytes = 0;
            }
            parts.add(part);
            bytes += part.bytes() + OPENING_BYTES;
        }
        if (!parts.isEmpty()) {
            tasks.add(new ListedFiles(table, parts));
        }
        return tasks;
    }

    public static long taskBytes(long allBytes) {
        SparkSession spark = SparkSession.active();
        return Math.min(
                spark.sessionState().conf().filesMaxPartitionBytes(),
                allBytes / spark.sparkContext().defaultParallelism());
    }

    @Override
    public Stream<FilePart> parts() {
        return listed.stream();
    }
}
