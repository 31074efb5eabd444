package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.log.StreamMark;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots in a table's metadata: the recent versions, and before them the older ones that hold a stream's mark.
 * Each is the parent of the next, so a stream finds its mark among the ancestors of the newest.
 *
 * @param newestList the manifest list that writers append to
 * @param absentList that of the earlier snapshots, on which a client fails that would take their files from it
 */
record Snapshots(TableInfo info, SchemaIds schemaIds, String newestList, String absentList) {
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
        String newest = ",\"manifest-list\":" + quoted(newestList);
        String absent = ",\"manifest-list\":" + quoted(absentList);
        StringJoiner snapshots = new StringJoiner(",", "[", "]");
        long parent = byVersion.isEmpty() ? -1 : byVersion.firstKey() - 1;
        for (Shown shown : byVersion.values()) {
            // It also stands for any versions that are left out before it, and incremental reads pass over all but
            // appends.
            Shown whole = parent == shown.version - 1
                    ? shown
                    : new Shown(shown.version, shown.timeMillis, "append", shown.summary);
            snapshots.add(jsonOf(shown.version, parent, whole, shown.version == info.version() ? newest : absent));
            parent = shown.version;
        }
        if (own != null && own.fitsUnder(info.version())) {
            // As an empty append to the version that has its files.
            snapshots.add(jsonOf(
                    own.id(),
                    own.version(),
                    new Shown(own.version(), info.time().toEpochMilli(), "append", ""),
                    newest));
        }
        metadata.putRawValue("snapshot-log", new RawValue(log.toString()));
        metadata.putRawValue("snapshots", new RawValue(snapshots.toString()));
    }

    /** @param summary its further fields as JSON, each after a comma */
    private record Shown(long version, long timeMillis, String operation, String summary) {}

    private String jsonOf(long id, long parent, Shown shown, String list) {
        OptionalInt schemaId = schemaIds.shownFor(shown.version, info.version());
        return "{\"snapshot-id\":" + id + ",\"sequence-number\":" + shown.version + ",\"timestamp-ms\":"
                + shown.timeMillis + (schemaId.isEmpty() ? "" : ",\"schema-id\":" + schemaId.getAsInt()) + list
                + (parent < 0 ? "" : ",\"parent-snapshot-id\":" + parent)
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
