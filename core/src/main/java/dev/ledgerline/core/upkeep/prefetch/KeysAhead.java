package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings key indexes to the local disk. A plan by key reads a page at a random place in every run, so without them it waits
 * for the slowest of dozens of requests. They are larger than all else, so they come last and leave room.
 */
final class KeysAhead {
    private static final Logger LOG = LoggerFactory.getLogger(KeysAhead.class);
    private static final int OBJECTS_AT_ONCE = 16;
    private static final int OBJECTS_PER_ROUND = 48;

    /** Of the spill cap. A small index saves a plan as many requests as a large one, so it may take more. */
    private static final int HELD_PERCENT_FOR_LARGE = 60;

    private static final int HELD_PERCENT_FOR_SMALL = 70;

    private record KeyObject(RunRef run, int number) {}

    private KeysAhead() {}

    /** Fetches those of the first few runs, and returns of how many. */
    static int fetchSome(Storage storage, List<RunRef> wanted, int copies) {
        List<KeyObject> round = new ArrayList<>();
        int taken = 0;
        for (RunRef run : wanted) {
            if (taken > 0 && round.size() + run.keyObjects() > OBJECTS_PER_ROUND) {
                break;
            }
            IntStream.range(0, run.keyObjects()).forEach(number -> round.add(new KeyObject(run, number)));
            taken++;
        }
        IoClass.FILL_AHEAD.run(() -> storage.resources()
                .cores()
                .forEachBlocking(round, OBJECTS_AT_ONCE, object -> fetch(storage, object, copies)));
        return taken;
    }

    private static void fetch(Storage storage, KeyObject object, int copies) {
        LocalDisk disk = storage.resources().disk();
        int percent = object.run.keyObjects() == 1 ? HELD_PERCENT_FOR_SMALL : HELD_PERCENT_FOR_LARGE;
        try {
            if ((copies == 1 ? disk.shareBytes() : disk.heldBytes()) < disk.capBytes() / 100 * percent) {
                storage.runs()
                        .open(object.run)
                        .keys()
                        .keepLocally(object.number, object.run.id().toString(), copies);
            }
        } catch (CorruptException e) {
            // It may have been cleaned up by now. Whoever needs the object deals with its loss.
            LOG.debug("Not fetching ahead: {}", e.detail());
        }
    }
}
