package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotReader;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.StateSize;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a table's state at any version from the newest usable root before it. Thread-safe. */
public final class History {
    private static final Logger LOG = LoggerFactory.getLogger(History.class);

    private static final long LEG_TAIL_BYTES = 4 << 20;
    private static final int LEG_STORED_RUNS = 128;
    /** The longest tail that a sequencer allows, which is for small commits whose checkpoints are under way. */
    public static final long LONGEST_TAIL_BYTES = 32 << 20;

    /** The longest tail that a sequencer allows between two checkpoints, and a round of full slots. */
    private static final long REPLAY_BYTES = 16 << 20;

    private final Storage storage;
    private final Log log;
    private final Roots roots;
    /** Objects that reads of older versions found damaged. */
    private final Set<RunId> suspects = ConcurrentHashMap.newKeySet();

    private record CacheKey(
            History history, long createdSlot, long version, List<RunId> damaged, Set<RunId> suspects) {}

    public History(Storage storage, Log log, Roots roots) {
        this.storage = storage;
        this.log = log;
        this.roots = roots;
    }

    /**
     * The state at the end of the log, built without damaged objects where the log allows it.
     *
     * @param known damage that the log has recorded
     * @param found damage that has just come to light
     * @throws CorruptException if nothing can be replayed
     */
    public TableState newest(List<RunId> known, Set<RunId> found) {
        return avoiding(known, found, avoided -> {
            while (true) {
                TableState state = tryNewest(avoided);
                if (state != null) {
                    return state;
                }
            }
        });
    }

    /**
     * Runs {@code work} on the state at an earlier version of the table of {@code head}. The replay, and then the
     * state's tail until the work ends, count against the process's allowance for them.
     */
    public <T> T at(TableState head, long version, Function<TableState, T> work) {
        Set<RunId> found = Set.copyOf(suspects);
        CacheKey key =
                new CacheKey(this, head.createdSlot(), version, head.upkeep().damaged(), found);
        Cache cache = storage.resources().cache();
        TableState cached = cache.peek(key);
        long sinceNewestRoot = version - head.upkeep().checkpointVersion();
        long replayBytes = REPLAY_BYTES
                + (head.exists() && sinceNewestRoot > head.definition().checkpointInterval() ? LONGEST_TAIL_BYTES : 0);
        try (Allowance.Share share =
                storage.resources().replays().take(cached == null ? replayBytes : StateSize.of(cached))) {
            if (cached != null) {
                return work.apply(cached);
            }
            TableState state = cache.get(key, () -> replayPast(head, version, found), StateSize::of);
            share.keep(StateSize.of(state));
            return work.apply(state);
        }
    }

    /**
     * Tries the short way first: it takes the floor from {@code head}, and as much as it can from this process's memory
     * and disk. That is safe since every root is true, and a replay that lacks a slot fails. Then it asks the store.
     */
    private TableState replayPast(TableState head, long version, Set<RunId> found) {
        Roots.Neighbours near =
                found.isEmpty() && head.upkeep().damaged().isEmpty() ? roots.around(head, version) : null;
        if (near != null) {
            try {
                return replayBetween(near, head, version);
            } catch (CorruptException e) {
                LOG.debug("Looking for another root: {}", e.detail());
            }
        }
        return replayTo(head, version, found);
    }

    /** A root's name tells which slots follow it, so both are fetched in one round. */
    private TableState replayBetween(Roots.Neighbours near, TableState head, long version) {
        RootName name = near.before();
        try (SlotReader slots =
                log.readPast(name == null ? 0 : name.slot() + 1, near.likelySlotOf(version), head.slot())) {
            AtomicReference<TableState> base = new AtomicReference<>(TableState.BLANK);
            storage.fetchSideBySide(2, i -> {
                if (i == 0) {
                    slots.fetchAhead();
                } else if (name != null) {
                    base.set(roots.read(name));
                }
            });
            return new Replay(storage, log, Transitions.trusting(storage), Objects.requireNonNull(base.get()))
                    .toVersion(head, version, slots);
        }
    }

