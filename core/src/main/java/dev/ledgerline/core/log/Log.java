package dev.ledgerline.core.log;

import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and creates one table's slots, and keeps the floor below which they may be gone. Thread-safe. */
public final class Log {
    /** The most slots that a sequencer has in flight, and so the number that its successor fences. Part of the format. */
    public static final int MAX_IN_FLIGHT = 8;

    static final String SLOTS = "log/";
    private static final Pattern SLOT_NAME = Pattern.compile(SLOTS + "\\d{12}/\\d{12}");
    private static final int SLOTS_PER_FOLDER = 4096;
    private static final int LISTED_SLOTS = 1000;
    private static final int CHECKED_BYTES = 16 << 10;

    private final Storage storage;
    private final Binding binding;
    private final Store store;
    private final @Nullable RecentObjects copies;
    private final Resources resources;
    private final Strays strays;
    private final Floors floors;
    private final Markers markers;
    private final LossNotices notices;
    private final Milestones milestones;

    /** When the oldest read began that no answer from the store has followed. */
    private final AtomicReference<@Nullable Long> unansweredSinceNanos = new AtomicReference<>();

    private record CacheKey(Log log, long slot) {}

    public Log(Storage storage, Binding binding) {
        this.binding = binding;
        this.storage = storage;
        this.store = storage.store();
        this.copies = storage.recent();
        this.resources = storage.resources();
        this.strays = new Strays(store);
        this.floors = new Floors(store, strays);
        this.notices = new LossNotices(store);
        this.milestones = new Milestones(binding);
        this.markers = new Markers(store, this);
    }

    public static String nameOf(long slot) {
        return SLOTS + Ordinals.ascending(slot / SLOTS_PER_FOLDER) + "/" + Ordinals.ascending(slot);
    }

    /** Whether a later slot shows that the one after {@code slot} was written. Others may just have overtaken it. */
    private boolean continuesAfter(long slot) {
        return after(slot).anyMatch(later -> later.lastConfirmed() > slot);
    }

    /** The next stored slots of this log, read as they are taken: more than can be in flight, whatever strays lie among them. */
    public Stream<Slot> after(long slot) {
        return list(slot + 1, 2 * MAX_IN_FLIGHT + 1).stream()
                .flatMap(number -> Stream.ofNullable(read(number)))
                .filter(later -> !later.isStray());
    }

    /** Whether a slot is void, judged by the slots before it, back to {@code first} at most. */
    public boolean isVoid(Slot slot, long first) {
        long from = Math.max(first, slot.lastConfirmed() + 1);
        if (slot.isFence() || from >= slot.number()) {
            return false;
        }
        AtomicBoolean fenced = new AtomicBoolean();
        resources.cores().forEachBlocking((int) (slot.number() - from), i -> {
            Slot earlier = read(from + i);
            if (earlier != null && earlier.isFence()) {
                fenced.set(true);
            }
        });
        return fenced.get();
    }

    /** The numbers of up to {@code limit} existing slots, from {@code first} on. */
    public List<Long> list(long first, int limit) {
        List<Long> own = new ArrayList<>();
        for (String after = first <= 0 ? "" : nameOf(first - 1); ; ) {
            int wanted = limit - own.size();
            List<String> page = store.list(SLOTS, after, wanted);
            // People and tools leave other things in the folder.
            page.stream()
                    .filter(SLOT_NAME.asMatchPredicate())
                    .forEach(name -> own.add(Long.parseLong(name.substring(name.lastIndexOf('/') + 1))));
            if (page.size() < wanted || own.size() == limit) {
                return own;
            }
            after = page.get(page.size() - 1);
        }
    }

    /** The number of the last existing slot, or -1 if there is none from {@code first} on. */
    public long lastStored(long first) {
        long last = -1;
        for (List<Long> page = list(first, LISTED_SLOTS); !page.isEmpty(); page = list(last + 1, LISTED_SLOTS)) {
            last = page.get(page.size() - 1);
        }
        return last;
    }

    /** Whether the store holds the slot now, whatever this process remembers. */
    public boolean isStored(long number) {
        return watched(() -> store.size(nameOf(number)) >= 0);
    }

    public Binding binding() {
        return binding;
    }

    public Markers markers() {
        return markers;
    }

    public LossNotices notices() {
        return notices;
    }

    public Milestones milestones() {
        return milestones;
    }

    public Strays strays() {
        return strays;
    }

    /** Returns null if the slot is absent, which a cache never decides. */
    public @Nullable Slot read(long number) {
        return read(number, true);
    }

    @Nullable
    Slot cached(long number) {
        return resources.cache().peek(new CacheKey(this, number));
    }

    boolean hasCopy(long number) {
        return copies != null && copies.has(new CacheKey(this, number));
    }

    @Nullable
    Slot readCopy(long number) {
        byte[] bytes = copies == null ? null : copies.get(new CacheKey(this, number));
        return bytes == null ? null : decode(number, bytes);
    }

