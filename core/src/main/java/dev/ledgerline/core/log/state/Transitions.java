package dev.ledgerline.core.log.state;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Outcome;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.Receipts;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.log.snapshot.Derivation;
import dev.ledgerline.core.log.snapshot.Lineage;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.PathSet;
import dev.ledgerline.core.log.snapshot.Resolution;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.RunList;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.snapshot.Swap;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies entries to states. Stateless and thread-safe.
 *
 * <p>Commits say what is true. Their row positions and the entries that change the layout are shortcuts: one that
 * does not fit this state's runs, or that names something to avoid, is passed over, and paths are looked up instead.
 */
public final class Transitions {
    private final Storage storage;
    private final Predicate<RunId> avoided;
    private final boolean shortcuts;

    private Transitions(Storage storage, Predicate<RunId> avoided, boolean shortcuts) {
        this.storage = storage;
        this.avoided = avoided;
        this.shortcuts = shortcuts;
    }

    /** Takes the log at its word. */
    public static Transitions trusting(Storage storage) {
        return avoiding(storage, id -> false);
    }

    public static Transitions avoiding(Storage storage, Predicate<RunId> damaged) {
        return new Transitions(storage, damaged, true);
    }

    /** Works the live files out from the commits' paths alone. */
    public static Transitions byPathOnly(Storage storage) {
        return new Transitions(storage, id -> true, false);
    }

    /** Applies {@code slot}, which follows {@code state}, but no commit after {@code lastVersion}. */
    public TableState apply(TableState state, Slot slot, long lastVersion) {
        requireSameHistory(state, slot);
        if (state.successor() != null && slot.entries().get(0) instanceof Entry.Fence fence) {
            // It only shows that the seal is in the log.
            return fence(state.inNextSlot(slot.stamp()), fence).withSequencer(null);
        } else if (state.successor() != null || (!slot.isFence() && !state.isSequencedBy(slot.term()))) {
            // It is void: in format 1 or 2, it was in flight when a fence ended its term.
            return state.inNextSlot(slot.stamp());
        }
        if (slot.versionBefore() != state.version() && !(slot.isFence() && slot.unconfirmed() > 0)) {
            throw new CorruptException(
                    nameAfter(state, slot),
                    "it follows version " + slot.versionBefore() + ", but the log before it ends at "
                            + state.version());
        }
        TableState next = state.inNextSlot(slot.stamp());
        for (Entry entry : slot.entries()) {
            if (entry instanceof Entry.Commit commit && commit.version() > lastVersion) {
                break;
            }
            next = apply(next, entry);
        }
        return next;
    }

    /** Every slot, even a void one or a fence that does not know what it follows, knows the log up to some slot. */
    private static void requireSameHistory(TableState state, Slot slot) {
        long digest = Objects.requireNonNullElse(slot.digest(), Chain.NO_DIGEST);
        if (!slot.isStray() && state.digestAt(slot.lastConfirmed()).orElse(digest) != digest) {
            throw new CorruptException(
                    nameAfter(state, slot),
                    "it continues another history than the log before it, as when two copies of a table are mixed");
        }
    }

    private static String nameAfter(TableState state, Slot slot) {
        return slot.entries().stream()
                .flatMap(entry -> entry instanceof Entry.Fence fence && fence.ordinal() > 0
                        ? Stream.of(SlotName.ofFence(fence.ordinal()))
                        : Stream.empty())
                .findFirst()
                .orElse(new SlotName(state.termOrdinal(), state.chain().newest().term(), slot.number()))
                .objectName();
    }

