package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.log.StreamMark;
import java.util.List;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots in a table's metadata: the recent versions, and before them the older ones that hold a stream's mark.
 * Each is the parent of the next, so a stream finds its mark among the ancestors of the newest.
 */
record Snapshots(TableInfo info, SchemaIds schemaIds, String manifestList) {
    /**
     * Writes text, since a tree of nodes would take a third of a busy coordinator's time.
     *
     * @param recent newest first
     */
    void putInto(ObjectNode metadata, List<CommitInfo> recent, List<StreamMark> marks, @Nullable OwnSnapshot own) {
        NavigableMap<Long, Shown> byVersion = new TreeMap<>();
        StringJoiner log = new StringJoiner(",", "[", "]");
        for (int i = recent.size() - 1; i >= 0; i--) {
            CommitInfo commit = recent.get(i);
            long timeMillis = commit.time().toEpochMilli();
            String counts = ",\"added-data-files\":\"" + commit.added() + "\",\"deleted-data-files\":\""
                    + commit.removed() + '"';
            byVersion.put(commit.version(), new Shown(commit.version(), timeMillis, operationOf(commit), counts));
            log.add("{\"snapshot-id\":" + commit.version() + ",\"timestamp-ms\":" + timeMillis + "}");
        }
        for (StreamMark mark : marks) {
            Shown known = byVersion.get(mark.version());
            StringBuilder summary = new StringBuilder(known == null ? "" : known.summary);
            mark.summary()
                    .forEach((name, value) ->
                            summary.append(',').append(quoted(name)).append(':').append(quoted(value)));
            byVersion.put(mark.version(), new Shown(mark.version(), mark.timeMillis(), "append", summary.toString()));
        }
        String list = ",\"manifest-list\":" + quoted(manifestList);
        StringJoiner snapshots = new StringJoiner(",", "[", "]");
        long parent = byVersion.isEmpty() ? -1 : byVersion.firstKey() - 1;
        for (Shown shown : byVersion.values()) {
            snapshots.add(jsonOf(shown.version, shown, parent < 0 ? list : list + ",\"parent-snapshot-id\":" + parent));
            parent = shown.version;
        }
        if (own != null && own.fitsUnder(info.version())) {
            snapshots.add(jsonOf(own.id(), new Shown(own.version(), info.time().toEpochMilli(), "append", ""), list));
        }
        metadata.putRawValue("snapshot-log", new RawValue(log.toString()));
        metadata.putRawValue("snapshots", new RawValue(snapshots.toString()));
    }

    /** @param summary its further fields as JSON, each after a comma */
    private record Shown(long version, long timeMillis, String operation, String summary) {}

    private String jsonOf(long id, Shown shown, String furtherFields) {
        return "{\"snapshot-id\":" + id + ",\"sequence-number\":" + shown.version + ",\"timestamp-ms\":"
                + shown.timeMillis + ",\"schema-id\":" + schemaIds.at(shown.version) + furtherFields
                + ",\"summary\":{\"operation\":\"" + shown.operation + '"' + shown.summary + "}}";
    }

    private static String quoted(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    private static String operationOf(CommitInfo commit) {
        if (!commit.endsRows()) {
            return "append";
        }
        if (!commit.dataChange()) {
            return "replace";
        }
        return commit.added() == 0 ? "delete" : "overwrite";
    }
}
