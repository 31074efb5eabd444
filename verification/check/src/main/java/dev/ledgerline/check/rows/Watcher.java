package dev.ledgerline.check.rows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.check.history.Event.Gone;
import dev.ledgerline.check.history.Event.RowVersion;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.Http;
import dev.ledgerline.check.process.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Copies the row table's log, and notes when each of its data files leaves the store. Thread-safe. */
final class Watcher {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A busy coordinator still serves the commands, which wait. Their versions must be read before they expire. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Path folder;
    private final Target target;
    private final Recorder recorder;
    private final Set<String> present = ConcurrentHashMap.newKeySet();
    private volatile long version;

    Watcher(LocalCluster cluster, Recorder recorder) {
        this.folder = cluster.folderOf(RowTable.NAME);
        this.target = cluster.target(RowTable.NAME);
        this.recorder = recorder;
    }

    /** Asks each coordinator from a thread of its own, so that one which is slow or paused holds nothing up. */
    void watchIn(Crowd crowd) {
        int coordinators = target.coordinators().size();
        IntStream.range(0, coordinators).forEach(number -> crowd.add(200L * coordinators, () -> follow(number)));
        crowd.add(100, this::survey);
    }

    /** Says whether the coordinator answered. */
    boolean follow(int coordinator) throws IOException, InterruptedException {
        String url = target.coordinator(coordinator) + "/v1/tables/" + RowTable.NAME + "/changes?from=" + version;
        List<JsonNode> lines = JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(
                        Http.get(url, target.tokens().read(), PATIENCE).orElse(""))
                .readAll();
        if (lines.isEmpty() || !lines.get(lines.size() - 1).has("end")) {
            return false;
        }
        JsonNode commit = lines.get(0).path("commit");
        List<String> adds = new ArrayList<>();
        List<String> removes = new ArrayList<>();
        for (JsonNode line : lines.subList(1, lines.size())) {
            if (line.has("add")) {
                adds.add(line.path("add").path("path").asText());
            } else if (line.has("remove")) {
                removes.add(line.path("remove").path("path").asText());
            } else {
                long time = Instant.parse(commit.path("time").asText()).toEpochMilli() * 1000;
                recordIfNew(new RowVersion(
                        commit.path("version").asLong(),
                        time,
                        commit.path("author").asText(),
                        adds,
                        removes));
                commit = line.path("commit");
                adds = new ArrayList<>();
                removes = new ArrayList<>();
            }
        }
        return true;
    }

    private synchronized void recordIfNew(RowVersion logged) {
        if (logged.version() > version) {
            version = logged.version();
            recorder.add(logged);
            present.addAll(logged.adds());
        }
    }

    void survey() {
        for (String path : List.copyOf(present)) {
            if (!Files.exists(folder.resolve(path))) {
                present.remove(path);
                recorder.add(new Gone(recorder.now(), path));
            }
        }
    }
}
