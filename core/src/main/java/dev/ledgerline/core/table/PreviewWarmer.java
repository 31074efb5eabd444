package dev.ledgerline.core.table;

import dev.ledgerline.core.replay.CompactionPolicy;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.upkeep.Compactor.Lane;
import dev.ledgerline.core.upkeep.Previews;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches and indexes the {@link Previews} of one of the sequencer's lanes. One thread at a time. */
final class PreviewWarmer {
    private final TableLog table;
    private final Storage storage;
    private final Planner planner;
    private final Router router;
    private final Lane lane;
    private final String self;
    private @Nullable RunId ready;
    private boolean holding;
    private long nextVisitNanos;

    PreviewWarmer(TableLog table, Planner planner, Router router, Lane lane, String self) {
        this.table = table;
        this.storage = table.storage();
        this.planner = planner;
        this.router = router;
        this.lane = lane;
        this.self = self;
        this.nextVisitNanos = storage.platform().nanoTime();
    }

    /** Returns whether there was a run to prepare. */
    boolean runDue(TableState state) {
        if (storage.platform().nanoTime() - nextVisitNanos < 0) {
            return false;
        }
        Request.Answer answer =
                isCompactionDue(state) ? router.tryAsk(state, new Request.Preview(self, lane, ready)) : null;
        RunRef run = answer == null ? null : answer.run();
        if (run == null) {
            nextVisitNanos = storage.platform().nanoTime() + Previews.ASK_EVERY.toNanos();
            if (holding && (answer == null || (ready != null && state.files().holds(ready)))) {
                hold(List.of());
            }
            return false;
        }
        ready = run.id();
        hold(List.of(run));
        Runnable pause = pauseFor(run);
        storage.runs().fetchEntriesInTurn(run, pause);
        Indexing.ahead(storage, planner, state, List.of(storage.runs().open(run)), pause);
        return true;
    }

    /** At full speed, all followers together can fill a store's network, and the log's writes queue behind them. */
    private Runnable pauseFor(RunRef run) {
        if (!storage.store().isRemote() || run.parts() == 1) {
            return () -> {};
        }
        Pace pace = new Pace(storage.platform());
        // The results of an open merge wait for this same thread.
        return () -> pace.endStep(table.head().peek().merges().isEmpty());
    }

    /** This process can tell as well as the sequencer, and so an idle table costs no calls. */
    private boolean isCompactionDue(TableState state) {
        return CompactionPolicy.forFiles(state.files(), id -> true).stream()
                .mapToLong(
                        inputs -> inputs.stream().mapToLong(LiveRun::liveRows).sum())
                .anyMatch(rows -> rows >= Previews.FEWEST_ROWS && Lane.of(rows) == lane);
    }

    private void hold(List<RunRef> runs) {
        Warmer.hold(storage, "preview " + lane, runs);
        holding = !runs.isEmpty();
    }
}
