package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;

/** Proposes a fill that something overtakes between its preparation and its turn. */
public final class OvertakenFill {
    private OvertakenFill() {}

    public static void submit(TableLog table, RunRef filled, long readVersion, Runnable overtaker) {
        FillProposal fill = new FillProposal(table, filled, readVersion);
        fill.prepare(table.head().peek());
        overtaker.run();
        table.sequencer().submit(Proposal.of(recent -> {}, fill));
    }
}
