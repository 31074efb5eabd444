package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back what a root needs before it becomes the floor, since nothing can be rebuilt from below it afterwards. What
 * the present floor names has no way around it to lose, so each object is read about once. For one round of cleanup.
 */
final class FloorCheck {
    private static final Logger LOG = LoggerFactory.getLogger(FloorCheck.class);

    private final TableLog table;
    private final TableState head;
    private final Set<RunId> settled = new HashSet<>();

    FloorCheck(TableLog table, TableState head) {
        this.table = table;
        this.head = head;
    }

    /** @throws CorruptException if the newest version has the damage too, so that it is repaired */
    boolean isSound(RootName root) {
        if (root.createdSlot() == head.createdSlot() && table.versions().lacksRetained(head)) {
            // Such a floor would pass the lost versions off as expired.
            return false;
        }
        // Its writer may have crashed before the root was synced.
        table.roots().makeDurable(root);
        try {
            IoClass.UPKEEP.run(() -> check(table.roots().readStored(root).layout()));
            return true;
        } catch (CorruptException e) {
            RunId id = RunId.ofObject(e.objectName());
            if (id != null && head.layout().named().anyMatch(id::equals)) {
                throw e;
            }
            LOG.warn("{} Cleanup of {} keeps the log from before it.", e.detail(), table.name());
            return false;
        }
    }

    private void check(Layout layout) {
        if (settled.isEmpty()) {
            notePresentFloor();
        }
        Storage storage = table.storage();
        // The table can do without a tombstone, and no older log could rebuild one.
        layout.claims().stream()
                .filter(Claim::isTombstone)
                .forEach(claim -> settled.add(claim.ref().id()));
        for (RunRef run : layout.runs().toList()) {
            if (!run.isInline() && !settled.contains(run.id())) {
                storage.runs().reopen(run).verifyChecksums(storage.resources().cores()::yieldToUrgent);
                settled.add(run.id());
            }
        }
        for (LiveRun run : layout.files().needed().toList()) {
            DeadRows.Saved saved = run.dead().saved();
            if (saved != null && !settled.contains(saved.id())) {
                saved.read(storage);
                settled.add(saved.id());
            }
        }
    }

    private void notePresentFloor() {
        RootName floor = Roots.floorOf(head);
        try {
            if (floor != null) {
                table.roots().read(floor).layout().named().forEach(settled::add);
            }
        } catch (CorruptException e) {
            LOG.debug("Checking all that the next floor needs: {}", e.detail());
        }
    }
}
