package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a longer retention from bringing expired versions back. In a bucket that was set back, nothing but their age says
 * that vacuum or cleanup may have taken them. Not thread-safe.
 */
final class Expiry {
    private final Versions versions;
    private final @Nullable Duration retention;
    private long oldestVersion;

    Expiry(Versions versions, @Nullable TableChange alteration) {
        this.versions = versions;
        this.retention = alteration == null ? null : alteration.retention();
    }

    void prepare(TableState recent) {
        if (retention == null || retention.compareTo(recent.definition().retention()) <= 0) {
            return;
        }
        while (true) {
            long firstSlot = versions.kept(recent).firstSlot();
            try {
                oldestVersion = versions.lacksRetained(recent) ? 0 : versions.oldestRetained(recent);
                return;
            } catch (CorruptException loss) {
                versions.giveUpIfUnneeded(loss, recent);
                if (versions.kept(recent).firstSlot() == firstSlot) {
                    // A damaged log is when a longer retention is needed most.
                    return;
                }
            }
        }
    }

    /** What goes into the log with the change. Open merges and pins keep their versions. */
    List<Entry> entries(TableState draft) {
        long oldest = Math.min(oldestVersion, draft.oldestHeldVersion());
        return oldest <= draft.oldestVersion()
                ? List.of()
                : List.of(new Entry.Claimed(List.of(), draft.layout().claims(), oldest));
    }
}
