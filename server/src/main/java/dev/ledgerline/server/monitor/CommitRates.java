package dev.ledgerline.server.monitor;

import dev.ledgerline.api.Sequencing;
import dev.ledgerline.core.table.TableStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How fast the tables grow. A coordinator follows every log, so it knows this also of a table that it has only just
 * taken over. One thread samples, and any may read.
 */
public final class CommitRates {
    /** Of the newest second. A pause for a merge or a takeover does not make a busy table look idle. */
    private static final double WEIGHT = 0.25;

    private Map<String, Rate> rates = Map.of();
    private volatile Sequencing sequencing = Sequencing.NONE;

    private record Rate(long version, double perSecond) {
        Rate after(long newVersion) {
            return new Rate(newVersion, perSecond + WEIGHT * (Math.max(0, newVersion - version) - perSecond));
        }
    }

    /** To be called once a second. */
    public void sample(List<TableStatus> tables) {
        Map<String, Rate> next = new HashMap<>();
        double here = 0;
        double everywhere = 0;
        for (TableStatus table : tables) {
            Rate rate = rates.getOrDefault(table.name(), new Rate(table.version(), 0))
                    .after(table.version());
            next.put(table.name(), rate);
            here += table.leading() ? rate.perSecond : 0;
            everywhere += rate.perSecond;
        }
        rates = next;
        sequencing = new Sequencing(Math.round(here), Math.round(everywhere));
    }

    public Sequencing sequencing() {
        return sequencing;
    }
}
