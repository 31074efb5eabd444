package dev.ledgerline.core.upkeep;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.replay.Relayout;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Puts rewritten runs into the log, unless cleanup or another rewrite got there first. */
final class Adoption implements Proposal {
    private static final long QUICK_ROWS = 256;

    private final List<Entry> before;
    private final Relayout relayout;
    private final Predicate<TableState> stillWanted;
    private boolean fits = true;

    private Adoption(List<Entry> before, Relayout relayout, Predicate<TableState> stillWanted) {
        this.before = before;
        this.relayout = relayout;
        this.stillWanted = stillWanted;
    }

    /**
     * Returns whether it was adopted. After any other outcome {@code relayout} is spent, and cleanup takes its objects.
     */
    static boolean submit(TableLog table, Relayout relayout, Predicate<TableState> stillWanted) {
        return new Adoption(List.of(), relayout, stillWanted).submitTo(table);
    }

    /** Logs {@code before} in the same slot, whether or not {@code relayout} is adopted. */
    static boolean submitAfter(TableLog table, List<Entry> before, Relayout relayout) {
        return new Adoption(before, relayout, state -> true).submitTo(table);
    }

    static boolean submit(TableLog table, Relayout relayout) {
        return submit(table, relayout, state -> true);
    }

    private boolean submitTo(TableLog table) {
        table.sequencer().submit(this);
        return fits;
    }

    @Override
    public boolean isUpkeep() {
        return true;
    }

    @Override
    public void prepare(TableState recent) {
        fits = fits && relayout.catchUp(recent);
    }

    @Override
    public boolean isPreparedFor(TableState draft) {
        return !fits || relayout.rowsBehind(draft) <= QUICK_ROWS;
    }

    @Override
    public List<Entry> decide(TableState draft) {
        fits = fits
                && relayout.bornSlot() >= draft.upkeep().cleanup().horizonSlot()
                && !draft.upkeep().hasDiverged()
                && stillWanted.test(draft)
                && relayout.catchUp(draft);
        return fits
                ? Stream.concat(before.stream(), relayout.entries().stream()).toList()
                : before;
    }
}
