package dev.ledgerline.spark.write;

import dev.ledgerline.core.sort.Change;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.WriteTaskResult;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;

/**
 * What a task tells the driver: the names of its runs, in a few kilobytes at most, and of its notes for vacuum. For a
 * dynamic overwrite it also has the partitions that the task wrote.
 */
public final class Handle implements Serializable {
    private static final long serialVersionUID = 3;

    private final byte[] bytes;
    private final String[] notes;
    private final @Nullable String[][] partitions;

    Handle(Change change) {
        this(change, List.of(), List.of());
    }

    public Handle(Change change, List<String> notes, List<List<@Nullable String>> partitions) {
        this(
                change.toBytes(),
                notes.toArray(String[]::new),
                partitions.stream().map(values -> values.toArray(String[]::new)).toArray(String[][]::new));
    }

    private Handle(byte[] bytes, String[] notes, @Nullable String[][] partitions) {
        this.bytes = bytes;
        this.notes = notes;
        this.partitions = partitions;
    }

    public Change change() {
        return Change.fromBytes(bytes);
    }

    /** The values of each, in the order of the table's partition columns. */
    Stream<List<@Nullable String>> partitions() {
        return Stream.of(partitions).map(Arrays::asList);
    }

    Handle and(Handle other) {
        return new Handle(
                Change.concat(List.of(change(), other.change())),
                notes(List.of(this, other)),
                Stream.concat(partitions(), other.partitions()).toList());
    }

    /** Holds none of the connector's classes. After ADD JAR, the driver reads results with another class loader. */
    public WriterCommitMessage toMessage() {
        return new WriteTaskResult(new TaskCommitMessage(new Object[] {bytes, notes, partitions}), null);
    }

    static Handle of(WriterCommitMessage result) {
        Object[] parts = (Object[]) ((WriteTaskResult) result).commitMsg().obj();
        return new Handle((byte[]) parts[0], (String[]) parts[1], (String[][]) parts[2]);
    }

    /** Tasks that failed have no result. */
    public static List<Handle> among(@Nullable WriterCommitMessage[] results) {
        return Stream.of(results).filter(Objects::nonNull).map(Handle::of).toList();
    }

    /** Runs a task for each input. The inputs go as bytes, since Kryo takes no records. */
    static <T> List<Handle> fromExecutors(List<T> inputs, Function<T, Handle> task) {
        if (inputs.isEmpty()) {
            return List.of();
        }
        JavaSparkContext spark =
                JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext());
        return spark
                .parallelize(inputs.stream().map(Utils::serialize).toList(), inputs.size())
                .map(input -> task.call(Utils.deserialize(input, Handle.class.getClassLoader()))
                        .toMessage())
                .collect()
                .stream()
                .map(Handle::of)
                .toList();
    }

    public static List<String> notes(List<Handle> handles) {
        return handles.stream().flatMap(handle -> Stream.of(handle.notes)).toList();
    }
}
