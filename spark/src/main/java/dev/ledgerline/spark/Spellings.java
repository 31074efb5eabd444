package dev.ledgerline.spark;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * The names under which this application has reached each table, such as {@code ledger.t} and {@code ledger.default.t}.
 * Spark knows its caches by name, and after a write renews only those under the name that the write used. Thread-safe.
 */
public final class Spellings {
    private static final Map<String, Set<List<String>>> BY_TABLE_ID = new ConcurrentHashMap<>();

    private Spellings() {}

    static void note(String tableId, String catalog, Identifier name) {
        List<String> parts = Stream.of(Stream.of(catalog), Stream.of(name.namespace()), Stream.of(name.name()))
                .flatMap(part -> part)
                .toList();
        BY_TABLE_ID
                .computeIfAbsent(tableId, id -> ConcurrentHashMap.newKeySet())
                .add(parts);
    }

    /** After a write, for which Spark itself does enough if the table has had one name. */
    public static void renewCachesIfSeveral(TableRef table) {
        if (namesOf(table).size() > 1) {
            renewCaches(table);
        }
    }

    static void renewCaches(TableRef table) {
        SparkSession session = SparkSession.active();
        for (List<String> name : namesOf(table)) {
            session.sharedState().cacheManager().recacheTableOrView(session, Trees.seq(name), false);
        }
    }

    private static Set<List<String>> namesOf(TableRef table) {
        return BY_TABLE_ID.getOrDefault(table.id(), Set.of());
    }
}
