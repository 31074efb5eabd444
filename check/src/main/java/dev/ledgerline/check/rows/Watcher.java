package dev.ledgerline.check.rows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.check.history.Event.Gone;
import dev.ledgerline.check.history.Event.RowVersion;
import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.process.Http;
import dev.ledgerline.check.process.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Copies the row table's log, and notes when each of its data files leaves the store. Used by one thread at a time. */
final class Watcher {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path folder;
    private final Target target;
    private final Recorder recorder;
    private final Set<String> present = ConcurrentHashMap.newKeySet();
    private long version;
    private int turn;

    Watcher(LocalCluster cluster, Recorder recorder) {
        this.folder = cluster.folderOf(RowTable.NAME);
        this.target = cluster.target(RowTable.NAME);
        this.recorder = recorder;
    }

    /** Says whether a coordinator answered. */
    boolean follow() throws IOException, InterruptedException {
        String url = target.coordinator(turn++) + "/v1/tables/" + RowTable.NAME + "/changes?from=" + version;
        List<JsonNode> lines = JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(Http.get(url, target.tokens().read()).orElse(""))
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
                version = commit.path("version").asLong();
                long time = Instant.parse(commit.path("time").asText()).toEpochMilli() * 1000;
                recorder.add(new RowVersion(version, time, commit.path("author").asText(), adds, removes));
                present.addAll(adds);
                commit = line.path("commit");
                adds.clear();
                removes.clear();
            }
        }
        return true;
    }

    /** May run beside {@link #follow}. */
    void survey() {
        for (String path : List.copyOf(present)) {
            if (!Files.exists(folder.resolve(path))) {
                present.remove(path);
                recorder.add(new Gone(recorder.now(), path));
            }
        }
    }
}
