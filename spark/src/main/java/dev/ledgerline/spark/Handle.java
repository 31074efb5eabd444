package dev.ledgerline.spark;

import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;

/** What a task tells the driver: the names of its runs, in a few kilobytes at most, and of its notes for vacuum. */
final class Handle implements WriterCommitMessage {
    private static final long serialVersionUID = 2;

    private final byte[] bytes;
    private final String[] notes;

    Handle(Change change) {
        this(change, List.of());
    }

    Handle(Change change, List<String> notes) {
        this.bytes = change.toBytes();
        this.notes = notes.toArray(String[]::new);
    }

    Change change() {
        return Change.fromBytes(bytes);
    }

    /** Tasks that failed have no result. */
    static List<Handle> among(@Nullable WriterCommitMessage[] results) {
        return Stream.of(results)
                .filter(Objects::nonNull)
                .map(Handle.class::cast)
                .toList();
    }

    static List<String> notes(List<Handle> handles) {
        return handles.stream().flatMap(handle -> Stream.of(handle.notes)).toList();
    }
}
