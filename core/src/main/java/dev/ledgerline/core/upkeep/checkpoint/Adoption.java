package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Relayout;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.function.Predicate;

/** Puts rewritten runs into the log, unless cleanup or another rewrite got there first. */
public final class Adoption implements Proposal {
    private static final long QUICK_ROWS = 256;

    private final TableLog table;
    private final List<Relayout> relayouts;
    private final Predicate<TableState> stillWanted;
    private boolean fits = true;

    private Adoption(TableLog table, List<Relayout> relayouts, Predicate<TableState> stillWanted) {
        this.table = table;
        this.relayouts = relayouts;
        this.stillWanted = stillWanted;
    }

    /**
     * Returns whether they were adopted, which is all or none. After any other outcome they are spent, and cleanup takes
     * their objects.
     */
    public static boolean submit(TableLog table, List<Relayout> relayouts, Predicate<TableState> stillWanted) {
        Adoption adoption = new Adoption(table, relayouts, stillWanted);
        table.sequencer().submit(adoption);
        return adoption.fits;
    }

    @Override
    public boolean isUpkeep() {
        return true;
    }

    @Override
    public void prepare(TableState recent) {
        fits = fits && catchUp(recent);
    }

    @Override
    public boolean isPreparedFor(TableState draft) {
        return !fits
                || relayouts.stream()
                                .mapToLong(relayout -> relayout.rowsBehind(draft))
                                .sum()
                        <= QUICK_ROWS;
    }

    @Override
    public List<Entry> decide(TableState draft) {
        long horizonSlot = draft.upkeep().cleanup().horizonSlot();
        fits = fits
                && relayouts.stream().allMatch(relayout -> relayout.bornSlot() >= horizonSlot)
                && !draft.upkeep().hasDiverged()
                && stillWanted.test(draft)
                && catchUp(draft);
        return fits
                ? relayouts.stream()
                        .flatMap(relayout -> relayout.entries().stream())
                        .toList()
                : List.of();
    }

    private boolean catchUp(TableState state) {
        return Relayout.applyAll(relayouts, state, table.storage()) != null;
    }
}
