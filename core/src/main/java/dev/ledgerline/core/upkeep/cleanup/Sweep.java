package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.SingleUse;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CheckedDelete;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** Deletes what lies below an announced floor. It can be cut short at any point and run again, by anyone. */
final class Sweep {
    private static final int SLOTS_AT_ONCE = 8192;
    private static final int DELETES_AT_ONCE = 1000;

    private final TableLog table;
    private final Store store;
    private final long floorSlot;

    Sweep(TableLog table, long floorSlot) {
        this.table = table;
        this.store = table.storage().store();
        this.floorSlot = floorSlot;
    }

    void run() {
        List<RootName> atOrBelow = table.roots()
                .newestFirst()
                .filter(root -> root.slot() <= floorSlot)
                .dropWhile(table.roots()::isStray)
                .toList();
        if (atOrBelow.isEmpty() || atOrBelow.get(0).slot() != floorSlot) {
            // A later cleanup has passed this floor.
            return;
        }
        TableState root = table.roots().read(atOrBelow.get(0));
        table.log().raiseFloor(floorSlot);
        delete(atOrBelow.stream().skip(1).map(RootName::objectName).toList(), root);
        List<SlotName> names = new ArrayList<>();
        // An undone term's folder lists before or behind the log's own for the same numbers.
        Listing.of(store, SlotName.FOLDER)
                .flatMap(name -> SlotName.parse(name).stream())
                .takeWhile(name -> isBefore(name, root.termOrdinal(), floorSlot + SlotName.SLOTS_PER_FOLDER))
                .filter(name -> !name.isFence() && isBefore(name, root.termOrdinal(), floorSlot))
                .forEachOrdered(name -> {
                    names.add(name);
                    if (names.size() == SLOTS_AT_ONCE) {
                        sweep(names, root);
                        names.clear();
                    }
                });
        sweep(names, root);
    }

    /** A slot with a higher number may be one that came too late for an earlier term. */
    static boolean isBefore(SlotName name, long ordinal, long slot) {
        return name.ordinal() < ordinal || (name.ordinal() == ordinal && name.number() < slot);
    }

    /** Objects go before the slots that released them, or a crash would forget them. */
    private void sweep(List<SlotName> names, TableState root) {
        Set<RunId> released = ConcurrentHashMap.newKeySet();
        Queue<String> slots = new ConcurrentLinkedQueue<>();
        table.storage().resources().cores().forEachBlocking(names.size(), i -> {
            String name = names.get(i).objectName();
            Slot slot;
            try {
                if (!table.log().listing().isInLog(names.get(i))) {
                    slots.add(name);
                    return;
                }
                slot = table.log().readStored(names.get(i).number());
            } catch (CorruptException e) {
                // It may be a fence of an earlier format, so it stays.
                return;
            }
            if (slot != null && !slot.isFence()) {
                List<RunId> runs = slot.entries().stream()
                        .flatMap(entry -> releasedBy(entry).stream())
                        .toList();
                if (!runs.isEmpty() && !mayBeVoid(slot)) {
                    released.addAll(runs);
                }
                slots.add(name);
            }
        });
        deleteObjects(root, released);
        delete(List.copyOf(slots), root);
    }

    /** Damage, or a late fence in a freed slot, can make a true slot seem void. Its runs then wait for the horizon. */
    private boolean mayBeVoid(Slot slot) {
        try {
            return table.log().isVoid(slot, 0);
        } catch (CorruptException e) {
            return true;
        }
    }

    private static List<RunId> releasedBy(Entry entry) {
        if (entry instanceof Entry.FilesRewritten rewritten) {
            return rewritten.released();
        } else if (entry instanceof Entry.RecordsRewritten rewritten) {
            return rewritten.inputs();
        } else if (entry instanceof Entry.Claimed claimed) {
            return claimed.consumed();
        }
        return List.of();
    }

    /**
     * An object that the floor's root does not name is garbage if the log released it earlier, or if it is too old to
     * have entered the log after that root.
     */
    private void deleteObjects(TableState root, Set<RunId> released) {
        Set<RunId> named = root.layout().named().collect(Collectors.toSet());
        long horizon = root.exists()
                ? Math.max(root.createdSlot(), root.upkeep().cleanup().horizonSlot())
                : root.slot();
        List<String> garbage = new ArrayList<>();
        for (Iterator<String> names = Listing.of(store, RunId.FOLDER).iterator(); names.hasNext(); ) {
            String name = names.next();
            RunId id = RunId.ofObject(name);
            if (id != null && id.bornSlot() >= floorSlot) {
                break;
            }
            if (id != null
                    && !named.contains(id)
                    && (id.bornSlot() < horizon || (released.contains(id) && !SingleUse.isMark(name)))) {
                garbage.add(name);
            }
            if (garbage.size() == DELETES_AT_ONCE) {
                delete(List.copyOf(garbage), root);
                garbage.clear();
            }
        }
        delete(garbage, root);
    }

    /** An earlier copy of this log, put back by hand, has the same names but not the floor's root. */
    private void delete(List<String> names, TableState root) {
        CheckedDelete.run(
                store,
                ListedDates.findAll(names, store, table.storage().resources().cores()),
                () -> table.binding().isInForce()
                        && store.size(RootName.of(root).objectName()) >= 0);
    }
}