    @Nullable
    Slot read(long number, boolean keep) {
        Slot cached = cached(number);
        return cached == null ? fetch(number, keep) : cached;
    }

    private @Nullable Slot fetch(long number, boolean keep) {
        String name = nameOf(number);
        byte[] bytes;
        try {
            bytes = watched(() -> Optional.ofNullable(store.read(name))).orElse(null);
        } catch (CorruptException e) {
            // The store has answered, however long the rest takes.
            unansweredSinceNanos.set(null);
            return requireNumber(number, Envelope.SLOT.readOversized(store, name, Slot.class, e));
        }
        return bytes == null ? null : keep ? open(number, bytes) : decode(number, bytes);
    }

    /** Decodes a slot's stored bytes, wherever they came from. */
    public Slot open(long number, byte[] bytes) {
        return remember(decode(number, bytes), bytes);
    }

    Slot decode(long number, byte[] bytes) {
        Slot slot = requireNumber(number, Envelope.SLOT.open(nameOf(number), bytes, Slot.class));
        return strays.include(bytes) ? slot.asStray() : slot;
    }

    /** Reads a slot from the store, whatever this process remembers. Returns null if it is absent. */
    public @Nullable Slot readStored(long number) {
        return fetch(number, false);
    }

    /** Whether the store holds this very slot now. It takes one small request, so a long slot's checksum goes untested. */
    public boolean holds(SlotId slot) {
        Slot.Stamp stamp = slot.stamp();
        if (stamp == null) {
            return slot.number() < 0 || isStored(slot.number());
        }
        return watched(() -> {
            try {
                return hasStamp(nameOf(slot.number()), stamp);
            } catch (CorruptException absent) {
                return false;
            }
        });
    }

    private boolean hasStamp(String name, Slot.Stamp stamp) {
        if (!store.isRemote()) {
            // A ranged read could go through a handle to a file that has been deleted.
            try {
                byte[] bytes = store.read(name);
                return bytes != null && Envelope.SLOT.isIntact(bytes) && stamp.equals(Slot.stampIn(bytes));
            } catch (CorruptException oversized) {
                store.distrust(name);
            }
        }
        byte[] start = new byte[CHECKED_BYTES];
        long size = store.stream(
                name,
                new Span(0, start.length),
                (offset, piece, length, whole) -> System.arraycopy(piece, 0, start, (int) offset, length));
        return (size > start.length || Envelope.SLOT.isIntact(Arrays.copyOf(start, (int) size)))
                && stamp.equals(Slot.stampIn(start));
    }

    /** Cleanup raises the floor before it deletes, so a slot that is missed above that was lost or replaced. */
    public boolean holdsOrHasPassed(SlotId slot) {
        return holds(slot) || floor() > slot.number();
    }

    public static CorruptException lacks(SlotId slot) {
        return new CorruptException(
                nameOf(slot.number()),
                "it is missing or has changed, as when a table is restored or removed by hand, or until a copy of it has finished");
    }

    /** The first slot from {@code first} to {@code last} that a listing lacks. */
    public OptionalLong firstAbsent(long first, long last) {
        for (long next = first; next <= last; ) {
            int wanted = (int) Math.min(LISTED_SLOTS, last - next + 1);
            List<Long> page = list(next, wanted);
            for (int i = 0; i < wanted; i++, next++) {
                if (i == page.size() || page.get(i) != next) {
                    return OptionalLong.of(next);
                }
            }
        }
        return OptionalLong.empty();
    }

    private static Slot requireNumber(long number, Slot slot) {
        if (slot.number() != number) {
            throw new CorruptException(nameOf(number), "it holds slot " + slot.number());
        }
        return slot;
    }

    /** Whether reads have been failing or hanging for longer than {@code period}. */
    public boolean hasBeenSilentFor(Duration period) {
        Long since = unansweredSinceNanos.get();
        return since != null && resources.platform().nanoTime() - since > period.toNanos();
    }

    /** Reads a slot that is known to have been written. */
    public Slot require(long number) {
        Slot slot = read(number);
        if (slot == null) {
            throw new CorruptException(nameOf(number), "it is missing");
        }
        return slot;
    }

    /**
     * Hands the slots from {@code first} to {@code last} to {@code reader}, in order, until it returns false or a slot
     * is absent. The longer it goes on, the further it reads ahead.
     */
    public void readFrom(long first, long last, Predicate<Slot> reader) {
        reader(SlotReader.Use.KEEP, first, first, last).forEachWhile(reader);
    }

    /** Like {@link #readFrom}, for slots that nobody is likely to want again, and that would only crowd the cache. */
    public SlotReader readOnce(long first, long last) {
        return reader(SlotReader.Use.ONCE, first, first, last);
    }

    /**
     * Like {@link #readOnce}, for slots that have been served. Those that this process has seen may come from its disk,
     * so this does not tell what the store holds now. The others, up to {@code likelyLast}, are asked for together.
     */
    public SlotReader readPast(long first, long likelyLast, long last) {
        return reader(SlotReader.Use.PAST, first, likelyLast, last);
    }

