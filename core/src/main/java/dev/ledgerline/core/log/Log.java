package dev.ledgerline.core.log;

import dev.ledgerline.core.cache.RecentObjects;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and creates one table's slots, and keeps the floor below which they may be gone. Thread-safe. */
public final class Log {
    /** The most slots that a sequencer has in flight, and so the most that can lie behind the end of its term. Part of the format. */
    public static final int MAX_IN_FLIGHT = 16;

    private static final int LISTED_SLOTS = 1000 - MAX_IN_FLIGHT - 1;
    private static final int CHECKED_BYTES = 16 << 10;

    private final Storage storage;
    private final Binding binding;
    private final Store store;
    private final @Nullable RecentObjects copies;
    private final Resources resources;
    private final Terms terms;
    private final Strays strays;
    private final Floors floors;
    private final Markers markers;
    private final LossNotices notices;
    private final Milestones milestones;

    /** When the oldest read began that no answer from the store has followed. */
    private final AtomicReference<@Nullable Long> unansweredSinceNanos = new AtomicReference<>();

    private record CacheKey(Log log, SlotName name) {}

    public Log(Storage storage, Binding binding) {
        this.binding = binding;
        this.storage = storage;
        this.store = storage.store();
        this.copies = storage.recent();
        this.resources = storage.resources();
        this.terms = new Terms(store);
        this.strays = new Strays(store);
        this.floors = new Floors(store, strays);
        this.notices = new LossNotices(store);
        this.milestones = new Milestones(binding);
        this.markers = new Markers(store, this);
    }

    public String nameOf(long slot) {
        return terms.nameOf(slot).objectName();
    }

