package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.PathRules;
import dev.ledgerline.core.action.RunFit;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Effort;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks runs that were written elsewhere, before they are trusted like the coordinator's own. */
public final class Handles {
    private static final Logger LOG = LoggerFactory.getLogger(Handles.class);

    /** A merge of the keys of this many runs still fits the smallest memory budget. */
    public static final int MAX_RUNS = 2048;

    /** A task's adds and its removes. */
    private static final int RUNS_READ_AHEAD = 2;

    private Handles() {}

    /** Waits for the store in place of {@link #accept}, as far as a task's result goes. Leaves all refusals to that. */
    public static void fetch(Storage storage, byte[] handle) {
        try {
            List<RunRef> runs = Change.fromBytes(handle)
                    .runs()
                    .filter(run -> !run.isInline())
                    .limit(storage.runs().isCached() ? RUNS_READ_AHEAD : 0)
                    .toList();
            storage.fetchSideBySide(runs.size(), i -> storage.runs().fetchIfSmall(runs.get(i)));
        } catch (LedgerlineException e) {
            LOG.debug("Not fetching a handle's runs ahead: {}", e.detail());
        }
    }

    /** Decodes a client's handle, and checks every sum and path of the runs that it names, and that they fit the table. */
    public static Change accept(Storage storage, TableState state, byte[] handle) {
        try {
            Change change = Change.fromBytes(handle);
            List<RunRef> runs = change.runs().toList();
            if (runs.size() > MAX_RUNS) {
                throw LedgerlineException.tooLarge("A handle names at most " + MAX_RUNS + " runs.");
            }
            runs.stream().limit(RUNS_READ_AHEAD).forEach(storage.runs()::readAhead);
            for (RunRef run : runs) {
                if (run.id().bornSlot() > state.slot()) {
                    throw LedgerlineException.badRequest(
                            "Run " + run.id() + " names a slot that the log has not reached.");
                }
            }
            storage.resources().cores().inTurn(Effort.bulk(), () -> {
                check(storage, new RunFit(state.definition()), change);
                return change;
            });
            return new Change(
                    renamed(storage, change.adds()),
                    renamed(storage, change.removes()),
                    change.dataChange(),
                    change.digest());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }

            throw new LedgerlineException(ErrorCode.BAD_REQUEST, "The handle cannot be used. " + e.detail(), e);
        }
    }

    private static void check(Storage storage, RunFit fit, Change change) {
        List<RunRef> runs = change.runs().toList();
        runs.forEach(run -> storage.runs().open(run).verify(storage.resources().cores()::yieldToUrgent));
        change.adds().forEach(run -> fit.checkStreams(storage.runs().open(run)));
        readPaths(storage, runs, "The handle", (entry, run) -> {
            PathRules.check(entry.pathBytes(), entry.pathLength());
            if (run < change.adds().size()) {
                fit.checkEntry(entry);
            }
        });
    }

    /** Refuses them as a bad request if two of the runs hold one path. */
    public static void requireDistinctPaths(Storage storage, List<RunRef> runs, String what) {
        readPaths(storage, runs, what, (entry, run) -> {});
    }

    public static LedgerlineException namedTwice(String what, EntryCursor entry) {
        return LedgerlineException.badRequest(
                what + " names the path " + entry.path() + " twice. Nothing was written.");
    }

    /**
     * A name may enter the log only once. An inline run is cheap to give a new one; for the others see
     * {@link SingleUse}.
     */
    private static List<RunRef> renamed(Storage storage, List<RunRef> runs) {
        return runs.stream()
                .map(run -> run.isInline()
                        ? Objects.requireNonNull(RunMerger.merge(
                                storage.openWhole(List.of(run)),
                                storage.runs(),
                                run.id().bornSlot(),
                                ChangeBuilder.INLINE_LIMIT_BYTES,
                                Duplicates.REFUSE,
                                MemoryBudget.Use.COMMIT,
                                Cores.Priority.BULK))
                        : run)
                .toList();
    }

    private static void readPaths(Storage storage, List<RunRef> runs, String what, ObjIntConsumer<EntryCursor> check) {
        long bytes = PathSet.readAheadBytes(storage, runs.size());
        try (Reservation unused =
                storage.resources().memory().reserve(MemoryBudget.Use.COMMIT, "checking paths", bytes)) {
            KeyMerge paths = new KeyMerge(storage.openWhole(runs), bytes);
            while (paths.advance()) {
                if (paths.sameAsPrevious()) {
                    throw namedTwice(what, paths.cursor());
                }
                check.accept(paths.cursor(), paths.source());
            }
        }
    }
}
