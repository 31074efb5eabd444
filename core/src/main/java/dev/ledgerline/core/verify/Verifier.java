package dev.ledgerline.core.verify;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.core.action.ActionDigest;
import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.disk.SpillOverlay;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.write.commit.ClaimCopies;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Checks a table's stored objects, and its checkpoints against its log. */
public final class Verifier {
    private static final int ATTEMPTS = 6;

    private final TableLog table;
    private final Storage storage;
    private final Log log;
    private final Roots roots;
    private final ObjectCheck found;

    /** A replay that goes around damage may fold commits into runs of its own. */
    private final SpillOverlay overlay;

    private final Storage scratch;

    /** Has a log and roots of its own, since the table's answer from their caches. */
    private Verifier(TableLog table, Planner planner, Spill spill) {
        this.table = table;
        this.storage = table.storage();
        this.log = new Log(storage, table.binding());
        table.head().peek().chain().inform(log.terms());
        this.roots = new Roots(storage, log);
        this.found = new ObjectCheck(storage, planner, log, roots);
        this.overlay = new SpillOverlay(storage.store(), spill);
        this.scratch = new Storage(overlay, new Runs(overlay, storage.resources()), storage.resources());
    }

    /**
     * Replays from the oldest root. What cleanup deletes meanwhile is no damage, so if that overtakes the replay, it is
     * done again from nearer the end of the log.
     */
    public static VerifyReport verify(TableLog table, Planner planner) {
        try {
            return verifyServed(table, planner);
        } catch (CorruptException loss) {
            if (!table.head().isStopped()) {
                throw loss;
            }
            TableState last = table.head().peek();
            return new VerifyReport(last.version(), last.files().liveFiles(), 0, List.of(loss.detail()));
        }
    }

    private static VerifyReport verifyServed(TableLog table, Planner planner) {
        for (int attempt = 0; attempt < ATTEMPTS; ) {
            TableState logged = table.current();
            TableState head = table.versions().owed(logged);
            long startSlot = head.slot() - ((head.slot() - head.firstSlot()) >> attempt);
            VerifyReport report;
            try (Spill spill = table.storage().resources().disk().newSpill()) {
                report = new Verifier(table, planner, spill).run(head, startSlot);
            }
            if (report.problems().isEmpty() && startSlot == head.firstSlot()) {
                table.versions().foundWhole(head);
            }
            TableState now = table.current();
            if (report.problems().isEmpty() || table.versions().owed(now).firstSlot() == head.firstSlot()) {
                return report;
            }
            attempt += now.firstSlot() == logged.firstSlot() ? 0 : 1;
        }
        throw LedgerlineException.busy(
                "Cleanup kept overtaking the check of " + table.name() + ". Lengthen its retention.");
    }

    private VerifyReport run(TableState head, long startSlot) {
        found.layout(head.layout());
        found.check(() -> {
            if (head.layout().keys().stream().anyMatch(keys -> LastingKeys.tellsOfLoss(storage, keys))) {
                found.report(
                        "The store has lost old idempotency keys of this table. No file is affected, but a keyed"
                                + " write that states neither a position nor its age gets `corrupt`. Ledgerline's clients state them.");
            }
        });
        ClaimCopies copies = new ClaimCopies(storage);
        head.layout()
                .claims()
                .forEach(claim -> found.check(() -> copies.problems(claim).forEach(found::report)));
        found.roots(head, startSlot);
        found.check(found::lastCopies);
        head.merges().forEach(merge -> found.merge(merge, head.definition()));
        AtomicBoolean hasLostSlot = new AtomicBoolean();
        found.slots(head, startSlot, loss -> {
            if (!hasLostSlot.getAndSet(true)) {
                table.versions().giveUpIfUnneeded(loss, head);
            }
        });
        if (!hasLostSlot.get()) {
            found.check(() -> compareWithReplay(head, startSlot));
        }
        return new VerifyReport(head.version(), head.files().liveFiles(), found.objects(), found.problems());
    }

    /** Where every run of the replays so far can be read. The table's own storage is faster. */
    private Storage readable() {
        return overlay.hasWritten() ? scratch : storage;
    }

    /**
     * Replays in legs, so that memory is bounded and nothing has to be written. Where a leg ends, it is compared with
     * the state that a read would get, and that state begins the next leg.
     */
    private void compareWithReplay(TableState head, long startSlot) {
        History history = new History(scratch, log, roots);
        Set<RunId> avoided = new HashSet<>();
        TableState start = history.rootAtOrBefore(head, startSlot);
        while (true) {
            try {
                TableState replayed = new History(readable(), log, roots).legByPath(start, head);
                boolean isLast = replayed.version() >= head.version();
                TableState served = isLast ? head : history.replayTo(head, replayed.version(), avoided);
                compare(served.files(), replayed.files(), served.version());
                if (isLast) {
                    return;
                }
                start = served;
            } catch (CorruptException e) {
                // Damage that reads of older versions find a way around is no problem.
                RunId id = RunId.ofObject(e.objectName());
                if (id == null || !avoided.add(id)) {
                    throw e;
                }
                start = history.replayTo(head, start.version(), avoided);
            }
        }
    }

    private void compare(Snapshot served, Snapshot replayed, long version) {
        if (!digest(served, replayed).equals(digest(replayed, served))) {
            found.report("The checkpoint gives " + served.liveFiles() + " files at version " + version
                    + ", and a replay of the log " + replayed.liveFiles() + " that are not all the same.");
        }
    }

    /**
     * A sum over the adds, statistics included, leaving out the runs that {@code other} has with the same dead rows.
     */
    private ActionsDigest digest(Snapshot files, Snapshot other) {
        List<LiveRun> runs =
                files.runs().stream().filter(run -> !isIn(other, run)).toList();
        List<PartOfRun> parts = runs.stream()
                .flatMap(run -> IntStream.range(0, run.ref().parts()).mapToObj(part -> new PartOfRun(run, part)))
                .toList();
        Storage source = readable();
        LongAdder sum = new LongAdder();
        new Readers(storage.resources())
                .forEach(
                        parts,
                        part -> RowSteps.forEach(source.open(part.run()), part.number(), batch -> {
                            sum.add(ActionDigest.ofAdds(batch));
                            storage.resources().cores().yieldToUrgent();
                        }));
        long count = runs.stream().mapToLong(run -> source.open(run).liveRows()).sum();
        return new ActionsDigest(count, sum.sum());
    }

    private boolean isIn(Snapshot other, LiveRun run) {
        LiveRun twin = other.find(run.id());
        return twin != null && twin.dead().all(readable()).equals(run.dead().all(readable()));
    }

    private record PartOfRun(LiveRun run, int number) {}

    private record ActionsDigest(long count, long sum) {}
}
