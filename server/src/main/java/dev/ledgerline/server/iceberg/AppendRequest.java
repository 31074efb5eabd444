package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.table.KafkaSinks;
import dev.ledgerline.core.write.commit.KeySearch;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.core.write.commit.StockAppend.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A request to update a table that only appends to {@code main}.
 *
 * @param tableName as the writer knows the table
 * @param snapshots at least one, and each is the parent of the next
 */
record AppendRequest(String tableName, List<JsonNode> snapshots, Requirements requirements) {
    private static final String FLINK_JOB = "flink.job-id";
    private static final String FLINK_OPERATOR = "flink.operator-id";
    private static final String FLINK_CHECKPOINT = "flink.max-committed-checkpoint-id";
    private static final String SPARK_QUERY = "spark.sql.streaming.queryId";
    private static final String SPARK_EPOCH = "spark.sql.streaming.epochId";
    private static final String KAFKA_OFFSETS = "kafka.connect.offsets.";

    /** For a program of the user's own, which can set any properties on a snapshot. */
    private static final String APP = "ledgerline.app";

    private static final String EPOCH = "ledgerline.epoch";

    private static final Set<String> REF_FIELDS = Set.of("action", "ref-name", "type", "snapshot-id");

    static AppendRequest of(String tableName, JsonNode request) {
        List<JsonNode> snapshots = new ArrayList<>();
        boolean isPublished = false;
        for (JsonNode update : request.path("updates")) {
            String action = update.path("action").asText();
            switch (action) {
                case "add-snapshot" -> snapshots.add(requireAppend(update.path("snapshot"), snapshots));
                case "set-snapshot-ref" -> requireMoveToLast(update, snapshots);
                default -> throw refusal("the update '" + action + "'");
            }
            isPublished = action.equals("set-snapshot-ref");
        }
        if (!isPublished) {
            throw refusal("a snapshot that is only staged");
        }
        return new AppendRequest(tableName, snapshots, Requirements.of(request.path("requirements")));
    }

    private static void requireMoveToLast(JsonNode update, List<JsonNode> snapshots) {
        requirePlainMain(update);
        if (snapshots.isEmpty() || idOf(update) != idOf(snapshots.get(snapshots.size() - 1))) {
            throw refusal("a rollback");
        }
    }

    static void requirePlainMain(JsonNode update) {
        if (!update.path("ref-name").asText().equals("main")
                || !update.path("type").asText().equals("branch")) {
            throw refusal("a branch or a tag");
        }
        update.forEachEntry((name, value) -> {
            if (!REF_FIELDS.contains(name) && !value.isNull()) {
                throw refusal("a branch's '" + name + "'");
            }
        });
    }

    /** The snapshot that is to be the newest. */
    long head() {
        return idOf(snapshots.get(snapshots.size() - 1));
    }

    boolean statesNoNullLists() {
        return snapshots.stream()
                .allMatch(snapshot ->
                        snapshot.path("summary").path(NullLists.NONE).asBoolean());
    }

    boolean isFromKafkaConnect() {
        Progress progress = toAppend().progress();
        return progress != null && KafkaSinks.isSink(progress.app());
    }

    static long idOf(JsonNode snapshot) {
        return snapshot.path("snapshot-id").asLong();
    }

    /** For what the request's text alone rules out, so that every copy of it gets the same answer. */
    static LedgerlineException refusal(String what) {
        return LedgerlineException.badRequest(onlyAppends(what) + " " + StockAppend.FINAL);
    }

    static String onlyAppends(String what) {
        return "Ledgerline's Iceberg catalog is read-only but for appends, and refuses " + what
                + ". Nothing was written. Use Ledgerline's Spark connector or its command line.";
    }

