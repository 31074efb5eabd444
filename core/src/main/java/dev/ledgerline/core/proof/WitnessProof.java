package dev.ledgerline.core.proof;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.proof.TermProof.Purpose;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.tenure.Panel;
import dev.ledgerline.core.tenure.RecentCheck;
import java.time.Duration;
import java.util.Objects;

/**
 * Proves the reads of one term at its sequencer, without waiting for the store. The witnesses answer for a takeover, and the
 * store's own proof, which must be recent, for damage. A read that either leaves in doubt asks the store. Thread-safe.
 */
public final class WitnessProof {
    /** Longer than a call between coordinators that are not paused. */
    private static final Duration HEAD_START = Duration.ofMillis(4);

    private final Panel panel;
    private final TermProof store;
    private final IoScheduler io;
    private final RecentCheck recent;
    private final SharedRead<Long> rounds;

    public WitnessProof(Panel panel, TermProof store, IoScheduler io, Platform platform) {
        this.panel = panel;
        this.store = store;
        this.io = io;
        this.recent = new RecentCheck(platform);
        this.rounds = io.share(panel::vouchesFor, Objects::equals);
    }

    /** Only while the sequencer has sent nothing that ends its term, since that would leave no record. */
    public Proving begin(Claim claim) {
        if (panel.isSeated() && recent.holds()) {
            SharedRead.Wait vouched = io.newWait(SharedRead.Haste.RELAYED)
                    .require(rounds, claim.term().term());
            recent.renewIfDue(() -> store.begin(Purpose.READ, claim).await());
            return new Proving(vouched, () -> vouched.awaitOr(HEAD_START, () -> store.begin(Purpose.READ, claim)));
        }
        RecentCheck.Start start = recent.start();
        SharedRead.Wait asked = store.begin(Purpose.READ, claim);
        return new Proving(asked, () -> {
            boolean holds = asked.await();
            recent.end(start, holds);
            return holds;
        });
    }
}
