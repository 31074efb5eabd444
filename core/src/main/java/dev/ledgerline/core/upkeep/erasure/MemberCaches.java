package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.sequence.TableLog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** Has every coordinator drop what it keeps of a table's earlier runs and slots, in memory and on its disk. Thread-safe. */
public record MemberCaches(Members members, Peers peers, Resources resources) {

    /** Returns the addresses of the coordinators that did not answer. */
    List<String> drop(TableLog table, long beforeSlot) {
        dropHere(table, beforeSlot);
        Set<String> silent = new ConcurrentSkipListSet<>();
        Set<String> done = ConcurrentHashMap.newKeySet();
        SideBySide.run(
                resources.platform(),
                members.everyListed().stream()
                        .<Runnable>map(member -> () -> {
                            boolean isDone = peers.dropCaches(
                                    member.address(), table.name(), member.id(), members.id(), beforeSlot);
                            (isDone ? done : silent).add(member.address());
                        })
                        .toList());
        // A process that was restarted may still be listed beside its successor.
        silent.removeAll(done);
        return List.copyOf(silent);
    }

    /**
     * Nothing tells whose the unheld files are, so those of other tables go too.
     *
     * @param table null if this process does not have it open, and so holds nothing of it
     */
    public void dropHere(@Nullable TableLog table, long beforeSlot) {
        LocalDisk disk = resources.disk();
        Set<String> own = table == null ? Set.of() : disk.heldBy(holdersOf(table));
        resources.cache().clear();
        disk.evictUnless(owner -> {
            RunId run = RunId.parse(owner);
            return disk.isHeld(owner) && !(own.contains(owner) && run != null && run.bornSlot() < beforeSlot);
        });
    }

    /** What the names begin with under which the disk holds the table's runs. */
    static String holdersOf(TableLog table) {
        return table.storage().store().location() + " ";
    }

    /** The addresses of the living coordinators that do not know erasures. */
    List<String> ofEarlierRelease() {
        return members.livingOfRelease04();
    }
}