    public TableState apply(TableState state, Entry entry) {
        Upkeep upkeep = state.upkeep();
        if (entry instanceof Entry.Commit commit) {
            return commit(state, commit);
        } else if (entry instanceof Entry.Fence fence) {
            return fence(state, fence);
        } else if (entry instanceof Entry.Resigned) {
            return state.withSequencer(null);
        } else if (entry instanceof Entry.Sealed sealed) {
            return state.withIdentity(state.requireIdentity().after(sealed)).withSequencer(null);
        } else if (entry instanceof Entry.Renamed renamed) {
            Naming naming = new Naming(renamed.departure(), state.naming().cancelledSlot());
            return state.withIdentity(state.requireIdentity().withNaming(naming))
                    .withSequencer(null);
        } else if (entry instanceof Entry.RenamesCancelled) {
            Naming naming = new Naming(state.naming().departure(), state.slot());
            return state.withIdentity(state.requireIdentity().withNaming(naming));
        } else if (entry instanceof Entry.Created created) {
            Identity identity = Identity.created(state.identity(), created, state.slot());
            return emptied(state, created.key(), 0, created.timeMillis(), identity, upkeep.forNewTable(state.slot()));
        } else if (entry instanceof Entry.Dropped dropped) {
            Identity identity = state.requireIdentity().after(dropped);
            return emptied(state, dropped.key(), state.version(), state.timeMillis(), identity, upkeep);
        } else if (entry instanceof Entry.EpochSkipped skipped) {
            return remember(
                    state, skipped.key(), new Outcome.Skipped(skipped.digest(), skipped.sent()), skipped.timeMillis());
        } else if (entry instanceof Entry.Refused refused) {
            return remember(
                    state,
                    refused.key(),
                    new Outcome.Refused(refused.cause(), refused.reason(), refused.isUndated()),
                    refused.timeMillis());
        } else if (entry instanceof Entry.NameRefused refused) {
            return state.withIdentity(state.requireIdentity().after(refused));
        } else if (entry instanceof Entry.FeaturesRequired required) {
            return state.withFeatures(required.features());
        } else if (entry instanceof Entry.MergeOpened opened) {
            return openMerge(state, opened);
        } else if (entry instanceof Entry.MergeAbandoned abandoned) {
            return state.withMerges(without(state.merges(), abandoned.id()));
        } else if (entry instanceof Entry.FilesRewritten rewritten) {
            return rewriteFiles(state, rewritten);
        } else if (entry instanceof Entry.KeysFilled filled) {
            return fillKeys(state, filled);
        } else if (entry instanceof Entry.RecordsRewritten rewritten) {
            return rewriteRecords(state, rewritten);
        } else if (entry instanceof Entry.KeysSaved saved) {
            return saveKeys(state, saved);
        } else if (entry instanceof Entry.Checkpointed root) {
            return state.withUpkeep(upkeep.checkpointed(root.version(), root.slot()));
        } else if (entry instanceof Entry.Repaired repaired) {
            TableState noted = state.withUpkeep(upkeep.repaired(state.slot()).avoiding(repaired.damaged()));
            return repaired.layout().stored().anyMatch(avoided)
                    ? diverge(noted)
                    : noted.withLayout(repaired.layout())
                            .withUpkeep(noted.upkeep().converged());
        } else if (entry instanceof Entry.CleanupAnnounced announced) {
            return state.withUpkeep(upkeep.announced(announced.cleanup()));
        } else if (entry instanceof Entry.ColumnsAdopted adopted) {
            return state.withUpkeep(upkeep.adopting(adopted.columns()));
        } else if (entry instanceof Entry.Tagged tagged) {
            return state.withUpkeep(upkeep.withTags(tagged.tags()));
        } else if (entry instanceof Entry.Erased erased) {
            return state.withUpkeep(upkeep.erased(erased.version()));
        } else if (entry instanceof Entry.Pinned pin) {
            return state.withUpkeep(upkeep.withPins(plus(upkeep.pins(), List.of(pin))));
        } else if (entry instanceof Entry.Unpinned released) {
            return state.withUpkeep(upkeep.withPins(upkeep.pins().stream()
                    .filter(pin -> !pin.id().equals(released.id()))
                    .toList()));
        } else if (entry instanceof Entry.TombstonesForgotten forgotten) {
            return state.withLayout(state.layout().withoutTombstones(forgotten.tombstones(), forgotten.paths()));
        } else if (entry instanceof Entry.Recovered recovered) {
            return recover(state, recovered);
        }
        return claim(state, (Entry.Claimed) entry);
    }

    /** The digest begins with the first fence of format 3, since the roots before that have none. */
    private static TableState fence(TableState state, Entry.Fence fence) {
        boolean hasDigest = state.stamp() != null || state.digest() != Chain.NO_DIGEST;
        Chain chain = hasDigest && !state.isSequencedBy(fence.term())
                ? state.chain().withTerm(fence, state.slot(), state.version(), state.timeMillis())
                : state.chain();
        return state.withChain(chain).withSequencer(fence);
    }

