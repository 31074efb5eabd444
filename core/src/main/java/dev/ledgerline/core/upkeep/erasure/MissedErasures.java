package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.write.commit.KeySearch;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Clears the disk of a coordinator that was down or cut off during a table's last erasure. A tiny cache file shows later
 * processes that it has been done. One thread at a time.
 */
public final class MissedErasures {
    /** The owner of those files, and their holder. */
    private static final String MARKS = "erasures";

    private final LocalDisk disk;
    private final String holders;
    private volatile long clearedVersion;

    public MissedErasures(TableLog table) {
        this.disk = table.storage().resources().disk();
        this.holders = MemberCaches.holdersOf(table);
    }

    /** Reads nothing. */
    public void clearIfDue(TableState state) {
        long version = state.upkeep().erasedVersion();
        if (version == clearedVersion
                || !state.exists()
                || state.upkeep().cleanup().floorVersion() < version) {
            return;
        }
        String key = KeySearch.hash(state.id()) + "-" + version;
        disk.hold(MARKS, Set.of(MARKS));
        if (disk.findCacheFile(key) == null) {
            Set<String> named = state.layout().named().map(RunId::toString).collect(Collectors.toSet());
            Set<String> own = disk.heldBy(holders);
            disk.evictUnless(owner -> named.contains(owner) || (disk.isHeld(owner) && !own.contains(owner)));
            CacheFile mark = disk.newCacheFile(LocalFolder.PATHS, MARKS);
            mark.append(ByteBuffer.allocate(1));
            mark.keepAs(key);
        }
        clearedVersion = version;
    }
}