    public Terms terms() {
        return terms;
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

    /** Whether a slot of format 1 or 2 is void, judged by the slots before it, back to {@code first} at most. */
    public boolean isVoid(Slot slot, long first) {
        long from = Math.max(first, slot.lastConfirmed() + 1);
        if (slot.stamp() != null || slot.isFence() || from >= slot.number()) {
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

    /** The numbers of up to {@code limit} existing slots, from {@code first} on, without those that a fence has left out. */
    public List<Long> list(long first, int limit) {
        List<SlotName> found = new ArrayList<>();
        List<Long> own = List.of();
        for (String after = first <= 0 ? "" : nameOf(first - 1); ; ) {
            // So far behind a slot lies the fence that leaves it out, at most.
            int wanted = limit + MAX_IN_FLIGHT + 1 - own.size();
            List<String> page = store.list(SlotName.FOLDER, after, wanted);
            page.forEach(name -> SlotName.parse(name).ifPresent(found::add));
            found.forEach(name -> terms.firstSlotOf(name.ordinal()));
            own = found.stream()
                    .filter(this::isInLog)
                    .map(this::numberOf)
                    .filter(number -> number >= first)
                    .toList();
            if (page.size() < wanted || own.size() > limit + MAX_IN_FLIGHT) {
                return own.subList(0, Math.min(limit, own.size()));
            }
            after = page.get(page.size() - 1);
        }
    }

    /** A fence leaves out only slots that were never confirmed, unless it was written while some were missing. */
    public void requireNoConfirmedSlotBehind(Slot fence) {
        SlotName last = terms.nameOf(fence.number() - 1);
        store.list(SlotName.FOLDER, last.objectName(), MAX_IN_FLIGHT + 1).stream()
                .flatMap(name -> SlotName.parse(name).stream())
                .filter(name -> name.ordinal() == last.ordinal())
                .reduce((earlier, later) -> later)
                .map(name -> fetch(name, false))
                .filter(leftOut -> !leftOut.isStray() && leftOut.lastConfirmed() >= fence.number())
                .ifPresent(leftOut -> {
                    throw new CorruptException(
                            nameOf(fence.number()), "it was written while slot " + fence.number() + " was missing");
                });
    }

    /** False for a slot that is known to have come too late for its term. */
    public boolean isInLog(SlotName name) {
        return terms.nameOf(numberOf(name)).equals(name);
    }

    private long numberOf(SlotName name) {
        return name.isFence() ? terms.firstSlotOf(name.ordinal()) : name.number();
    }

    /** Whether the store has no slot of this log at all. */
    public boolean isGone() {
        return store.list(SlotName.FOLDER, "", MAX_IN_FLIGHT).stream()
                .allMatch(name -> SlotName.parse(name).isEmpty());
    }

    /** Whether the store holds the slot now, whatever this process remembers. */
    public boolean isStored(long number) {
        return isFound(number, name -> store.size(name) >= 0);
    }

    /** The slot may be of a term that this process has yet to hear of. */
    private boolean isFound(long number, Predicate<String> test) {
        return watched(() -> {
            String name = nameOf(number);
            if (test.test(name)) {
                return true;
            }
            terms.findLater();
            return !name.equals(nameOf(number)) && test.test(nameOf(number));
        });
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
        return read(terms.nameOf(number), true);
    }

    @Nullable
    Slot cached(SlotName name) {
        return resources.cache().peek(new CacheKey(this, name));
    }

    boolean hasCopy(SlotName name) {
        return copies != null && copies.has(new CacheKey(this, name));
    }

    @Nullable
    Slot readCopy(SlotName name) {
        byte[] bytes = copies == null ? null : copies.get(new CacheKey(this, name));
        return bytes == null ? null : decode(name, bytes);
    }

    @Nullable
    Slot read(SlotName name, boolean keep) {
        Slot cached = cached(name);
        return cached == null ? fetch(name, keep) : cached;
    }

    private @Nullable Slot fetch(SlotName name, boolean keep) {
        byte[] bytes;
        try {
            bytes = watched(() -> Optional.ofNullable(store.read(name.objectName())))
                    .orElse(null);
        } catch (CorruptException e) {
            // The store has answered, however long the rest takes.
            unansweredSinceNanos.set(null);
            return requireNumber(name, Envelope.SLOT.readOversized(store, name.objectName(), Slot.class, e));
        }
        return bytes == null ? null : keep ? open(name, bytes) : decode(name, bytes);
    }

    /** Decodes the stored bytes of a slot that is in the log, wherever they came from. */
    public Slot open(long number, byte[] bytes) {
        return open(terms.nameOf(number), bytes);
    }

    Slot open(SlotName name, byte[] bytes) {
        return remember(name, decode(name, bytes), bytes);
    }

    Slot decode(SlotName name, byte[] bytes) {
        Slot slot = requireNumber(name, Envelope.SLOT.open(name.objectName(), bytes, Slot.class));
        return strays.include(bytes) ? slot.asStray() : slot;
    }

    /** Reads a slot from the store, whatever this process remembers. Returns null if it is absent. */
    public @Nullable Slot readStored(long number) {
        return fetch(terms.nameOf(number), false);
    }

    /** Whether the store holds this very slot now. It takes one small request, so a long slot's checksum goes untested. */
    public boolean holds(SlotId slot) {
        Slot.Stamp stamp = slot.stamp();
        if (stamp == null) {
            return slot.number() < 0 || isStored(slot.number());
        }
        return isFound(slot.number(), name -> {
            try {
                return hasStamp(name, stamp);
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

    public CorruptException lacks(SlotId slot) {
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

    private Slot requireNumber(SlotName name, Slot slot) {
        if (slot.number() != numberOf(name)) {
            throw new CorruptException(name.objectName(), "it holds slot " + slot.number());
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
            terms.findLater();
            slot = read(number);
        }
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
     * without reaching its end.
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
            watched(terms::findLater);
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
     * Tries to create the first slot of a term, or with ordinal 0, one whose name earlier formats may want too.
     *
     * @return whether that name now durably holds exactly {@code fence}
     * @throws StoreException if the outcome is unknown
     */
    public boolean contend(long ordinal, Slot fence) {
        SlotName name = ordinal == 0 ? new SlotName(0, fence.number()) : SlotName.ofFence(ordinal);
        byte[] bytes = seal(fence);
        if (!IoClass.LOG.call(() -> store.create(name.objectName(), ByteBuffer.wrap(bytes)))) {
            return false;
        }
        terms.learn(ordinal, fence.number());
        remember(name, fence, bytes);
        return true;
    }

    public byte[] seal(Slot slot) {
        return Envelope.SLOT.seal(slot);
    }

    /** Stores a slot, sealed into {@code bytes}, of a term that this process began. Repeating a call that failed is safe. */
    public void put(long ordinal, Slot slot, byte[] bytes) {
        SlotName name = new SlotName(ordinal, slot.number());
        IoClass.LOG.run(() -> store.put(name.objectName(), ByteBuffer.wrap(bytes)));
        // One slow read does not make a store silent that takes writes.
        unansweredSinceNanos.set(null);
        remember(name, slot, bytes);
    }

    /** Drops slots from the cache that nobody is likely to read again. */
    public void forget(long first, long last) {
        for (long slot = Math.max(first, last - SlotName.SLOTS_PER_FOLDER); slot <= last; slot++) {
            resources.cache().remove(new CacheKey(this, terms.likelyNameOf(slot)));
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

    private Slot remember(SlotName name, Slot slot, byte[] bytes) {
        CacheKey key = new CacheKey(this, name);
        // Decoded, and with its inline runs opened, a slot takes several times its stored size.
        resources.cache().put(key, slot, 2048 + 3L * bytes.length + DefinitionSize.in(slot) + EpochsSize.in(slot));
        if (copies != null) {
            copies.offer(key, bytes);
        }
        return slot;
    }
}