    private static TableState emptied(
            TableState state, @Nullable String key, long version, long timeMillis, Identity identity, Upkeep upkeep) {
        return new TableState(
                state.features(),
                state.slot(),
                state.chain(),
                version,
                timeMillis,
                state.sequencer(),
                identity,
                // The next table has the same folder, in which a vacuum may still be deleting. Format 1, which
                // has no key here, let it commit those paths.
                key == null
                        ? Layout.EMPTY
                        : Layout.EMPTY.withClaims(state.layout().claims()),
                List.of(),
                Map.of(),
                upkeep);
    }

    private TableState commit(TableState state, Entry.Commit commit) {
        Map<String, Entry.Epoch> epochs = Objects.requireNonNullElse(commit.restoredEpochs(), state.epochs());
        if (commit.epoch() != null) {
            epochs = new TreeMap<>(epochs);
            epochs.put(commit.epoch().app(), commit.epoch());
        }
        TableDefinition definition = commit.definition();
        return new TableState(
                state.features(),
                state.slot(),
                state.chain(),
                commit.version(),
                commit.timeMillis(),
                state.sequencer(),
                definition == null
                        ? state.identity()
                        : state.requireIdentity().withDefinition(definition, commit.version()),
                commit(state.layout(), commit, state.slot()),
                commit.merge() == null ? state.merges() : without(state.merges(), commit.merge()),
                epochs,
                state.upkeep());
    }

    private Layout commit(Layout layout, Entry.Commit commit, long slot) {
        Change change = commit.change();
        Snapshot files = layout.files();
        List<Rows> killed =
                canUse(commit.killed(), files) ? commit.killed() : new Resolution(storage, change).killedIn(files);
        List<DatedRun> removed = change.removes().stream()
                .map(ref -> new DatedRun(ref, ref.rows(), commit.timeMillis(), commit.version(), 0))
                .toList();
        Receipt receipt = new Receipt(
                commit.key(),
                new Outcome.Committed(change.digest(), commit.sent()),
                commit.version(),
                commit.timeMillis(),
                slot);
        return new Layout(
                files.apply(killed, change.adds()),
                RunList.of(layout.removals(), DatedRun::ref).plus(removed),
                layout.keys(),
                layout.claims(),
                Receipts.of(layout.receipts()).plus(receipt),
                layout.forgottenSlot(),
                layout.forgottenPaths());
    }

    private boolean canUse(List<Rows> positions, Snapshot files) {
        return shortcuts && positions.stream().allMatch(rows -> files.holds(rows.run()));
    }

    private TableState fillKeys(TableState state, Entry.KeysFilled entry) {
        Snapshot files = state.files();
        List<Rows> killed = canUse(entry.killed(), files)
                ? entry.killed()
                : new PathSet(storage, List.of(storage.open(entry.files()))).liveRowsIn(files);
        return state.withLayout(state.layout().withFiles(files.fill(killed, entry.files())));
    }

    private static TableState remember(TableState state, String key, Outcome outcome, long timeMillis) {
        Receipt receipt = new Receipt(key, outcome, state.version(), timeMillis, state.slot());
        Layout layout = state.layout();
        return state.withLayout(
                layout.withReceipts(Receipts.of(layout.receipts()).plus(receipt)));
    }

    private static TableState openMerge(TableState state, Entry.MergeOpened merge) {
        TableState opened = state.withMerges(plus(state.merges(), List.of(merge)));
        if (merge.timeMillis() == null) {
            return opened;
        }
        Outcome outcome = new Outcome.Opened(merge.id().bornSlot(), merge.lag());
        if (merge.key() != null) {
            opened = remember(opened, merge.key(), outcome, merge.timeMillis());
        }
        return remember(opened, Entry.MergeOpened.keyOf(merge.attempt()), outcome, merge.timeMillis());
    }

