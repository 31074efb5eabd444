package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * In format 2 the tables of a name shared one log. A drop left a hold, which keeps the dropped table's part of that log
 * for its retention, so that a bucket can be set back to before the drop. A hold names the highest floor that is
 * allowed until some time.
 */
final class Format2Holds {
    private static final String FOLDER = "holds/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{12})-(\\d{1,18})");

    private Format2Holds() {}

    /** Reads nothing once the floor has passed the earlier tables. */
    static long highestFloor(TableLog table, TableState state) {
        if (!table.binding().placement().isInPlace() || state.upkeep().cleanup().floorSlot() > state.createdSlot()) {
            return Long.MAX_VALUE;
        }
        long nowSeconds = table.clock().earliestMillis() / 1000;
        return Listing.of(table.storage().store(), FOLDER)
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .filter(hold -> Long.parseLong(hold.group(2)) > nowSeconds)
                .mapToLong(hold -> Long.parseLong(hold.group(1)))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
