package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.StateSize;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Upkeep;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes, finds and reads one table's roots. Thread-safe. */
public final class Roots {
    private static final int FIRST_PAGE = 4;
    private static final int PAGE = 1000;

    /** Enough to reach from the next regular root back past a few that were asked for by hand. */
    private static final int NEIGHBOURS_LISTED = 8;

    /** Refusals and upkeep take slots but make no version, so versions alone would not bound a replay. */
    private static final int MAX_SLOTS_BEYOND_VERSIONS = 1000;

    private final Store store;
    private final @Nullable RecentObjects recent;
    private final Cache cache;
    private final Log log;

    /** Those that were found to belong to an earlier log in the same folder. Listings leave them out. */
    private final Set<RootName> strays = ConcurrentHashMap.newKeySet();

    private record CacheKey(Roots roots, RootName name) {}

    /** Under which the slot of a version's root is noted. */
    private record NoteKey(Roots roots, long createdSlot, long version) {}

    /**
     * The root to replay a version from, and a later point of the log.
     *
     * @param before null for the log's very start
     */
    record Neighbours(@Nullable RootName before, RootName after) {
        /** Commits come about evenly, and a few slots too many cost less than another round of requests. */
        long likelySlotOf(long version) {
            boolean isSameTable = before != null && before.createdSlot() == after.createdSlot();
            RootName from = isSameTable ? Objects.requireNonNull(before) : new RootName(0, 0, after.createdSlot());
            long slots = after.slot() - from.slot();
            double share = (double) (version - from.version()) / (double) Math.max(1, after.version() - from.version());
            return share == 0
                    ? from.slot()
                    : Math.min(after.slot(), from.slot() + (long) (share * (double) slots) + 4 + slots / 16);
        }
    }

    public Roots(Storage storage, Log log) {
        this.log = log;
        this.recent = storage.recent();
        this.store = storage.store();
        this.cache = storage.resources().cache();
    }

    /** Publishes {@code state}, which may name only objects that are durable and in the log, and returns the root. */
    public TableState write(TableState state) {
        if (state.upkeep().hasDiverged()) {
            throw new IllegalArgumentException("a root must have the log's layout");
        }
        TableState root = state.withUpkeep(state.upkeep().checkpointed(state.version(), state.slot()));
        // One that is held up after this check is not served either, since loading makes the same.
        SlotId last = new SlotId(state.slot(), state.stamp());
        if (!log.holdsOrHasPassed(last)) {
            log.binding().requireInForce();
            throw log.lacks(last);
        }
        // A successor that starts from this root would not miss the slot.
        log.storeStandIns();
        Envelope.ROOT.create(store, RootName.of(root).objectName(), root);
        return root;
    }

    /** Reads a root, or throws {@link CorruptException} if it is missing or damaged. */
    public TableState read(RootName name) {
        TableState cached = cache.peek(new CacheKey(this, name));
        return cached == null ? readStored(name) : cached;
    }

    /** Like {@link #read}, past the cache. */
    public TableState readStored(RootName name) {
        byte[] bytes = store.read(name.objectName());
        if (bytes == null) {
            throw CorruptException.missing(name.objectName());
        }
        TableState root = Envelope.ROOT.open(name.objectName(), bytes, TableState.class);
        if (!RootName.of(root).equals(name)) {
            throw new CorruptException(name.objectName(), "it is the root of another version");
        }
        if (log.strays().include(bytes)) {
            strays.add(name);
            throw new CorruptException(name.objectName(), "it belongs to an earlier table whose folder was removed");
        }
        root.chain().inform(log.terms());
        long definitionBytes = root.identity() == null ? 0 : DefinitionSize.of(root.definition());
        cache.put(
                new CacheKey(this, name),
                root,
                Math.max(6L * bytes.length, StateSize.ofChangingParts(root)) + definitionBytes);
        return root;
    }

    /** Whether a read has shown that this is no root of this log. */
    boolean isKnownStray(RootName name) {
        return strays.contains(name);
    }

