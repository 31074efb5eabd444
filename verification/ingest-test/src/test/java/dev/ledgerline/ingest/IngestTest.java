package dev.ledgerline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stock writers append to one table on MinIO, while they and its sequencer are killed. The module's script {@code run}
 * adds the Python package's writers, automatic packing and {@link OtherReaders}.
 */
class IngestTest {
    static final int EVENTS_PER_SECOND = 20;

    private static final int ROUNDS = Integer.getInteger("ingest.rounds", 2);
    private static final int PYTHON_WRITERS = Integer.getInteger("ingest.python", 2);
    private static final int PACKAGE_WRITERS = Integer.getInteger("ingest.package", 0);
    private static final int ROUND_SECONDS = Integer.getInteger("ingest.roundSeconds", 20);
    private static final int START_SECONDS = 15;
    private static final int EVENTS = (START_SECONDS + ROUNDS * ROUND_SECONDS) * EVENTS_PER_SECOND;
    private static final String SEQUENCER = "sequencer";
    private static final String TABLE = "/v1/tables/events";

    private static final String DEFINITION = """
            {"schema":[{"name":"source","type":"string"},{"name":"id","type":"long","nullable":false},
              {"name":"day","type":"date"},{"name":"ok","type":"boolean"},{"name":"tiny","type":"byte"},
              {"name":"small","type":"short"},{"name":"whole","type":"integer"},{"name":"ratio","type":"float"},
              {"name":"kg","type":"double"},{"name":"fee","type":"decimal(12,2)"},{"name":"seen","type":"timestamp"},
              {"name":"clock","type":"timestamp_ntz"},{"name":"seal","type":"binary"},
              {"name":"box","type":{"type":"struct","fields":[{"name":"width","type":"long"}]}},
              {"name":"tags","type":{"type":"array","elementType":"string","containsNull":true}},
              {"name":"extras","type":{"type":"map","keyType":"string","valueType":"long","valueContainsNull":true}}],
             "partitionBy":["day"],"keyColumns":["id"],"properties":{"iceberg.appends":"true"}}""";

    /** For each source: its rows, and the distinct ids of those whose every value is the one that was sent. */
    private static final String TALLY = """
            SELECT source, count(*), count(DISTINCT id) FILTER (WHERE id < %d AND day = DATE '1970-01-01' + (id %% 2)::int
              AND ok = (id %% 2 = 0) AND tiny = id %% 100 AND small = id %% 1000 AND whole = id AND ratio * 2 = id
              AND kg * 4 = id AND fee * 100 = id AND epoch_ms(seen) = id AND epoch_ms(clock) = id
              AND decode(seal) = id::varchar AND box.width = id AND tags = [source] AND extras['k'] = id)
            FROM events GROUP BY source ORDER BY source""".formatted(EVENTS);

    private final Random random = new Random(Long.getLong("ingest.seed", 1));
    private final Map<String, Program> coordinators = new TreeMap<>();
    private final Map<String, Program> writers = new TreeMap<>();
    private final Map<String, Program> otherVictims = new TreeMap<>();

    @Test
    void exactlyTheEventsThatWereSentAreReadBack(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Site.assumeInstalled("minio");
        Site.assumeInstalled("pyiceberg");
        try (Site site = new Site(folder)) {
            Kafka kafka = new Kafka(site);
            startLedgerline(site);
            Program worker = site.start("worker", ledgerline("worker"));
            OtherReaders readers = OtherReaders.areWanted() ? new OtherReaders(site, urls(), EVENTS) : null;
            if (readers != null) {
                site.run(ledgerline("alter", "events", "--upkeep=auto"));
                otherVictims.put("worker", worker);
                otherVictims.put("stream", readers.stream());
            }
            FutureTask<Boolean> feed = new FutureTask<>(() -> {
                kafka.produce(EVENTS);
                return true;
            });
            new Thread(feed).start();
            startWriters(site, kafka);
            site.await(
                    "every writer's first commit",
                    () -> describe(site).path("epochs").size() >= writers.size());

            for (int round = 0; round < ROUNDS; round++) {
                killEachOnce(site, kafka);
            }
            site.await("the last events", () -> {
                kafka.restartFailedTasks();
                return feed.isDone()
                        && tally(site).stream()
                                        .filter(line -> Integer.parseInt(line.split(",", -1)[1]) >= EVENTS)
                                        .count()
                                == writers.size();
            });
            feed.get(1, TimeUnit.SECONDS);

            List<String> sent = writers.keySet().stream()
                    .map(source -> source + "," + EVENTS + "," + EVENTS)
                    .toList();
            assertThat(tally(site)).containsExactlyElementsOf(sent);
            if (readers != null) {
                readers.assertEachTallies(sent);
            }
            site.await(
                    "the files' keys",
                    () -> get(site, TABLE + "/keys").path("filesWithoutKeys").asLong(-1) == 0);
            assertThat(site.run(ledgerline("verify", "events", "--data"))).doesNotContain("not fit");
            System.out.println("Ingested: " + describe(site));
        }
    }

