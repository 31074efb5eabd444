package dev.ledgerline.spark;

import dev.ledgerline.core.sort.Change;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.spark.internal.io.FileCommitProtocol.TaskCommitMessage;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.WriteTaskResult;
import org.jspecify.annotations.Nullable;

/** What a task tells the driver: the names of its runs, in a few kilobytes at most, and of its notes for vacuum. */
final class Handle implements Serializable {
    private static final long serialVersionUID = 2;

    private final byte[] bytes;
    private final String[] notes;

    Handle(Change change) {
        this(change, List.of());
    }

    Handle(Change change, List<String> notes) {
        this(change.toBytes(), notes.toArray(String[]::new));
    }

    private Handle(byte[] bytes, String[] notes) {
        this.bytes = bytes;
        this.notes = notes;
    }

    Change change() {
        return Change.fromBytes(bytes);
    }

    /** Holds none of the connector's classes. After ADD JAR, the driver reads results with another class loader. */
    WriterCommitMessage toMessage() {
        return new WriteTaskResult(new TaskCommitMessage(new Object[] {bytes, notes}), null);
    }

    /** Tasks that failed have no result. */
    static List<Handle> among(@Nullable WriterCommitMessage[] results) {
        return Stream.of(results)
                .filter(Objects::nonNull)
                .map(result -> (Object[]) ((WriteTaskResult) result).commitMsg().obj())
                .map(parts -> new Handle((byte[]) parts[0], (String[]) parts[1]))
                .toList();
    }

    static List<String> notes(List<Handle> handles) {
        return handles.stream().flatMap(handle -> Stream.of(handle.notes)).toList();
    }
}
