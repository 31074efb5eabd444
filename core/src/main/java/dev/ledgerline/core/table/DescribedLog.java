package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.Set;

/** Reads a version from the log that a coordinator has described. It needs no right to the store's catalog. */
public final class DescribedLog {
    private DescribedLog() {}

    public static View read(String name, TableInfo described, Resources resources) {
        int slash = described.location().lastIndexOf('/');
        String metadata = described.location() + "/" + Placement.METADATA;
        Placement placement = new Placement(
                described.location().substring(slash + 1),
                described.logLocation().substring(metadata.length()).replace("/", ""));
        TableLog log = new UnnamedLogs(Stores.open(described.location().substring(0, slash), resources), resources)
                .open(name, placement);
        TableState newest = log.history().newest(List.of(), Set.of());
        if (!newest.exists() || !newest.id().equals(described.id())) {
            throw LedgerlineException.notFound("The table " + name + " has been dropped or replaced.");
        }
        return View.of(newest, log.at(newest, described.version()), log.storage());
    }
}
