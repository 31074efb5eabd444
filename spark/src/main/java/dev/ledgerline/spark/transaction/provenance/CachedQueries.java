package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.Trees;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.CacheManager;
import org.apache.spark.sql.execution.CachedData;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.collection.Seq;

/** Finds the query whose rows a cache's RDD holds. Its lineage leaves out what was broadcast. */
public final class CachedQueries {
    private final Set<CacheManager> managers = Collections.newSetFromMap(new WeakHashMap<>());

    synchronized void watch(SparkSession session) {
        managers.add(session.sharedState().cacheManager());
    }

    synchronized Optional<LogicalPlan> heldBy(int rdd) {
        return managers.stream()
                .flatMap(manager -> entries(manager).stream())
                .filter(entry -> isHeldBy(entry, rdd))
                .map(CachedData::plan)
                .findFirst();
    }

    /** Whether the whole table is cached as this very object, which Spark then uses in place of the newest version. */
    public static boolean pins(LedgerlineTable table) {
        return entries(SparkSession.active().sharedState().cacheManager()).stream()
                .anyMatch(entry -> Trees.withoutAliases(entry.plan()) instanceof DataSourceV2Relation cached
                        && table.isItself(cached.table()));
    }

    private static List<CachedData> entries(CacheManager manager) {
        return Trees.list((Seq<?>) field(manager, "cachedData")).stream()
                .map(CachedData.class::cast)
                .toList();
    }

    /** Spark's own getter would run the query of a cache that is still empty. */
    private static boolean isHeldBy(CachedData entry, int rdd) {
        return field(entry.cachedRepresentation().cacheBuilder(), "_cachedColumnBuffers") instanceof RDD<?> rows
                && rows.id() == rdd;
    }

    private static Object field(Object owner, String name) {
        try {
            return FieldUtils.readField(owner, name, true);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
