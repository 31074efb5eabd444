package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.FindingsCount;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.snapshot.NamedRuns;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks a commit's paths up on the coordinator that receives it, which leaves the sequencer only the newest runs to ask.
 * So that work scales with the coordinators, and each of them is in practice when its turn to sequence comes.
 *
 * <p>It decides nothing. Where it has no findings, or meets any trouble, the sequencer does it all. Thread-safe.
 */
final class EarlyLookup {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyLookup.class);

    /** What a message between coordinators has room for beside a commit's actions. */
    private static final long MAX_BYTES = 256 << 10;

    private final TableLog table;
    private final Storage storage;
    private final FindingsCount count;
    private final Predicate<RunId> isAtHand;
    private volatile @Nullable AtHand atHand;

    private record AtHand(long slot, NamedRuns files) {}

    EarlyLookup(TableLog table, Predicate<RunId> isAtHand, FindingsCount count) {
        this.table = table;
        this.storage = table.storage();
        this.isAtHand = isAtHand;
        this.count = count;
    }

    /** Asks only the runs that are at hand, so that a coordinator with a cold disk delays no commit. */
    @Nullable
    Findings ofCommit(Change change) {
        TableState state = table.head().peek();
        if (state.sequencerAddress().isEmpty() || table.head().leads(state)) {
            return null;
        }
        try {
            Findings findings = new Resolution(storage, change).findIn(runsAtHand(state).files);
            if (findings.bytes() <= MAX_BYTES) {
                return findings;
            }
        } catch (LedgerlineException e) {
            LOG.debug("Leaving the look-ups to the sequencer: {}", e.detail());
        }
        count.noteLost();
        return null;
    }

    /** A busy table has a long tail to pass over, and many commits for each slot. */
    private AtHand runsAtHand(TableState state) {
        AtHand known = atHand;
        if (known == null || known.slot != state.slot()) {
            known = new AtHand(state.slot(), atHandAmong(state.files().refs()));
            atHand = known;
        }
        return known;
    }

    /** A merge's results are on the disk long before they are known as live runs. */
    private NamedRuns atHandAmong(List<RunRef> runs) {
        return new NamedRuns(runs.stream()
                .filter(run -> !run.isInline()
                        && (isAtHand.test(run.id()) || storage.runs().open(run).isSmallAndKept()))
                .toList());
    }
}
