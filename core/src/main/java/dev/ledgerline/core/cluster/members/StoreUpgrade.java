package dev.ledgerline.core.cluster.members;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.FormatMark;
import dev.ledgerline.core.store.Store;
import java.util.List;

/** The operator's switch to format 5. It is one write, so any number may run at once, and stop anywhere. */
public final class StoreUpgrade {
    private StoreUpgrade() {}

    /**
     * Returns false if the store had been switched before.
     *
     * @param isForced whether to go on though coordinators of 0.4.0 are listed. That costs only their service
     */
    public static boolean run(Store root, boolean isForced) {
        FormatMark mark = new FormatMark(root);
        if (mark.exists()) {
            // Its writer may have died before it was durable.
            mark.create();
            return false;
        } else if (root.list(Catalog.FOLDER, "", 1).isEmpty()) {
            throw LedgerlineException.notFound(
                    root.location() + " has no catalog. Check the store's location."
                            + " A new store needs no upgrade, and one of release 0.3 or earlier must first be served by this release.");
        }
        List<String> older = isForced ? List.of() : new Roster(root).ofRelease04();
        if (!older.isEmpty() && !mark.exists()) {
            throw LedgerlineException.conflict(
                    ("The store lists coordinators of an earlier release, which would refuse its tables: %s. Nothing was written."
                                    + " Upgrade or stop them. One that has stopped is listed for ten more minutes, which --force ignores.")
                            .formatted(String.join(", ", older)),
                    0);
        }
        mark.create();
        return true;
    }
}
