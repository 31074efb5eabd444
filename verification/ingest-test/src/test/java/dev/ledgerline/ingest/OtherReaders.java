package dev.ledgerline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Trino, Spark, a Spark stream and Polars, as the module's script {@code run} has built and installed them. */
final class OtherReaders {
    private static final String JDK_25 = "ingest.jdk25";
    private static final Path TRINO = Path.of("../../trino/target").toAbsolutePath();

    private static final String TRINO_TALLY = """
            SELECT array_join(array_agg(line), ' ') FROM (
              SELECT format('%s,%s,%s', source, count(*), count(DISTINCT id) FILTER (WHERE id < EVENTS
                AND day = date_add('day', id % 2, DATE '1970-01-01') AND ok = (id % 2 = 0) AND tiny = id % 100
                AND small = id % 1000 AND whole = id AND ratio * 2 = id AND kg * 4 = id AND fee * 100 = id
                AND seen = date_add('millisecond', id, TIMESTAMP '1970-01-01 00:00:00.000000 UTC')
                AND clock = date_add('millisecond', id, TIMESTAMP '1970-01-01 00:00:00.000000')
                AND from_utf8(seal) = CAST(id AS varchar) AND box.width = id AND tags = ARRAY[source]
                AND extras = MAP(ARRAY['k'], ARRAY[id]))) AS line
              FROM ledger.default.events GROUP BY source)""";

    private final Site site;
    private final String coordinators;
    private final String events;
    private final Program stream;

    /** Starts the stream. */
    OtherReaders(Site site, String coordinators, int events) throws IOException {
        this.site = site;
        this.coordinators = coordinators;
        this.events = Integer.toString(events);
        stream = site.start("stream", python("follow"));
    }

    static boolean areWanted() {
        return System.getProperty(JDK_25) != null;
    }

    Program stream() {
        return stream;
    }

    void assertEachTallies(List<String> sent) throws IOException, InterruptedException {
        site.stop(stream);
        assertThat(site.file("copy/checkpoint/commits/1"))
                .as("The stream's progress between kills")
                .exists();
        for (String reader : List.of("trino", "spark", "stream", "polars")) {
            String output = site.run(reader.equals("trino") ? trino() : python(reader));
            assertThat(output.replaceFirst("(?s).*answer: ", "").strip().split(" ", -1))
                    .as(reader)
                    .containsExactlyInAnyOrderElementsOf(sent);
            System.out.println(reader + " gave the " + events + " events of each of " + sent.size() + " writers.");
        }
    }

    private ProcessBuilder python(String kind) {
        return Site.python(
                "reader.py",
                kind,
                events,
                coordinators,
                site.file("copy").toString(),
                System.getProperty("ingest.spark"));
    }

    private ProcessBuilder trino() throws IOException {
        List<String> requests = Stream.of(
                        "CREATE CATALOG ledger USING ledgerline WITH (\"ledgerline.coordinator\" = '" + coordinators
                                + "')",
                        TRINO_TALLY.replace("EVENTS", events))
                .map(sql ->
                        new ObjectMapper().valueToTree(List.of("query", sql)).toString())
                .toList();
        return new ProcessBuilder(System.getProperty(JDK_25) + "/bin/java", "@" + TRINO.resolve("shell.arguments"))
                .redirectInput(Files.write(site.file("requests"), requests).toFile());
    }
}
