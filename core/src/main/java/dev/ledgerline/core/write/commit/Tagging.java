package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tags that a change sets and drops. They go into the log with its commit, so its key covers them. */
record Tagging(Map<String, @Nullable Long> changes) {
    private static final int MAX_TAGS = 256;

    static Tagging of(@Nullable TableChange alteration) {
        return new Tagging(alteration == null ? Map.of() : alteration.tags());
    }

    /** No tag brings an expired version back. It may search the log. */
    void requireRetained(Versions versions, TableState recent) {
        for (Long version : changes.values()) {
            if (version != null && version >= 0 && version <= recent.version()) {
                versions.requireRetained(recent, version);
            }
        }
    }

    /** Cleanup and vacuum announce in the log what they take, so they come wholly before this or after it. */
    List<Entry> entries(TableState draft) {
        Map<String, Long> tags = new TreeMap<>(draft.upkeep().tags());
        changes.forEach((name, version) -> {
            Long present = tags.remove(name);
            if (version == null && present == null) {
                throw TableState.noSuchTag(name);
            } else if (version != null && present != null && !version.equals(present)) {
                throw LedgerlineException.conflict(
                        "The tag " + name + " names version " + present + ". Nothing was written. Drop it first.",
                        draft.version());
            } else if (version != null) {
                Versions.requireReplayable(draft, version);
                Versions.requireUnerased(draft, version);
                tags.put(name, version);
            }
        });
        if (tags.size() > MAX_TAGS) {
            throw LedgerlineException.tooLarge("A table has at most " + MAX_TAGS + " tags. Drop one first.");
        }
        return changes.isEmpty() ? List.of() : List.of(new Entry.Tagged(tags));
    }
}
