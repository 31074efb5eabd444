package dev.ledgerline.core.cleanup;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.replay.Listing;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Ordinals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a dropped table's log for that table's retention, whatever has its name meanwhile, so that a backup can be set
 * back to before the drop. A hold names the highest floor that is allowed until some time. Thread-safe.
 */
public final class Holds {
    private static final String FOLDER = "holds/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{12})-(\\d{1,18})");

    private final TableLog table;

    public Holds(TableLog table) {
        this.table = table;
    }

    /** Comes before the drop of {@code state}. If that then fails, the hold keeps little that retention would not. */
    public void keep(TableState state) {
        // The root that replaces the log is written in the next round of cleanup.
        Duration period = state.definition().retention().plus(Cleaner.period(state.definition()));
        long untilSeconds = table.clock().latestMillis() / 1000 + period.toSeconds() + 1;
        String name = FOLDER + Ordinals.ascending(state.slot()) + "-" + untilSeconds;
        Envelope.FLOOR.create(table.storage().store(), name, state.slot());
    }

    /** Whether the floor may rise to {@code slot}. Deletes the holds that have ended. */
    boolean allow(long slot) {
        long nowSeconds = table.clock().earliestMillis() / 1000;
        boolean allowed = true;
        List<String> ended = new ArrayList<>();
        for (String name : Listing.of(table.storage().store(), FOLDER).toList()) {
            Matcher hold = NAME.matcher(name);
            if (hold.matches() && Long.parseLong(hold.group(2)) <= nowSeconds) {
                ended.add(name);
            } else if (hold.matches()) {
                allowed &= slot <= Long.parseLong(hold.group(1));
            }
        }
        if (!ended.isEmpty()) {
            table.storage().store().delete(ended);
        }
        return allowed;
    }
}
