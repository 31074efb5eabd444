package dev.ledgerline.core.backup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.disk.SpillOverlay;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones.Milestone;
import dev.ledgerline.core.log.Reach;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.SlotSearch;
import dev.ledgerline.core.log.replay.HighestVersion;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Replay;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a log of any format straight from its folder, whether or not a catalog names it, and writes nothing there. */
final class StoredLog implements AutoCloseable {
    private final Store folder;
    private final String incarnation;
    private final Spill spill;
    private final Storage storage;
    private final Log log;
    private final Roots roots;
    private final History history;

    StoredLog(Sources.LogIn place, Resources resources) {
        this.folder = place.folder();
        this.incarnation = place.incarnation();
        this.spill = resources.disk().newSpill();
        // A replay that goes around damage folds commits into runs of its own.
        this.storage = Storage.in(new SpillOverlay(logFolder(folder, incarnation), spill), resources);
        this.log = new Log(
                storage,
                Binding.ofCopy(folder.location(), new Placement(folder.location(), incarnation), place.milestones()));
        this.roots = new Roots(storage, log);
        this.history = new History(storage, log, roots);
    }

    static Store logFolder(Store folder, String incarnation) {
        return folder.under(Placement.METADATA + (incarnation.isEmpty() ? "" : "/" + incarnation));
    }

    Storage storage() {
        return storage;
    }

    boolean isThere() {
        return new FolderLogs(folder).logs().contains(incarnation);
    }

    /** The state at the end of the log, which must have no hole. */
    TableState newest() {
        return history.newest(List.of(), Set.of());
    }

    /** Like {@link #newest}, but the log must also have all that its milestones, copies and notices of loss tell of. */
    TableState whole() {
        // They are read first, since the log may be in use.
        Reach reach = log.milestones().reach();
        Milestone reached = reach.confirmed().orElse(null);
        reach.lastCopies().forEach(this::standInIfAbsent);
        List<SlotId> missed = log.notices().list();
        TableState end = newest();
        if (reached != null
                && (reached.version() > end.version()
                        || end.digestAt(reached.slot()).orElse(reached.digest()) != reached.digest())) {
            throw log.lacks(reached.slotId());
        }
        for (SlotId slot : missed) {
            if (!log.holdsOrHasPassed(slot)) {
                throw log.lacks(slot);
            }
        }
        return end;
    }

    private void standInIfAbsent(SlotCopy copy) {
        if (storage.store().size(copy.slotName().objectName()) < 0
                && log.holds(copy.confirmed().slotId())) {
            byte[] bytes = log.milestones().read(copy);
            if (bytes != null) {
                log.standIn(copy, bytes);
            }
        }
    }

    /** As far as can be told, even if the log is damaged or gone. */
    long highestVersion() {
        return HighestVersion.of(storage.store(), log, roots);
    }

    /** The state before the first slot that is lost or damaged. */
    TableState beforeDamage() {
        TableState root = roots.newestFirst()
                .flatMap(name -> Stream.ofNullable(readIfSound(name)))
                .findFirst()
                .orElse(TableState.BLANK);
        Replay replay = new Replay(storage, log, Transitions.trusting(storage), root);
        try {
            log.terms().findLater();
            for (Slot slot = log.read(root.slot() + 1); slot != null; slot = log.read(slot.number() + 1)) {
                replay.tryNext(slot);
            }
            return replay.state();
        } catch (CorruptException damage) {
            return replay.state();
        }
    }

    /** A version that the log has, even if it is damaged further on. */
    TableImage imageAt(long version) {
        TableState head;
        try {
            head = newest();
        } catch (CorruptException damage) {
            head = beforeDamage();
            if (head.identity() == null || head.version() < version) {
                throw damage;
            }
        }
        Versions.requireReplayable(head, version);
        return imageAt(head, version);
    }

    TableImage imageAt(TableState head, long version) {
        // A seal leaves the files in the state, but a drop of format 1 or 2 clears them, and takes no version.
        boolean mayBeCleared =
                incarnation.isEmpty() && !head.exists() && head.files().liveFiles() == 0;
        boolean isHead = head.identity() == null || (head.version() == version && !mayBeCleared);
        TableState state = isHead ? head : history.replayTo(head, version, Set.of());
        if (state.identity() == null || (mayBeCleared && !state.exists())) {
            throw LedgerlineException.notFound("The log in " + folder.location() + " ends without a table.");
        }
        return TableImage.of(state);
    }

    /**
     * Hands over the commits that lead from one version to the other, and perhaps void ones too.
     *
     * @return false if the log no longer has them all, or has been set back since {@code from}
     */
    boolean forEachCommitBetween(TableImage from, TableImage to, Consumer<Entry.Commit> reader) {
        if (from.version() >= to.version()) {
            return from.version() == to.version() && from.timeMillis() == to.timeMillis();
        }
        TableState head = newest();
        if (from.version() < head.oldestVersion()
                || imageAt(head, from.version()).timeMillis() != from.timeMillis()) {
            return false;
        }
        AtomicLong reached = new AtomicLong();
        log.readFrom(
                SlotSearch.firstReaching(log, head.firstSlot(), head.slot(), Slot::version, from.version() + 1),
                head.slot(),
                slot -> {
                    slot.commits().stream()
                            .filter(commit -> commit.version() > from.version() && commit.version() <= to.version())
                            .forEach(reader);
                    reached.set(slot.number());
                    return true;
                });
        return reached.get() == head.slot();
    }

    private @Nullable TableState readIfSound(RootName name) {
        try {
            return roots.read(name);
        } catch (CorruptException e) {
            return null;
        }
    }

    @Override
    public void close() {
        spill.close();
    }
}
