package dev.ledgerline.core.log.replay;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;

/** Finds how far a log had got that may be damaged or gone, by its roots, its milestones and its last slots. */
public final class HighestVersion {
    private HighestVersion() {}

    public static long of(Store logFolder, Log log, Roots roots) {
        long highest = Math.max(
                roots.newestFirst().findFirst().map(RootName::version).orElse(0L),
                log.milestones().reach().highestVersion());
        Deque<String> last = new ArrayDeque<>();
        Listing.of(logFolder, SlotName.FOLDER)
                .filter(object -> SlotName.parse(object).isPresent())
                .forEachOrdered(object -> {
                    last.addLast(object);
                    if (last.size() > 2 * Log.MAX_IN_FLIGHT) {
                        last.removeFirst();
                    }
                });
        // A fence may not know the version that it follows, and a damaged slot does not tell.
        for (String object : last) {
            try {
                Slot slot = Envelope.SLOT.read(logFolder, object, Slot.class);
                highest = Math.max(highest, slot == null ? 0 : slot.version());
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
            }
        }
        return highest;
    }
}
