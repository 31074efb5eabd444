package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The cleanup that an erasure cannot leave to the {@link Cleaner}. Any process may do it. Thread-safe. */
public record EarlyCleanup(TableLog table) {
    private static final int MOST_SWEEPS = 3;

    /** Reads back all that a root needs, since nothing can be rebuilt from below it once it is the floor. */
    public void requireFitFloor(RootName root) {
        TableState state = table.current();
        if (root.slot() > Format2Holds.highestFloor(table, state)) {
            throw LedgerlineException.conflict(
                    "The log is kept for a table of this name that release 0.2 dropped. Erase again after that table's retention.",
                    state.version());
        } else if (root.slot() > state.firstSlot()
                && !new FloorCheck(table, state).isSound(root)
                && root.slot() > table.current().firstSlot()) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The log cannot be given up before " + root.objectName() + ". Run verify, which names the damage.");
        }
    }

    /** Deletes all that the announced floor has given up, and then finds that it is gone. Returns that floor. */
    public RootName run() {
        for (int sweeps = 1; ; sweeps++) {
            RootName floor = Objects.requireNonNull(Roots.floorOf(table.current()));
            TableState root = table.roots().read(floor);
            new Sweep(table, floor.slot()).run();
            table.binding().milestoneFolder().ifPresent(folder -> folder.delete(copiesBefore(root, folder)));
            Optional<String> left = leftBefore(root).findFirst();
            if (left.isEmpty()) {
                return floor;
            } else if (sweeps >= MOST_SWEEPS && floor.slot() == table.current().firstSlot()) {
                throw new LedgerlineException(
                        ErrorCode.CORRUPT,
                        "Cleanup has left %s/%s, which no version needs and which may hold erased values. Delete it, and erase again."
                                .formatted(table.storage().store().location(), left.get()));
            }
        }
    }

    /** A later copy or milestone states more than these, since slots have been confirmed after the root. */
    private static List<String> copiesBefore(TableState root, Store milestones) {
        return Listing.of(milestones, "")
                .filter(name -> SlotCopy.parse(name)
                        .filter(copy -> isBefore(copy.slotName(), root))
                        .isPresent())
                .toList();
    }

    private Stream<String> leftBefore(TableState root) {
        Store store = table.storage().store();
        Set<RunId> named = root.layout().named().collect(Collectors.toSet());
        long horizon = root.upkeep().cleanup().horizonSlot();
        Stream<String> roots = table.roots()
                .newestFirst()
                .filter(name -> name.slot() < root.slot())
                .map(RootName::objectName);
        Stream<String> slots = Listing.of(store, SlotName.FOLDER).filter(name -> SlotName.parse(name)
                .filter(slot -> !slot.isFence() && isBefore(slot, root))
                .isPresent());
        Stream<String> objects = Listing.of(store, RunId.FOLDER).filter(name -> {
            RunId id = RunId.ofObject(name);
            return id != null && id.bornSlot() < horizon && !named.contains(id);
        });
        return Stream.of(roots, slots, objects).flatMap(names -> names);
    }

    private static boolean isBefore(SlotName name, TableState root) {
        return Sweep.isBefore(name, root.termOrdinal(), root.slot());
    }
}
