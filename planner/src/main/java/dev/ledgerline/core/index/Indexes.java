package dev.ledgerline.core.index;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexes of all of a process's tables. Those of a large run lie beside it in the store, and those of a small
 * one on the local disk. Thread-safe.
 */
public final class Indexes {
    /** Each coordinator indexes a smaller run in less time than it would take to fetch the indexes. */
    public static final int FEWEST_STORED_ROWS = 16_384;

    /** A smaller run is read as quickly as an index is searched. */
    private static final int FEWEST_ROWS = 512;

    /** Copies of indexes leave this part of the disk to the paths of new runs, which commits need. */
    private static final int SHARE_FOR_NEW_RUNS = 16;

    private static final Duration LATELY = Duration.ofSeconds(5);

    private record Key(RunId run, FacetStreams column, String location) {}

    /** What the last look found. */
    private record Known(@Nullable ColumnIndex index) {}

    private final Resources resources;
    private final Store local;

    /** By the location of the table's runs. */
    private final Map<String, Demand> demands = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .<String, Demand>build()
            .asMap();

    private volatile long suspectsUntilNanos;

    public Indexes(Resources resources) {
        this.resources = resources;
        this.local = new LocalIndexStore(resources.disk());
        this.suspectsUntilNanos = resources.platform().nanoTime();
    }

    public static boolean isWorthIndexing(RunRef run) {
        return !run.isInline() && run.rows() >= FEWEST_ROWS;
    }

    public static boolean areStored(RunRef run) {
        return !run.isInline() && run.rows() >= FEWEST_STORED_ROWS;
    }

    /** Gathers what plans want of the runs in {@code store}, for as long as the caller keeps the result. */
    public Demand watch(Store store, Supplier<List<FacetStreams>> indexed) {
        Demand demand = new Demand(indexed);
        demands.put(store.location(), demand);
        return demand;
    }

    /** Null if nobody watches the table of this stored run. */
    public @Nullable Demand demandOf(Run run) {
        return demands.get(run.location());
    }

    /** The index if it is open and sound. Does not wait. */
    public @Nullable ColumnIndex find(Run run, FacetStreams column) {
        return isWorthIndexing(run.ref()) ? soundOf(resources.cache().peek(keyOf(run, column))) : null;
    }

    /** Whether the last {@link #open} is still remembered, whatever it found. */
    public boolean isKnown(Run run, FacetStreams column) {
        return resources.cache().glance(keyOf(run, column)) != null;
    }

    /** Whether a plan has lately come across an index that {@link #isSuspect}. */
    public boolean hasSuspects() {
        return resources.platform().nanoTime() - suspectsUntilNanos < 0;
    }

    /**
     * Copies this member's share of an index to the local disk. Returns false if it is absent, or there is no room.
     *
     * @param copies how many members should keep each piece
     */
    public boolean keepLocally(Run run, FacetStreams column, int copies) {
        ColumnIndex index = isKnown(run, column) ? find(run, column) : open(run, column);
        long headroomBytes = resources.disk().capBytes() / SHARE_FOR_NEW_RUNS;
        return index != null
                && index.keepLocally(new CachedObject.Share(run.ref().id().toString(), copies, headroomBytes));
    }

    /** Whether a search has met damage, which {@link #check} deals with. */
    public boolean isSuspect(Run run, FacetStreams column) {
        Known known = resources.cache().glance(keyOf(run, column));
        return known != null && known.index != null && known.index.isDamaged();
    }

    /** Looks for an index that is not open yet, with one request at most. A damaged head is deleted. */
    public @Nullable ColumnIndex open(Run run, FacetStreams column) {
        ColumnIndex open = find(run, column);
        if (open != null) {
            return open;
        }
        try {
            return remember(run, column, read(run, column));
        } catch (CorruptException e) {
            check(run, column);
            return find(run, column);
        }
    }

    /** A remote head is copied to the local disk, so that no plan waits for the store because memory was short. */
    private @Nullable ColumnIndex read(Run run, FacetStreams column) {
        String name = ColumnIndex.headName(run.ref().id(), column);
        Store home = homeOf(run);
        byte[] head = home.isRemote() ? local.read(name) : null;
        if (head == null) {
            head = home.read(name);
            if (head != null && home.isRemote()) {
                copyHead(name, head);
            }
        }
        return head == null ? null : new ColumnIndex(run.ref(), column, home, head);
    }