    /**
     * The same for each attempt at one append. A day's snapshot ids may collide, so it has the list's name too, which
     * holds a UUID, but not the attempt's number that comes before that.
     */
    String key() {
        String list = snapshots.get(snapshots.size() - 1).path("manifest-list").asText();
        return "iceberg-" + KeySearch.hash(head() + " " + list.replaceFirst("/snap-" + head() + "-\\d+-", "/"));
    }

    StockAppend toAppend() {
        List<Progress> streams = snapshots.stream()
                .map(snapshot -> progressIn(snapshot.path("summary")))
                .filter(Objects::nonNull)
                .toList();
        if (streams.stream().map(Progress::app).distinct().count() > 1) {
            throw refusal("those of several streams in one request");
        }
        // A request is taken or skipped whole, so one new batch would bring the others in again.
        if (streams.stream().map(Progress::batch).distinct().count() > 1) {
            throw refusal("batches of several epochs in one transaction");
        }
        long baseVersion = baseVersionOf(snapshots.get(0));
        if (streams.isEmpty()) {
            return new StockAppend(baseVersion, null, null);
        }
        Progress last = streams.get(streams.size() - 1);
        boolean hasOtherRows = streams.size() < snapshots.size();
        return new StockAppend(baseVersion, new Progress(last.app(), last.batch(), last.summary(), hasOtherRows), null);
    }

    /** A table's last sequence number is its version. */
    private static long baseVersionOf(JsonNode first) {
        return first.path("sequence-number").asLong() - 1;
    }

    private static JsonNode requireAppend(JsonNode snapshot, List<JsonNode> earlier) {
        String operation = snapshot.path("summary").path("operation").asText();
        if (!operation.equals("append")) {
            throw refusal("the operation '" + operation + "'");
        }
        long parent = earlier.isEmpty() ? baseVersionOf(snapshot) : idOf(earlier.get(earlier.size() - 1));
        if (snapshot.path("parent-snapshot-id").asLong() != parent) {
            throw refusal("a snapshot that does not follow the newest that its writer knew");
        }
        return snapshot;
    }

    private @Nullable Progress progressIn(JsonNode summary) {
        List<Progress> found = new ArrayList<>();
        if (summary.has(FLINK_CHECKPOINT)) {
            String job = summary.path(FLINK_JOB).asText() + "/"
                    + summary.path(FLINK_OPERATOR).asText();
            found.add(new Progress(
                    "iceberg/flink/" + job, null, only(summary, FLINK_JOB, FLINK_OPERATOR, FLINK_CHECKPOINT)));
        }
        if (summary.has(SPARK_QUERY) && summary.has(SPARK_EPOCH)) {
            found.add(numbered("iceberg/spark/", summary, SPARK_QUERY, SPARK_EPOCH));
        }
        if (summary.has(APP) || summary.has(EPOCH)) {
            found.add(numbered("iceberg/app/", summary, APP, EPOCH));
        }
        summary.forEachEntry((name, value) -> {
            if (name.startsWith(KAFKA_OFFSETS)) {
                found.add(new Progress(
                        KafkaSinks.appOf(name.substring(KAFKA_OFFSETS.length()), tableName),
                        null,
                        only(summary, name)));
            }
        });
        if (found.size() > 1) {
            throw refusal("a snapshot with the positions of several streams");
        }
        return found.isEmpty() ? null : found.get(0);
    }

    private static Progress numbered(String kind, JsonNode summary, String name, String number) {
        String epoch = summary.path(number).asText();
        if (!summary.has(name) || !epoch.matches("\\d{1,18}")) {
            throw refusal("a batch that lacks " + name + ", or a whole number as " + number);
        }
        return new Progress(kind + summary.path(name).asText(), Long.parseLong(epoch), only(summary, name, number));
    }

    private static Map<String, String> only(JsonNode summary, String... names) {
        Map<String, String> kept = new TreeMap<>();
        for (String name : names) {
            if (summary.has(name)) {
                kept.put(name, summary.get(name).asText());
            }
        }
        return kept;
    }
}
