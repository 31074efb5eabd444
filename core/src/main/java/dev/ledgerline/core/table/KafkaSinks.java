package dev.ledgerline.core.table;

import dev.ledgerline.core.log.StreamMark;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a table's marks tell of the Kafka Connect sinks that write to it. A sink keeps its uncommitted files under the name
 * that it wrote them for, and silently drops them if that name shows it no table, another table, or later offsets. So it
 * has a mark for each name.
 */
public record KafkaSinks(Map<String, StreamMark> marksByApp) {
    private static final String UNDER_A_NAME = "iceberg/kafka-as/";

    /** Format 3 did not keep the name. */
    private static final String UNDER_ANY_NAME = "iceberg/kafka/";

    private record Commit(String sink, @Nullable String tableName, long version) {}

    public static String appOf(String sink, String tableName) {
        return UNDER_A_NAME + tableName + "/" + sink;
    }

    public static boolean isSink(String app) {
        return app.startsWith(UNDER_A_NAME) || app.startsWith(UNDER_ANY_NAME);
    }

    /** Those of all streams, but for what sinks have committed under other names. */
    public List<StreamMark> marksShownUnder(String tableName) {
        return marksByApp.entrySet().stream()
                .filter(mark ->
                        !mark.getKey().startsWith(UNDER_A_NAME) || mark.getKey().startsWith(appOf("", tableName)))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Whether one has committed under this name, and under no other since. */
    public boolean mayUse(String tableName) {
        List<Commit> all = commits();
        return all.stream()
                .filter(commit -> commit.tableName == null || commit.tableName.equals(tableName))
                .anyMatch(commit -> all.stream()
                        .noneMatch(other -> other.sink.equals(commit.sink) && other.version > commit.version));
    }

    private List<Commit> commits() {
        return marksByApp.entrySet().stream()
                .filter(mark -> isSink(mark.getKey()))
                .map(mark -> commitOf(mark.getKey(), mark.getValue().version()))
                .toList();
    }

    private static Commit commitOf(String app, long version) {
        if (app.startsWith(UNDER_ANY_NAME)) {
            return new Commit(app.substring(UNDER_ANY_NAME.length()), null, version);
        }
        String[] parts = app.substring(UNDER_A_NAME.length()).split("/", 2);
        return new Commit(parts[1], parts[0], version);
    }
}