    /** Tells that the newest root is now that of {@code head}, which spares a later read the listing. */
    public void noteCheckpoint(TableState head) {
        roots.noteNewest(head);
    }

    /** Like {@link #at}, but always from the store's roots as they are now. */
    public TableState replayTo(TableState head, long version, Set<RunId> found) {
        return fromRootBefore(head, version, found, replay -> replay.toVersion(head, version));
    }

    /** Like {@link #replayTo}, but stores no runs of its own. Returns null if the tail then grows too long to hold. */
    public @Nullable TableState unfoldedAt(TableState head, long version) {
        TableState state = fromRootBefore(head, version, Set.of(), replay -> replay.unfoldedTowards(head, version));
        return state.createdSlot() == head.createdSlot() && state.version() == version ? state : null;
    }

    private TableState fromRootBefore(
            TableState head, long version, Set<RunId> found, Function<Replay, TableState> run) {
        return avoiding(head.upkeep().damaged(), found, avoided -> {
            TableState base = base(() -> roots.atOrBefore(head.createdSlot(), version), avoided);
            return run.apply(new Replay(storage, log, Transitions.avoiding(storage, avoided), base));
        });
    }

    /**
     * Like {@link #replayTo}, but from {@code root}, which saves the three requests that would find it. Returns null
     * unless that is the checkpoint before {@code version} and no damage is known.
     */
    public @Nullable TableState replayOnFrom(TableState root, TableState head, long version) {
        if (root.createdSlot() == head.createdSlot()
                && root.version() == version - head.definition().checkpointInterval()
                && root.slot() >= Math.max(head.firstSlot(), head.upkeep().repairedSlot())
                && head.upkeep().damaged().isEmpty()) {
            try {
                // The memory cache is quick to drop a new slot, and a busy table's checkpoints cannot wait for the
                // store.
                SlotReader slots = log.readPast(root.slot() + 1, root.slot(), head.slot());
                return new Replay(storage, log, Transitions.trusting(storage), root).toVersion(head, version, slots);
            } catch (CorruptException e) {
                LOG.debug("Looking for another root: {}", e.detail());
            }
        }
        return null;
    }

    /** The newest root of the table of {@code head} at or before {@code slot}, or else its version 0. */
    public TableState rootAtOrBefore(TableState head, long slot) {
        TableState root = base(() -> roots.newestFirst().filter(name -> name.slot() <= slot), id -> false);
        return root.slot() >= head.createdSlot() ? root : replayTo(head, 0, Set.of());
    }

    /**
     * Goes from {@code start} towards {@code head} by the commits' paths alone, and writes nothing. It passes at least
     * one commit, if there is any, and stops at the end of a slot once it holds enough to be worth folding.
     */
    public TableState legByPath(TableState start, TableState head) {
        long legBytes = Math.min(LEG_TAIL_BYTES, storage.resources().memory().totalBytes() / 16);
        Predicate<TableState> isFull = state -> state.version() > start.version()
                && (state.layout().tailBytes() - start.layout().tailBytes() > legBytes
                        || state.files().storedRuns() - start.files().storedRuns() > LEG_STORED_RUNS);
        return new Replay(storage, log, Transitions.byPathOnly(storage), start).unfoldedUntil(head, isFull);
    }

    /** Has later reads of older versions avoid {@code id}. Returns false if they do already. */
    public boolean suspect(RunId id) {
        return suspects.add(id);
    }

    /** Gives up avoiding {@code id}, since there is no way around it. */
    public void acquit(RunId id) {
        suspects.remove(id);
    }

    /**
     * For a slot whose successor was absent a moment ago.
     *
     * @throws CorruptException if a later slot or a root shows that the successor has been lost
     */
    public void requireEnd(long slot) {
        storage.fetchSideBySide(2, i -> {
            if (i == 0) {
                log.listing().requireNoHole(slot + 1);
            } else if (hasRootAfter(slot)) {
                log.require(slot + 1);
            }
        });
    }