    private void copyHead(String name, byte[] head) {
        try {
            local.create(name, ByteBuffer.wrap(head));
        } catch (LedgerlineException noRoom) {
            // The store is asked again.
        }
    }

    /**
     * Reads all of an index past every cache, and deletes it if it is damaged, so that it can be built again.
     *
     * @return the damage, or null if the index is sound or absent
     */
    public @Nullable CorruptException check(Run run, FacetStreams column) {
        String name = ColumnIndex.headName(run.ref().id(), column);
        Store home = homeOf(run);
        if (home.isRemote()) {
            local.delete(List.of(name));
        }
        byte[] head = null;
        ColumnIndex index = null;
        try {
            head = home.read(name);
            if (head != null) {
                index = new ColumnIndex(run.ref(), column, home, head);
                index.verify();
            }
            remember(run, column, index);
            return null;
        } catch (CorruptException damage) {
            remember(run, column, null);
            if (head != null && !Arrays.equals(head, home.read(name))) {
                // It has lapsed meanwhile, or another process has replaced it.
                return null;
            }
            if (index == null) {
                home.delete(List.of(name));
            } else {
                index.delete();
            }
            Demand demand = demandOf(run);
            if (demand != null && areStored(run.ref())) {
                demand.noteLost(column);
            }
            return damage;
        }
    }

    /** Those indexes of a run that are open here, and that each process would otherwise build for itself. */
    public IndexBundle bundleOf(Run run, List<FacetStreams> columns) {
        Map<String, byte[]> objects = new LinkedHashMap<>();
        for (FacetStreams column : areStored(run.ref()) ? List.<FacetStreams>of() : columns) {
            ColumnIndex index = find(run, column);
            for (String name : index == null ? List.<String>of() : index.objectNames()) {
                byte[] content = local.read(name);
                if (content == null) {
                    return IndexBundle.EMPTY;
                }
                objects.put(name, content);
            }
        }
        return new IndexBundle(objects);
    }

    /** Takes a small run's index from a bundle, if it is there. The head comes last, as it does from a builder. */
    void adopt(Run run, FacetStreams column, IndexBundle bundle) {
        String headName = ColumnIndex.headName(run.ref().id(), column);
        byte[] head = bundle.objects.get(headName);
        if (head == null) {
            return;
        }
        ColumnIndex index = new ColumnIndex(run.ref(), column, local, head);
        for (String name : index.head.pieces.names()) {
            byte[] piece = bundle.objects.get(name);
            if (piece == null) {
                throw CorruptException.missing(name);
            }
            local.create(name, ByteBuffer.wrap(piece));
        }
        local.create(headName, ByteBuffer.wrap(head));
        remember(run, column, index);
    }

    /** Frees the memory and the local disk that an index takes. */
    public void forget(Run run, FacetStreams column) {
        ColumnIndex index = find(run, column);
        List<String> names =
                index == null ? List.of(ColumnIndex.headName(run.ref().id(), column)) : index.objectNames();
        resources.cache().remove(keyOf(run, column));
        names.forEach(homeOf(run)::distrust);
        local.delete(names);
    }

    @Nullable
    ColumnIndex remember(Run run, FacetStreams column, @Nullable ColumnIndex index) {
        resources.cache().put(keyOf(run, column), new Known(index), index == null ? 0 : index.retainedBytes());
        return index;
    }

    Store homeOf(Run run) {
        return areStored(run.ref()) ? run.store() : local;
    }

    private static Key keyOf(Run run, FacetStreams column) {
        return new Key(run.ref().id(), column, run.location());
    }

    private @Nullable ColumnIndex soundOf(@Nullable Known known) {
        ColumnIndex index = known == null ? null : known.index;
        if (index != null && index.isDamaged()) {
            suspectsUntilNanos = resources.platform().nanoTime() + LATELY.toNanos();
            return null;
        }
        return index;
    }
}
