package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.FindingsCount;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.snapshot.Findings;
import dev.ledgerline.core.log.snapshot.NamedRuns;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.prefetch.RunKeeper;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.KeyRuns;
import dev.ledgerline.core.write.commit.WriteOutcome;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does a commit's look-ups on the coordinator that receives it: its paths among the files, its adds among the removal records
 * and vacuum's claims, and its keys among the receipts. That leaves the sequencer only the newest runs to ask.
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
    private final RunKeeper keeper;
    private volatile @Nullable AtHand atHand;

    private record AtHand(long slot, NamedRuns files, NamedRuns records, KeyRuns keys) {}

    EarlyLookup(TableLog table, RunKeeper keeper, FindingsCount count) {
        this.table = table;
        this.storage = table.storage();
        this.keeper = keeper;
        this.count = count;
    }

    /** Asks only the runs that are at hand, so that a coordinator with a cold disk delays no commit. */
    @Nullable
    Findings ofCommit(CommitRequest commit) {
        TableState state = table.head().peek();
        if (state.sequencerAddress().isEmpty() || table.head().leads(state)) {
            return null;
        }
        try {
            Resolution paths = new Resolution(storage, commit.change());
            Supplier<Findings> search = () -> find(commit, paths, runsAtHand(state));
            Findings findings = paths.isSmall() ? storage.resources().cores().inTurn(search) : search.get();
            if (findings.bytes() <= MAX_BYTES) {
                return findings;
            }
        } catch (LedgerlineException e) {
            LOG.debug("Leaving the look-ups to the sequencer: {}", e.detail());
        }
        count.noteLost();
        return null;
    }

    private Findings find(CommitRequest commit, Resolution paths, AtHand runs) {
        try {
            // The sequencer gets it as checked, and then looks for its refusals too.
            return paths.findIn(runs.files, runs.records)
                    .with(WriteOutcome.keysAbsentFrom(runs.keys, table, commit.checkedAt(runs.slot)));
        } catch (CorruptException damage) {
            // A table can go on for long with damaged records. Any other damage shows again.
            return paths.findIn(runs.files, NamedRuns.NONE);
        }
    }

    /** A busy table has a long tail to pass over, and many commits for each slot. */
    private AtHand runsAtHand(TableState state) {
        AtHand known = atHand;
        if (known == null || known.slot != state.slot()) {
            Layout layout = state.layout();
            Stream<RunRef> records = Stream.concat(
                    layout.removals().stream().map(DatedRun::ref),
                    layout.claims().stream().map(Claim::ref));
            known = new AtHand(
                    state.slot(),
                    new NamedRuns(state.files().refs().stream()
                            .filter(run -> isAtHand(run, keeper::isLocal))
                            .toList()),
                    new NamedRuns(records.filter(run -> isAtHand(run, keeper::hasRecords))
                            .toList()),
                    KeyRuns.of(layout.keys().stream()
                            .filter(run -> isAtHand(run.ref(), keeper::hasRecords))
                            .toList()));
            atHand = known;
        }
        return known;
    }

    /** A merge's results are on the disk long before they are known as live runs. */
    private boolean isAtHand(RunRef run, Predicate<RunId> isFetched) {
        return !run.isInline()
                && (isFetched.test(run.id()) || storage.runs().open(run).isSmallAndKept());
    }
}
