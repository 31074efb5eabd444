package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sort.Change;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stored run from entering the log twice. Cleanup takes a run that compaction has released to be dead for good,
 * so a handle that was committed again would lose its files. A handle's inline runs get new ids, and are
 * known by their old ones.
 *
 * <p>The first to offer a run leaves a mark with the table's version. No commit of the run can be earlier, so only the
 * log from there on has to be searched, which the first time is next to nothing. Not thread-safe.
 */
public final class SingleUse {
    private static final String SUFFIX = "use";
    private static final String COMMITS = "commits";

    private final TableLog table;
    private final List<RunId> runs;
    private long checkedVersion = -1;
    private boolean used;
    /** The log that would tell is gone. */
    private boolean outdated;

    /** Its owner is a task of a merge, or {@link #COMMITS}. */
    public record Mark(@Tag("o") String owner, @Tag("v") long version) {}

    /** @param handedIn the ids that its inline runs had in a handle, if it came as one */
    public SingleUse(TableLog table, Change change, @Nullable List<RunId> handedIn) {
        this.table = table;
        this.runs = usedUp(change, handedIn);
    }

    /** Gives the runs of a result to that task for good. */
    public static void reserveForTask(Storage storage, Change result, List<RunId> handedIn, RunId merge, int task) {
        Mark own = new Mark(merge + "/" + task, 0);
        if (!markAll(storage, usedUp(result, handedIn), own).stream().allMatch(own::equals)) {
            throw used();
        }
    }

    /** A mark outlives its run, until the run is too old to be accepted anyway. */
    public static boolean isMark(String objectName) {
        return objectName.endsWith("." + SUFFIX);
    }

    public static LedgerlineException used() {
        return LedgerlineException.badRequest(
                "This handle was used before, for another commit or task. Nothing was written.");
    }

    public boolean isNeeded() {
        return !runs.isEmpty();
    }

    public long versionsBehind(TableState state) {
        return isNeeded() && !used && !outdated ? state.version() - checkedVersion : 0;
    }

    /** Marks the runs if that is still to do, and searches the commits up to {@code state}. */
    public void advance(TableState state) {
        if (isNeeded() && checkedVersion < 0) {
            Queue<Mark> marks = markAll(table.storage(), runs, new Mark(COMMITS, state.version()));
            used = marks.stream().anyMatch(mark -> !mark.owner().equals(COMMITS));
            checkedVersion = marks.stream().mapToLong(Mark::version).min().orElseThrow();
        }
        if (versionsBehind(state) <= 0) {
            return;
        }
        if (checkedVersion + 1 < state.oldestVersion()) {
            outdated = true;
            return;
        }
        table.versions().forEach(state, checkedVersion, state.version(), commit -> {
            used |= !Collections.disjoint(usedUp(commit.change(), commit.handedIn()), runs);
            checkedVersion = commit.version();
        });
    }

    /** Refuses a second use. The commit must come first in the slot of {@code draft}. */
    public void require(TableState draft) {
        if (isNeeded()) {
            advance(draft.beforeThisSlot());
        }
        if (used) {
            throw used();
        } else if (outdated) {
            throw tooOld();
        }
    }

    private static LedgerlineException tooOld() {
        return LedgerlineException.busy("Cleanup has passed these runs. Nothing was written. Send the actions again.");
    }

    private static Queue<Mark> markAll(Storage storage, List<RunId> runs, Mark own) {
        Queue<Mark> marks = new ConcurrentLinkedQueue<>();
        storage.resources().cores().forEachBlocking(runs.size(), i -> marks.add(mark(storage, runs.get(i), own)));
        return marks;
    }

    private static Mark mark(Storage storage, RunId run, Mark own) {
        String name = run.objectName(SUFFIX);
        Mark first = Envelope.USE.create(storage.store(), name, own)
                ? own
                : Envelope.USE.read(storage.store(), name, Mark.class);
        if (first == null) {
            throw tooOld();
        }
        return first;
    }

    private static List<RunId> usedUp(Change change, @Nullable List<RunId> handedIn) {
        Stream<RunId> stored = change.runs().filter(run -> !run.isInline()).map(RunRef::id);
        return (handedIn == null ? stored : Stream.concat(stored, handedIn.stream())).toList();
    }
}