    private TableState rewriteFiles(TableState state, Entry.FilesRewritten entry) {
        Snapshot files = state.files();
        int held = Swap.countHeld(files.runs(), LiveRun::id, entry.inputs());
        if (held == entry.inputs().size()
                && entry.outputs().stream().flatMap(LiveRun::named).noneMatch(avoided)) {
            for (LiveRun output : entry.outputs()) {
                Lineage.note(storage, output.ref(), entry.inputs());
                LiveRun before = files.find(output.id());
                if (before != null) {
                    Derivation.note(storage, before.dead(), output.dead());
                }
            }
            return state.withLayout(state.layout().withFiles(files.replace(entry.inputs(), entry.outputs())));
        }
        // A root already has the rewrites that its own checkpoint logged a few slots later.
        return held == 0 && entry.outputs().stream().map(LiveRun::id).allMatch(files::holds) ? state : diverge(state);
    }

    private TableState rewriteRecords(TableState state, Entry.RecordsRewritten entry) {
        List<DatedRun> runs = state.layout().shelf(entry.shelf());
        List<RunId> outputs = DatedRun.ids(entry.outputs());
        int held = Swap.countHeld(runs, DatedRun::id, entry.inputs());
        // Dropping records is no shortcut: it holds for whichever of the inputs are here.
        if (outputs.isEmpty() && entry.shelf() == RecordKind.KEYS) {
            Layout without = state.layout().forgetting(entry.inputs());
            // A rebuild may have passed over the run that took their lasting rows. They then expire anew.
            return state.withLayout(state.upkeep().hasDiverged() ? without.withShelf(RecordKind.KEYS, runs) : without);
        } else if (entry.inputs().isEmpty() && Swap.countHeld(runs, DatedRun::id, outputs) == 0) {
            return outputs.stream().anyMatch(avoided)
                    ? diverge(state)
                    : state.withLayout(state.layout().withShelf(entry.shelf(), plus(runs, entry.outputs())));
        }
        if (outputs.isEmpty()
                || (held == entry.inputs().size() && outputs.stream().noneMatch(avoided))) {
            List<DatedRun> next = Swap.apply(runs, DatedRun::id, entry.inputs(), entry.outputs());
            return state.withLayout(state.layout().withShelf(entry.shelf(), next));
        }
        return held == 0 && Swap.countHeld(runs, DatedRun::id, outputs) == outputs.size() ? state : diverge(state);
    }

    private TableState saveKeys(TableState state, Entry.KeysSaved entry) {
        Layout layout = state.layout();
        List<Receipt> receipts = layout.receipts();
        DatedRun run = entry.run();
        if (!entry.fits(receipts) || avoided.test(run.id())) {
            return DatedRun.ids(layout.keys()).contains(run.id()) ? state : diverge(state);
        }
        List<Receipt> unsaved = Receipts.of(receipts).withoutFirst((int) run.count());
        return state.withLayout(layout.withShelf(RecordKind.KEYS, plus(layout.keys(), List.of(run)))
                .withReceipts(unsaved));
    }

    private static TableState recover(TableState state, Entry.Recovered entry) {
        Layout layout = state.layout();
        Origin origin = entry.sameColumns() == null ? null : new Origin(entry.version(), entry.sameColumns());
        return state.withIdentity(state.requireIdentity().withOrigin(origin))
                .withLayout(layout.withShelf(RecordKind.KEYS, plus(layout.keys(), entry.keys()))
                        .withReceipts(plus(layout.receipts(), entry.receipts())))
                .withUpkeep(state.upkeep().vacuumed(entry.version()));
    }

    private static TableState claim(TableState state, Entry.Claimed entry) {
        Layout layout = state.layout();
        List<DatedRun> removals = Swap.apply(layout.removals(), DatedRun::id, entry.consumed(), List.of());
        return state.withLayout(layout.withShelf(RecordKind.REMOVALS, removals).withClaims(entry.claims()))
                .withUpkeep(state.upkeep().vacuumed(entry.oldestVersion()));
    }

    private static TableState diverge(TableState state) {
        return state.withUpkeep(state.upkeep().divergedAt(state.slot() - 1));
    }

    private static List<Entry.MergeOpened> without(List<Entry.MergeOpened> merges, RunId id) {
        return merges.stream().filter(merge -> !merge.id().equals(id)).toList();
    }

    private static <T> List<T> plus(List<T> first, List<T> second) {
        if (second.isEmpty()) {
            return first;
        }
        List<T> both = new ArrayList<>(first.size() + second.size());
        both.addAll(first);
        both.addAll(second);
        return Collections.unmodifiableList(both);
    }
}