    /** The newest root, if it is {@code slots} or more ahead of {@code known} and nothing speaks against it. Else null. */
    public @Nullable TableState rootAhead(TableState known, int slots) {
        RootName name = known.upkeep().hasDiverged()
                ? null
                : roots.newestFirst().findFirst().orElse(null);
        if (name == null || name.slot() - known.slot() < slots) {
            return null;
        }
        List<RunId> damaged = known.upkeep().damaged();
        return readUsable(name, damaged::contains, new ArrayList<>())
                .map(root -> root.withUpkeep(root.upkeep().avoiding(damaged)))
                .orElse(null);
    }

    public boolean hasRootAfter(long slot) {
        return roots.newestFirst().takeWhile(root -> root.slot() > slot).anyMatch(root -> !roots.isStray(root));
    }

    /** Writes a root that the log does not announce. */
    public void save(TableState state) {
        roots.write(state);
    }

    /** Returns null if cleanup or a new term overtook the replay. */
    private @Nullable TableState tryNewest(Predicate<RunId> avoided) {
        TableState base = base(roots::newestFirst, avoided);
        long firstNeeded = Math.max(0, base.slot());
        long newestTerm = log.terms().newest();
        try {
            TableState state = new Replay(storage, log, Transitions.avoiding(storage, avoided), base).toEnd();
            requireEnd(state.slot());
            return log.floor() > firstNeeded ? null : state;
        } catch (CorruptException e) {
            if (log.floor() > firstNeeded || log.terms().newest() > newestTerm) {
                return null;
            }
            throw e;
        }
    }

    /** The first of {@code candidates} that can be read and names nothing to avoid, or else the log's very start. */
    private TableState base(Supplier<Stream<RootName>> candidates, Predicate<RunId> avoided) {
        long floor = log.floor();
        List<CorruptException> passedOver = new ArrayList<>();
        Optional<TableState> root = candidates
                .get()
                .takeWhile(name -> name.slot() >= floor || roots.isStray(name))
                .map(name -> readUsable(name, avoided, passedOver))
                .flatMap(Optional::stream)
                .findFirst();
        if (root.isEmpty() && floor > 0) {
            if (log.floor() > floor) {
                return base(candidates, avoided);
            }
            throw passedOver.isEmpty() ? CorruptException.missing("the root of slot " + floor) : passedOver.get(0);
        }
        TableState base = root.orElse(TableState.BLANK);
        if (passedOver.isEmpty()) {
            return base;
        }
        LOG.warn("{} Falling back to version {} and the log.", passedOver.get(0).detail(), base.version());
        return base.withUpkeep(base.upkeep().divergedAt(base.slot()));
    }

    private Optional<TableState> readUsable(
            RootName name, Predicate<RunId> avoided, List<CorruptException> passedOver) {
        CorruptException problem;
        try {
            TableState root = roots.read(name);
            Optional<RunId> damaged = root.layout().stored().filter(avoided).findFirst();
            if (damaged.isEmpty()) {
                return Optional.of(root);
            }
            problem = new CorruptException(damaged.get().objectName("*"), name.objectName() + " needs it");
        } catch (CorruptException e) {
            problem = e;
        }
        if (passedOver.isEmpty() && !roots.isKnownStray(name)) {
            passedOver.add(problem);
        }
        return Optional.empty();
    }

    private boolean isMissing(RunId id) {
        return storage.store().list(id.objectName(""), "", 1).isEmpty();
    }

    /**
     * Repeats {@code replay}, each time also avoiding the run that it stumbled over. Where one object has gone many may
     * have, so it then looks before it trusts any.
     */
    private TableState avoiding(List<RunId> known, Set<RunId> found, Function<Predicate<RunId>, TableState> replay) {
        Set<RunId> avoided = new HashSet<>(known);
        avoided.addAll(found);
        for (boolean wary = !found.isEmpty(); ; wary = true) {
            try {
                TableState state = replay.apply(wary ? id -> avoided.contains(id) || isMissing(id) : avoided::contains);
                return state.withUpkeep(state.upkeep().avoiding(avoided));
            } catch (CorruptException e) {
                RunId id = RunId.ofObject(e.objectName());
                if (id == null || !avoided.add(id)) {
                    throw e;
                }
            }
        }
    }
}
