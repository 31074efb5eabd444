package dev.ledgerline.core.legacy;

import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.snapshot.Rows;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns entries of formats 1 and 2 into today's. */
final class Entries {
    /** In the place of a digest, for the refusal of a create or a drop. */
    private static final long NAME_REFUSED = 0x6e616d65_00000199L;

    private Entries() {}

    static Stream<Entry> translate(Stored.Entry old) {
        return old instanceof Stored.EpochSkipped skipped ? leftOut(skipped.receipt()) : Stream.of(entry(old));
    }

    /** Each of these left a receipt, which the entries that later saved the keys have counted. */
    private static Stream<Entry> leftOut(Stored.Receipt old) {
        if (old.digest() == NAME_REFUSED) {
            return Stream.of(
                    new Entry.Refused(old.key(), Outcome.Cause.CONFLICT, null, old.timeMillis(), false),
                    new Entry.NameRefused(old.key(), old.timeMillis()));
        }
        Outcome.Cause cause = Outcome.Cause.withStatus(old.digest());
        return Stream.of(
                cause == null
                        ? new Entry.EpochSkipped(old.key(), ~old.digest(), old.timeMillis(), null)
                        : new Entry.Refused(old.key(), cause, null, old.timeMillis(), false));
    }

    private static Entry entry(Stored.Entry entry) {
        if (entry instanceof Stored.Commit old) {
            return commit(old);
        } else if (entry instanceof Stored.Fence old) {
            return fence(old);
        } else if (entry instanceof Stored.Resigned) {
            return new Entry.Resigned();
        } else if (entry instanceof Stored.Created old) {
            return new Entry.Created(old.id(), old.definition(), old.timeMillis(), old.key());
        } else if (entry instanceof Stored.Dropped old) {
            return new Entry.Dropped(old.key());
        } else if (entry instanceof Stored.MergeOpened old) {
            return merge(old);
        } else if (entry instanceof Stored.MergeAbandoned old) {
            return new Entry.MergeAbandoned(old.id());
        } else if (entry instanceof Stored.FilesRewritten old) {
            return new Entry.FilesRewritten(old.inputs(), LayoutTranslation.liveRuns(old.outputs()), old.released());
        } else if (entry instanceof Stored.RecordsRewritten old) {
            RecordKind shelf = old.shelf() == Stored.Shelf.KEYS ? RecordKind.KEYS : RecordKind.REMOVALS;
            return new Entry.RecordsRewritten(shelf, old.inputs(), LayoutTranslation.datedRuns(old.outputs()));
        } else if (entry instanceof Stored.KeysSaved old) {
            return new Entry.KeysSaved(old.firstVersion(), old.firstKey(), LayoutTranslation.datedRun(old.run()));
        } else if (entry instanceof Stored.Checkpointed old) {
            return new Entry.Checkpointed(old.version(), old.slot());
        } else if (entry instanceof Stored.Repaired old) {
            return new Entry.Repaired(LayoutTranslation.layout(old.layout()), old.damaged());
        } else if (entry instanceof Stored.CleanupAnnounced old) {
            return new Entry.CleanupAnnounced(cleanup(old.cleanup()));
        }
        Stored.Claimed old = (Stored.Claimed) entry;
        return new Entry.Claimed(old.consumed(), LayoutTranslation.claims(old.claims()), old.oldestVersion());
    }

    private static Entry commit(Stored.Commit old) {
        return new Entry.Commit(
                old.version(),
                old.timeMillis(),
                old.operation(),
                old.author(),
                null,
                old.change(),
                old.killed().stream()
                        .map(rows -> new Rows(rows.run(), rows.rows()))
                        .toList(),
                old.key(),
                old.guarded(),
                old.definition(),
                old.merge(),
                old.epoch() == null
                        ? null
                        : new Entry.Epoch(old.epoch().app(), old.epoch().number(), null),
                old.restoredEpochs() == null ? null : epochs(old.restoredEpochs()));
    }

    static Entry.Fence fence(Stored.Fence old) {
        return new Entry.Fence(old.term(), old.address(), old.marked(), 0, old.format());
    }

    static Entry.MergeOpened merge(Stored.MergeOpened old) {
        return new Entry.MergeOpened(
                old.id(), old.readVersion(), old.tasks(), old.forWorkers(), old.timeMillis(), null, 0);
    }

    static Map<String, Entry.Epoch> epochs(Map<String, Long> old) {
        Map<String, Entry.Epoch> epochs = new TreeMap<>();
        old.forEach((app, number) -> epochs.put(app, new Entry.Epoch(app, number, null)));
        return epochs;
    }

    static Cleanup cleanup(Stored.Cleanup old) {
        return new Cleanup(old.horizonSlot(), old.floorSlot(), old.floorVersion(), old.thinnedVersion());
    }
}
