package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds and builds the indexes on the local disk. Thread-safe. */
public final class Indexes {
    private static final String WHAT = "building a column index";

    private final Resources resources;
    private final WorkingSet workingSet;
    private final Store home;
    private final Set<IndexKey> building = ConcurrentHashMap.newKeySet();

    public Indexes(Resources resources) {
        this.resources = resources;
        this.workingSet = new WorkingSet(resources.platform(), resources.disk());
        this.home = new LocalIndexStore(resources.disk(), workingSet::noteUse);
    }

    public @Nullable ColumnIndex find(Section section, FacetStreams streams) {
        if (!section.isWorthIndexing()) {
            return null;
        }
        IndexKey key = IndexKey.of(section, streams);
        ColumnIndex known = resources.cache().peek(key);
        if (known != null && !known.isDamaged()) {
            return known;
        }
        ColumnIndex index = open(section.run().ref(), streams);
        if (index != null && known != null && index.objectNames().equals(known.objectNames())) {
            index.delete();
            return null;
        }
        if (index != null) {
            resources.cache().put(key, index, index.retainedBytes());
        }
        return index;
    }

    private @Nullable ColumnIndex open(RunRef run, FacetStreams streams) {
        try {
            return ColumnIndex.open(run, streams, home);
        } catch (CorruptException damaged) {
            home.delete(List.of(damaged.objectName()));
            return null;
        }
    }

    /**
     * Builds the index unless it exists or is being built. Does nothing if the disk has no room for it.
     *
     * @param betweenSlices called every few milliseconds; it may pause the build, or end it by throwing
     */
    void build(Section section, FacetStreams streams, long mostBytes, Runnable betweenSlices) {
        IndexKey key = IndexKey.of(section, streams);
        if (section.isWorthIndexing()
                && find(section, streams) == null
                && workingSet.hasRoomFor(section)
                && building.add(key)) {
            try (Reservation memory = reserve(section.rows(), mostBytes)) {
                IndexBuilder.build(section.run(), streams, home, memory, resources, betweenSlices);
            } finally {
                building.remove(key);
            }
        }
    }

    /** The plans that hold their share may be the very ones that wait for this index. */
    private Reservation reserve(int rows, long mostBytes) {
        long least = IndexBuilder.leastBytes(rows);
        long wanted = Math.max(least, Math.min(mostBytes, IndexBuilder.usefulBytes(rows)));
        Reservation ample = resources.memory().tryReserve(Use.PLAN, WHAT, wanted);
        return ample != null ? ample : resources.memory().reserve(Use.MAINTENANCE, WHAT, least);
    }
}
