package dev.ledgerline.core.scan.index;

import dev.ledgerline.core.scan.interval.FacetStreams;
import dev.ledgerline.core.scan.interval.Stem;
import dev.ledgerline.core.store.CacheFile;
import dev.ledgerline.core.store.Resources;
import org.jspecify.annotations.Nullable;

/** Finds and builds the indexes on the local disk. Thread-safe. */
public final class Indexes {
    private final Resources resources;

    public Indexes(Resources resources) {
        this.resources = resources;
    }

    public @Nullable ColumnIndex find(Section section, FacetStreams streams) {
        if (!section.isWorthIndexing()) {
            return null;
        }
        IndexKey key = IndexKey.of(section, streams);
        ColumnIndex index = resources.cache().peek(key);
        if (index != null && !index.file.isGone()) {
            return index;
        }
        CacheFile file = resources.disk().findCacheFile(key.fileName());
        index = file == null ? null : ColumnIndex.open(key, Stem.of(streams, section.run()), file);
        if (index != null) {
            resources.cache().put(key, index, index.retainedBytes());
        }
        return index;
    }

    /**
     * Builds the index unless it exists. Does nothing if the disk has no room for it.
     *
     * @param betweenSlices called every few milliseconds; it may pause the build, or end it by throwing
     */
    void build(Section section, FacetStreams streams, Workspace workspace, long mostBytes, Runnable betweenSlices) {
        if (!section.isWorthIndexing() || find(section, streams) != null) {
            return;
        }
        IndexKey key = IndexKey.of(section, streams);
        Workspace.Batch batch = workspace.batchFor(section, streams, mostBytes);
        CacheFile file = resources.disk().newCacheFile();
        boolean kept = false;
        try {
            kept = new IndexBuilder(section, key, file, batch, betweenSlices).build() && file.keepAs(key.fileName());
        } finally {
            if (!kept) {
                file.delete();
            }
        }
    }
}
