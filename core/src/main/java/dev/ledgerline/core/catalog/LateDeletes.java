package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;

/** A store that was emptied by hand gives its folders out again, while deletes of their last tables may be on their way. */
public final class LateDeletes {
    /** Its date is that of the catalog's first table. */
    private static final String BEGUN = Catalog.FOLDER + "_begun";

    private LateDeletes() {}

    /** Returns once all deletes from before this catalog have {@linkplain Store#deletesExpireAfter expired}. */
    public static void outwait(Store root, Platform platform) {
        long lastsMillis = root.deletesExpireAfter().toMillis();
        if (lastsMillis == 0) {
            return;
        }
        if (root.size(BEGUN) < 0) {
            Envelope.WITNESS.create(root, BEGUN, "");
        }
        long begunMillis = root.storedMillis(BEGUN).orElse(Long.MAX_VALUE);
        long ageMillis = Math.max(0, root.clockMillis(Catalog.FOLDER).orElse(0) - begunMillis);
        if (ageMillis < lastsMillis) {
            platform.sleep(Duration.ofMillis(lastsMillis - ageMillis));
        }
    }
}
