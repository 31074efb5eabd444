package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.log.StreamMark;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots in a table's metadata: the recent versions, and before them the older ones that hold a stream's mark.
 * Each is the parent of the next, so a stream finds its mark among the ancestors of the newest.
 */
record Snapshots(TableInfo info, ColumnCounts columns, String manifestList) {
    /** @param recent newest first */
    void putInto(ObjectNode metadata, List<CommitInfo> recent, List<StreamMark> marks, @Nullable OwnSnapshot own) {
        NavigableMap<Long, ObjectNode> byVersion = new TreeMap<>();
        ArrayNode log = metadata.putArray("snapshot-log");
        for (int i = recent.size() - 1; i >= 0; i--) {
            CommitInfo commit = recent.get(i);
            long timeMillis = commit.time().toEpochMilli();
            ObjectNode snapshot = snapshot(commit.version(), timeMillis, operationOf(commit));
            snapshot.withObjectProperty("summary")
                    .put("added-data-files", Long.toString(commit.added()))
                    .put("deleted-data-files", Long.toString(commit.removed()));
            byVersion.put(commit.version(), snapshot);
            log.addObject().put("snapshot-id", commit.version()).put("timestamp-ms", timeMillis);
        }
        for (StreamMark mark : marks) {
            ObjectNode snapshot = byVersion.computeIfAbsent(
                    mark.version(), version -> snapshot(version, mark.timeMillis(), "append"));
            mark.summary().forEach(snapshot.withObjectProperty("summary")::put);
        }
        byVersion.tailMap(0L, false).forEach((version, snapshot) -> {
            Long shown = byVersion.lowerKey(version);
            snapshot.put("parent-snapshot-id", shown == null ? version - 1 : shown);
        });
        ArrayNode snapshots = metadata.putArray("snapshots").addAll(byVersion.values());
        if (own != null && own.fitsUnder(info.version())) {
            snapshots.add(snapshot(own.version(), info.time().toEpochMilli(), "append")
                    .put("snapshot-id", own.id()));
        }
    }

    private ObjectNode snapshot(long version, long timeMillis, String operation) {
        ObjectNode snapshot = JsonNodeFactory.instance
                .objectNode()
                .put("snapshot-id", version)
                .put("sequence-number", version)
                .put("timestamp-ms", timeMillis)
                .put("manifest-list", manifestList)
                .put("schema-id", columns.at(version));
        snapshot.putObject("summary").put("operation", operation);
        return snapshot;
    }

    private static String operationOf(CommitInfo commit) {
        if (commit.removed() == 0) {
            return "append";
        }
        if (!commit.dataChange()) {
            return "replace";
        }
        return commit.added() == 0 ? "delete" : "overwrite";
    }
}