    private void startLedgerline(Site site) throws Exception {
        String store = site.startStore();
        for (String name : List.of("first", "second")) {
            String address = site.freeAddress();
            coordinators.put(
                    address,
                    site.start(
                            name,
                            new ProcessBuilder(
                                    Site.LAUNCHER,
                                    "coordinator",
                                    "--store=" + store,
                                    "--local-dir=" + site.file(name),
                                    "--listen=" + address)));
        }
        for (String address : coordinators.keySet()) {
            site.await("a coordinator", () -> site.send("GET", address + "/health", "")
                    .isPresent());
        }
        assertThat(site.send("PUT", anyCoordinator() + TABLE, DEFINITION)).isPresent();
    }

    private void startWriters(Site site, Kafka kafka) throws IOException {
        writers.put("kafka", kafka.startSink(site.catalog(anyCoordinator())));
        for (String sink : List.of("FlinkSink", "IcebergSink")) {
            // Flink's runtime jar has Iceberg's classes too, with other names for their libraries.
            ProcessBuilder job = Site.java(
                    "iceberg-(?!flink|aws-bundle).*",
                    FlinkJob.class.getName(),
                    sink,
                    "" + EVENTS,
                    site.file(sink).toString());
            site.catalog(anyCoordinator())
                    .forEach((name, value) -> job.command().addAll(List.of(name, value)));
            writers.put(sink, site.start(sink, job));
        }
        for (int i = 0; i < PYTHON_WRITERS; i++) {
            String catalog = new ObjectMapper().writeValueAsString(site.catalog(anyCoordinator()));
            String name = "python" + i;
            writers.put(name, site.start(name, Site.python("writer.py", name, "" + EVENTS, catalog)));
        }
        for (int i = 0; i < PACKAGE_WRITERS; i++) {
            String name = "package" + i;
            writers.put(name, site.start(name, Site.python("package_writer.py", name, "" + EVENTS, urls())));
        }
    }

    private void killEachOnce(Site site, Kafka kafka) throws Exception {
        List<String> victims = new ArrayList<>(writers.keySet());
        victims.addAll(otherVictims.keySet());
        victims.add(SEQUENCER);
        Collections.shuffle(victims, random);
        for (String victim : victims) {
            long due =
                    System.nanoTime() + random.nextLong(TimeUnit.SECONDS.toNanos(2L * ROUND_SECONDS) / victims.size());
            site.await("the next kill", () -> {
                kafka.restartFailedTasks();
                return System.nanoTime() - due >= 0;
            });
            if (victim.equals(SEQUENCER)) {
                site.await("a sequencer", () -> killSequencer(site));
            } else {
                Objects.requireNonNull(writers.getOrDefault(victim, otherVictims.get(victim)))
                        .kill();
            }
        }
    }

    private boolean killSequencer(Site site) throws Exception {
        Program sequencer =
                coordinators.get(describe(site).path(SEQUENCER).asText().replace("http://", ""));
        if (sequencer != null) {
            sequencer.kill();
            sequencer.revive();
        }
        return sequencer != null;
    }

    private List<String> tally(Site site) throws Exception {
        return site.run(ledgerline("query", TALLY, "--format=csv"))
                .lines()
                .skip(1)
                .toList();
    }

    private JsonNode describe(Site site) throws Exception {
        return get(site, TABLE);
    }

    /** Empty while no coordinator answers. */
    private JsonNode get(Site site, String path) throws Exception {
        String json = "{}";
        for (String address : coordinators.keySet()) {
            json = site.send("GET", address + path, "").orElse(json);
        }
        return new ObjectMapper().readTree(json);
    }

    /** The writers take turns. */
    private String anyCoordinator() {
        return List.copyOf(coordinators.keySet()).get(writers.size() % coordinators.size());
    }

    private ProcessBuilder ledgerline(String... arguments) {
        ProcessBuilder command = new ProcessBuilder(Site.LAUNCHER);
        command.command().addAll(List.of(arguments));
        command.command().add("--coordinator=" + urls());
        return command;
    }

    private String urls() {
        return "http://" + String.join(",http://", coordinators.keySet());
    }
}
