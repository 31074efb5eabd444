package dev.ledgerline.spark.transaction.provenance;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;

/**
 * Tells apart the programs of one Spark application. Each client's session of a Spark Connect server is one, with the
 * streams that it starts. All other sessions are the application's own, since they can hand each other rows. Thread-safe.
 */
final class Programs {
    /** Spark Connect tags the thread of each request so, and a stream's thread inherits the tag. */
    private static final Pattern CLIENT =
            Pattern.compile("SparkConnect_OperationTag_(User_[^,]*_Session_[^,]*)_Operation_");

    private final Program application = new Program("");
    private final Map<SparkSession, Program> clients = new WeakHashMap<>();

    Program application() {
        return application;
    }

    /** For a thread that works for {@code session}. */
    Program running(SparkSession session) {
        return of(session, session.sparkContext().getJobTags().mkString(","));
    }

    /** For work that had these job tags. A query that reads a cache plans no scan, so the listener may be first to ask. */
    synchronized Program of(SparkSession session, String tags) {
        Matcher client = CLIENT.matcher(tags);
        if (client.find() && !clients.containsKey(session)) {
            String id = client.group(1);
            clients.put(
                    session,
                    clients.values().stream()
                            .filter(known -> known.id().equals(id))
                            .findAny()
                            .orElseGet(() -> new Program(id)));
        }
        return clients.getOrDefault(session, application);
    }
}
