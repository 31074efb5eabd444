package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Stem;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds and builds the indexes on the local disk. Thread-safe. */
public final class Indexes {
    private final Resources resources;
    private final WorkingSet workingSet;
    private final Set<IndexKey> building = ConcurrentHashMap.newKeySet();

    public Indexes(Resources resources) {
        this.resources = resources;
        this.workingSet = new WorkingSet(resources.platform(), resources.disk());
    }

    public @Nullable ColumnIndex find(Section section, FacetStreams streams) {
        if (!section.isWorthIndexing()) {
            return null;
        }
        IndexKey key = IndexKey.of(section, streams);
        ColumnIndex index = resources.cache().peek(key);
        if (index != null && !index.file.isGone()) {
            workingSet.noteUse(index.file);
            return index;
        }
        CacheFile file = resources.disk().findCacheFile(key.fileName());
        index = file == null ? null : ColumnIndex.open(key, Stem.of(streams, section.run()), file, cacheBytes());
        if (index != null) {
            workingSet.noteUse(index.file);
            resources.cache().put(key, index, index.retainedBytes());
        }
        return index;
    }

    /**
     * Builds the index unless it exists or is being built. Does nothing if the disk has no room for it.
     *
     * @param betweenSlices called every few milliseconds; it may pause the build, or end it by throwing
     */
    void build(Section section, FacetStreams streams, Workspace workspace, long mostBytes, Runnable betweenSlices) {
        if (!section.isWorthIndexing() || find(section, streams) != null || !workingSet.hasRoomFor(section)) {
            return;
        }
        IndexKey key = IndexKey.of(section, streams);
        if (building.add(key)) {
            try {
                write(section, key, workspace, mostBytes, betweenSlices);
            } finally {
                building.remove(key);
            }
        }
    }

    private void write(Section section, IndexKey key, Workspace workspace, long mostBytes, Runnable betweenSlices) {
        FacetStreams streams = key.streams();
        Workspace.Batch batch = workspace.batchFor(section, streams, mostBytes);
        CacheFile draft = newFile(key);
        CacheFile regrouped = newFile(key);
        CacheFile kept = null;
        try {
            BatchWriter writer = new BatchWriter(key, draft, batch, betweenSlices);
            if (new IndexBuilder(section, key, writer, batch, betweenSlices).build()) {
                ColumnIndex scattered = writer.batches() > Regrouper.MOST_TOLERATED_BATCHES
                        ? ColumnIndex.open(key, Stem.of(streams, section.run()), draft, cacheBytes())
                        : null;
                boolean improved = scattered != null
                        && new Regrouper(scattered, batch, betweenSlices)
                                .writeTo(new BatchWriter(key, regrouped, batch, betweenSlices));
                kept = keep(improved ? regrouped : draft, key);
            }
        } finally {
            for (CacheFile file : List.of(draft, regrouped)) {
                if (!file.equals(kept)) {
                    file.delete();
                }
            }
        }
    }

    private long cacheBytes() {
        return resources.cache().capacityBytes();
    }

    private CacheFile newFile(IndexKey key) {
        return resources.disk().newCacheFile(LocalFolder.INDEXES, key.run().toString());
    }

    private @Nullable CacheFile keep(CacheFile file, IndexKey key) {
        workingSet.noteUse(file);
        return file.keepAs(key.fileName()) ? file : null;
    }
}
