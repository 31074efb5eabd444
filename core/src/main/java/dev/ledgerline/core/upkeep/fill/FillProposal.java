package dev.ledgerline.core.upkeep.fill;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Puts a worker's entries into the log, without those whose paths a commit has named since the job began. Up to a recent
 * state it finds those commits in the log. From there to the draft, they show as rows that have died. Not thread-safe.
 */
final class FillProposal implements Proposal {
    private static final long QUICK_ROWS = 256;

    private final TableLog table;
    private final Storage storage;
    private final RunRef filled;
    private final PathSet paths;

    /** The rows of {@link #filled} that commits up to {@link #checkedVersion} have named. */
    private final RoaringBitmap outdated = new RoaringBitmap();

    private long checkedVersion;

    /** Where the other paths were live at that version. */
    private List<Rows> originals = List.of();

    /** @param readVersion at which the entries were live */
    FillProposal(TableLog table, RunRef filled, long readVersion) {
        this.table = table;
        this.storage = table.storage();
        this.filled = filled;
        this.paths = PathSet.of(storage, List.of(filled));
        this.checkedVersion = readVersion;
    }

    @Override
    public void prepare(TableState recent) {
        // The slow look-ups come first, so that little happens between the state that counts and the draft.
        paths.liveRowsIn(recent.files());
        TableState head = table.head().peek();
        originals = List.of();
        if (checkedVersion < head.oldestVersion()) {
            return;
        }
        table.versions().forEach(head, checkedVersion, head.version(), commit -> {
            if (!commit.killed().isEmpty()) {
                outdated.or(PathSet.of(storage, commit.change().runs().toList()).rowsIn(filled));
            }
            checkedVersion = commit.version();
        });
        PathSet named = new PathSet(storage, List.of(storage.openOnly(filled, outdated)));
        originals = without(
                paths.liveRowsIn(head.files()), head.files(), (run, rows) -> rows.andNot(named.rowsIn(run.ref())));
    }

    @Override
    public boolean isPreparedFor(TableState draft) {
        return areHeldBy(draft) && Rows.count(originals) - Rows.count(liveIn(draft.files())) <= QUICK_ROWS;
    }

    @Override
    public List<Entry> decide(TableState draft) {
        if (!areHeldBy(draft)
                || draft.upkeep().hasDiverged()
                || filled.id().bornSlot() < draft.upkeep().cleanup().horizonSlot()) {
            return List.of();
        }
        Snapshot files = draft.files();
        List<Rows> live = liveIn(files);
        List<Rows> died = without(originals, files, (run, rows) -> live.stream()
                .filter(some -> some.run().equals(run.id()))
                .forEach(some -> rows.andNot(some.rows())));
        RoaringBitmap dead =
                RoaringBitmap.or(outdated, new PathSet(storage, files.openOnly(died, storage)).rowsIn(filled));
        return live.isEmpty()
                ? List.of()
                : List.of(new Entry.KeysFilled(new LiveRun(filled, DeadRows.NONE.plus(dead)), live));
    }

    private boolean areHeldBy(TableState draft) {
        return originals.stream().allMatch(rows -> draft.files().holds(rows.run()));
    }

    private List<Rows> liveIn(Snapshot files) {
        return without(originals, files, (run, rows) -> run.dead().mask(storage).removeFrom(rows));
    }

    private static List<Rows> without(List<Rows> all, Snapshot files, BiConsumer<LiveRun, RoaringBitmap> remove) {
        List<Rows> rest = new ArrayList<>();
        for (Rows some : all) {
            RoaringBitmap rows = some.rows().clone();
            remove.accept(Objects.requireNonNull(files.find(some.run())), rows);
            if (!rows.isEmpty()) {
                rest.add(new Rows(some.run(), rows));
            }
        }
        return rest;
    }
}
