package dev.ledgerline.bench.rig;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;

/** What a table takes in its store just now, and the most that one of its coordinators takes. */
public record Footprint(long objects, long storedBytes, long logBytes, long residentBytes, long localDiskBytes) {
    public static Footprint of(Cluster cluster, Workspace workspace) {
        Store folder = Stores.open(workspace.storeForWatching()).under(workspace.location());
        StoreCensus census = new StoreCensus(folder);
        return new Footprint(
                census.objects(),
                census.storedBytes(""),
                census.storedBytes("_ledgerline/"),
                cluster.residentBytes(),
                cluster.localDiskBytes());
    }
}
