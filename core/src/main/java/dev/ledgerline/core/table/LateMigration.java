package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a record to a table that a command of format 1 or 2 has created after the {@link Migration}. A copy, which may be
 * unfinished, gets none: it has reached the store later than its log says that it was created, or than its original.
 */
record LateMigration(Store root, Catalog catalog, UnnamedLogs logs) {
    private static final Logger LOG = LoggerFactory.getLogger(LateMigration.class);

    /** From dating a slot to storing it, with the store's rounding. */
    private static final long LONGEST_WRITE_MILLIS = 2000;

    /** For a name without a record. Returns whether it has one now. */
    boolean adopt(String name) {
        try {
            long markedMillis = new FolderLogs(root.under(name)).hasOldLog()
                    ? catalog.markedMillis().orElse(-1)
                    : -1;
            TableState end = markedMillis < 0
                    ? null
                    : logs.endOf(name, Placement.inPlace(name)).orElse(null);
            if (end == null
                    || !end.exists()
                    || !wasCreatedHere(name, end, markedMillis)
                    || !isWholeVersion(name, end)
                    || liesBesideItsOriginal(name, end)) {
                return false;
            }
            catalog.publish(null, CatalogRecord.inPlace(name, end.id()));
            LOG.info("The catalog now names the folder {}, which an earlier release has created.", name);
            return true;
        } catch (LedgerlineException e) {
            LOG.debug("The folder {} is not migrated: {}", name, e.detail());
            return false;
        }
    }

    private boolean wasCreatedHere(String name, TableState end, long markedMillis) {
        Placement placement = Placement.inPlace(name);
        Log log = logs.open(name, placement).log();
        long createdMillis = log.require(end.createdSlot()).timeMillis();
        return createdMillis >= markedMillis
                && Math.abs(arrivalMillis(placement.logFolder(root), log.nameOf(end.createdSlot())) - createdMillis)
                        <= LONGEST_WRITE_MILLIS;
    }

    /** An import has one commit, so what lacks that or its runs is under way, or half a copy. */
    private boolean isWholeVersion(String name, TableState end) {
        Runs runs = logs.open(name, Placement.inPlace(name)).storage().runs();
        try {
            end.layout().runs().map(runs::open).forEach(run -> IntStream.range(0, run.partCount())
                    .forEach(run::part));
        } catch (CorruptException absent) {
            return false;
        }
        return end.version() > 0;
    }

    private boolean liesBesideItsOriginal(String name, TableState end) {
        String creation = logs.open(name, Placement.inPlace(name)).log().nameOf(end.createdSlot());
        byte[] bytes = logFolderOf(name).read(creation);
        long arrivedMillis = arrivalMillis(logFolderOf(name), creation);
        return root.folders("").stream()
                .filter(other -> Catalog.isName(other) && !other.equals(name))
                .filter(other -> Arrays.equals(logFolderOf(other).read(creation), bytes))
                .anyMatch(twin -> {
                    long twinMillis = arrivalMillis(logFolderOf(twin), creation);
                    return twinMillis == arrivedMillis ? isLonger(twin, end) : twinMillis < arrivedMillis;
                });
    }

    private boolean isLonger(String name, TableState than) {
        return logs.endOf(name, Placement.inPlace(name))
                .filter(end -> end.slot() > than.slot())
                .isPresent();
    }

    private Store logFolderOf(String name) {
        return Placement.inPlace(name).logFolder(root);
    }

    /** A copy can keep a file's date, but not that of its inode. */
    private static long arrivalMillis(Store folder, String name) {
        if (!folder.location().startsWith("/")) {
            return folder.storedMillis(name).orElse(0);
        }
        Path file = Path.of(folder.location(), name);
        try {
            return ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
        } catch (IOException failure) {
            throw StoreException.failed("read", file.toString(), failure);
        }
    }
}