    /**
     * Hands {@code reader} the slots from {@code first} up to one that is absent.
     *
     * <p>A remote store is asked for a listing first. A reader that asked for slots in turn would chase a busy log
     * without reaching its end, and on some servers a read of the absent slot holds up the write that fills it.
     *
     * @throws CorruptException if that listing shows that the absent one was written
     */
    public void readToEnd(long first, Consumer<Slot> reader) {
        readToEndWithin(Long.MAX_VALUE / 2, first, reader);
    }

    /** Like {@link #readToEnd}, if there are fewer than {@code limit} slots. Otherwise it stops anywhere, and returns false. */
    public boolean readToEndWithin(long limit, long first, Consumer<Slot> reader) {
        Predicate<Slot> all = slot -> {
            reader.accept(slot);
            return true;
        };
        if (!store.isRemote()) {
            return reader(SlotReader.Use.KEEP, first, first, first + limit - 1).forEachWhile(all) < first + limit;
        }
        for (long next = first; ; ) {
            long from = next;
            List<Long> listed = watched(() -> list(from, (int) Math.min(limit, LISTED_SLOTS)));
            if (from - first + listed.size() >= limit) {
                return false;
            }
            long last = listed.isEmpty() ? from - 1 : listed.get(listed.size() - 1);
            next = reader(SlotReader.Use.KEEP, from, last, last).forEachWhile(all);
            if (next <= last) {
                requireNoHole(next);
                return true;
            } else if (listed.size() < LISTED_SLOTS) {
                return true;
            }
        }
    }

    /** For a slot that was absent a moment ago. Either the log ends there, or it has grown since, or it has a hole. */
    public void requireNoHole(long absent) {
        if ((store.isRemote() || !isStored(absent)) && continuesAfter(absent - 1)) {
            require(absent);
        }
    }

    private SlotReader reader(SlotReader.Use use, long first, long likelyLast, long last) {
        return new SlotReader(this, storage, use, first, likelyLast, last);
    }

    /**
     * Tries to fill a slot. Repeating a call that failed is safe, and the only way to learn its outcome.
     *
     * @return whether the slot now durably holds exactly {@code slot}, from this call or an earlier one
     * @throws StoreException if the outcome is unknown
     */
    public boolean fill(Slot slot) {
        return fill(slot, seal(slot));
    }

    public byte[] seal(Slot slot) {
        return Envelope.SLOT.seal(slot);
    }

    /** Like {@link #fill(Slot)}, for a slot that has been sealed into {@code bytes}. */
    public boolean fill(Slot slot, byte[] bytes) {
        String name = nameOf(slot.number());
        if (!IoClass.LOG.call(() -> store.create(name, ByteBuffer.wrap(bytes)))) {
            if (!Arrays.equals(bytes, store.read(name))) {
                return false;
            }
            store.makeDurable(name);
        }
        // One slow read does not make a store silent that takes writes.
        unansweredSinceNanos.set(null);
        remember(slot, bytes);
        return true;
    }

    /** Drops slots from the cache that nobody is likely to read again. */
    public void forget(long first, long last) {
        for (long slot = Math.max(first, last - SLOTS_PER_FOLDER); slot <= last; slot++) {
            resources.cache().remove(new CacheKey(this, slot));
        }
    }

    /** A slot can be visible before it is durable, and so can those that it records as unconfirmed. */
    public void makeDurable(Slot last) {
        for (long slot = last.lastConfirmed() + 1; slot <= last.number(); slot++) {
            store.makeDurable(nameOf(slot));
        }
        if (!store.isRemote()) {
            // A file server that restarted before the sync has taken the link back, and the sync says nothing of that.
            Slot stored = Envelope.SLOT.read(store, nameOf(last.number()), Slot.class);
            if (stored == null || stored.term() != last.term()) {
                forget(last.lastConfirmed() + 1, last.number());
                throw CorruptException.missing(nameOf(last.number()));
            }
        }
    }

    /** The first slot that cleanup is sure not to have touched. */
    public long floor() {
        return watched(floors::newest);
    }

    /** Must return before anything below {@code slot} is deleted. */
    public void raiseFloor(long slot) {
        floors.raise(slot);
    }

    /** Makes a read count for {@link #hasBeenSilentFor}. */
    <T> T watched(Supplier<T> read) {
        unansweredSinceNanos.compareAndSet(null, resources.platform().nanoTime());
        T answer = read.get();
        unansweredSinceNanos.set(null);
        return answer;
    }

    private Slot remember(Slot slot, byte[] bytes) {
        CacheKey key = new CacheKey(this, slot.number());
        // Decoded, and with its inline runs opened, a slot takes several times its stored size.
        resources.cache().put(key, slot, 2048 + 3L * bytes.length + DefinitionSize.in(slot) + EpochsSize.in(slot));
        if (copies != null) {
            copies.offer(key, bytes);
        }
        return slot;
    }
}