    /** Like {@link #isKnownStray}, after a read. */
    public boolean isStray(RootName name) {
        try {
            read(name);
            return false;
        } catch (CorruptException e) {
            return isKnownStray(name);
        }
    }

    public void makeDurable(RootName name) {
        store.makeDurable(name.objectName());
    }

    public Stream<RootName> newestFirst() {
        return after("", FIRST_PAGE);
    }

    /** The roots of {@code version} and all older ones, of earlier tables of this name too, newest first. */
    public Stream<RootName> atOrBefore(long createdSlot, long version) {
        return after(RootName.before(createdSlot, version), FIRST_PAGE);
    }

    void noteNewest(TableState head) {
        RootName root = newestOf(head);
        if (recent != null && root != null) {
            recent.offer(
                    new NoteKey(this, root.createdSlot(), root.version()),
                    ByteBuffer.allocate(Long.BYTES).putLong(root.slot()).array());
        }
    }

    /**
     * Costs one short listing at most. The root may have gone since, and need not be the very newest that would do.
     *
     * @return null if no root above the floor of {@code head} was found
     */
    @Nullable
    Neighbours around(TableState head, long version) {
        int interval = head.definition().checkpointInterval();
        long regular = version / interval * interval;
        RootName newest = newestOf(head);
        RootName before = newest != null && newest.version() <= version ? newest : noted(head, regular);
        RootName after = noted(head, regular + interval);
        RootName end = after == null ? RootName.of(head) : after;
        // Notes are found only for regular versions, and a long stretch of the log has other roots too.
        Neighbours near =
                before == null || (!before.equals(newest) && areFarApart(before.version(), before.slot(), end))
                        ? listAround(head, version, regular + interval)
                        : new Neighbours(before, end);
        long slot = near.before == null ? 0 : near.before.slot();
        return slot >= head.upkeep().cleanup().floorSlot() && slot <= head.slot() ? near : null;
    }

    /** Whether so many slots that made no version lie before {@code later} that a root is due among them. */
    public static boolean areFarApart(long version, long slot, RootName later) {
        return later.slot() - slot > later.version() - version + MAX_SLOTS_BEYOND_VERSIONS;
    }

    private Neighbours listAround(TableState head, long version, long nextRegular) {
        RootName after = RootName.of(head);
        for (Iterator<RootName> names = after(RootName.before(head.createdSlot(), nextRegular), NEIGHBOURS_LISTED)
                        .iterator();
                names.hasNext(); ) {
            RootName name = names.next();
            if (name.createdSlot() < head.createdSlot() || name.version() <= version) {
                return new Neighbours(name, after);
            }
            after = name;
        }
        return new Neighbours(null, after);
    }

    private @Nullable RootName noted(TableState head, long version) {
        byte[] slot = recent == null ? null : recent.get(new NoteKey(this, head.createdSlot(), version));
        return slot == null
                ? null
                : new RootName(
                        head.createdSlot(), version, ByteBuffer.wrap(slot).getLong());
    }

    /** The root that the log names as the newest of this table, or null if it has none yet. */
    public static @Nullable RootName newestOf(TableState head) {
        Upkeep upkeep = head.upkeep();
        return upkeep.checkpointSlot() <= head.createdSlot()
                ? null
                : new RootName(head.createdSlot(), upkeep.checkpointVersion(), upkeep.checkpointSlot());
    }

    /** The root of the floor of {@code head}, or null if cleanup has not reached this table. */
    public static @Nullable RootName floorOf(TableState head) {
        Cleanup cleanup = head.upkeep().cleanup();
        return cleanup.floorSlot() <= head.createdSlot()
                ? null
                : new RootName(head.createdSlot(), cleanup.floorVersion(), cleanup.floorSlot());
    }

    public void delete(List<RootName> names) {
        store.delete(names.stream().map(RootName::objectName).toList());
    }

    private Stream<RootName> after(String name, int firstPage) {
        return Listing.of(store, RootName.FOLDER, name, firstPage, PAGE)
                .map(RootName::parse)
                .flatMap(Optional::stream)
                .filter(root -> !isKnownStray(root));
    }
}
