package dev.ledgerline.core.log;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.format4.TermMarkers;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and creates one table's slots, and keeps the floor below which they may be gone. Thread-safe. */
public final class Log {
    /** The most slots that a sequencer has in flight, and so the most that can lie behind the end of its term. Part of the format. */
    public static final int MAX_IN_FLIGHT = 16;

    private final Storage storage;
    private final Binding binding;
    private final StandIns store;
    private final Terms terms;
    private final Strays strays;
    private final Floors floors;
    private final CopyWatch copyWatch;
    private final TermMarkers markers;
    private final LossNotices notices;
    private final Milestones milestones;
    private final Silence silence;
    private final SlotObjects objects;
    private final SlotListing listing;

    public Log(Storage storage, Binding binding) {
        this.binding = binding;
        this.storage = storage;
        this.store = new StandIns(storage.store());
        this.silence = new Silence(storage.platform());
        this.terms = new Terms(store);
        this.strays = new Strays(store);
        this.copyWatch = new CopyWatch(store, binding, storage.platform());
        this.floors = new Floors(store, strays);
        this.notices = new LossNotices(store);
        this.milestones = new Milestones(binding);
        this.markers = new TermMarkers(store);
        this.objects = new SlotObjects(storage, store, terms, strays, silence);
        this.listing = new SlotListing(this, store, terms, objects, silence);
    }

    public String nameOf(long slot) {
        return terms.nameOf(slot).objectName();
    }

    public CopyWatch copyWatch() {
        return copyWatch;
    }

    public Terms terms() {
        return terms;
    }

    /** Whether a slot of format 1 or 2 is void, judged by the slots before it, back to {@code first} at most. */
    public boolean isVoid(Slot slot, long first) {
        long from = Math.max(first, slot.lastConfirmed() + 1);
        if (slot.stamp() != null || slot.isFence() || from >= slot.number()) {
            return false;
        }
        AtomicBoolean fenced = new AtomicBoolean();
        storage.resources().cores().forEachBlocking((int) (slot.number() - from), i -> {
            Slot earlier = read(from + i);
            if (earlier != null && earlier.isFence()) {
                fenced.set(true);
            }
        });
        return fenced.get();
    }

    /** Whether the store holds the slot now, whatever this process remembers. */
    public boolean isStored(long number) {
        return isFound(number, name -> store.size(name) >= 0);
    }

    /** The slot may be of a term that this process has yet to hear of. */
    private boolean isFound(long number, Predicate<String> test) {
        return silence.watch(() -> {
            String name = nameOf(number);
            if (test.test(name)) {
                return true;
            }
            terms.findLater();
            return !name.equals(nameOf(number)) && test.test(nameOf(number));
        });
    }

    public SlotListing listing() {
        return listing;
    }

    public Binding binding() {
        return binding;
    }

    /** Runs a read elsewhere in the store, whose failure counts towards {@link #hasBeenSilentFor}. */
    public <T> T watch(Supplier<T> read) {
        return silence.watch(read);
    }

    public TermMarkers markers() {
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
        try (LargeSlots.Room room = objects.newRoom()) {
            return objects.read(terms.nameOf(number), true, room);
        }
    }

    /** Decodes the stored bytes of a slot that is in the log, wherever they came from. */
    public Slot open(long number, byte[] bytes) {
        return objects.open(terms.nameOf(number), bytes);
    }

    /** The stored bytes of the slots from {@code first} on, as far as the local disk has them and they fit. Asks the store nothing. */
    public List<byte[]> localCopies(long first, long last, long limitBytes) {
        List<byte[]> found = new ArrayList<>();
        long leftBytes = limitBytes;
        for (long slot = first; slot <= last; slot++) {
            byte[] bytes = objects.copyOf(terms.likelyNameOf(slot));
            if (bytes == null || bytes.length > leftBytes) {
                break;
            }
            found.add(bytes);
            leftBytes -= bytes.length;
        }
        return found;
    }

    /** Reads a slot from the store, whatever this process remembers. Returns null if it is absent. */
    public @Nullable Slot readStored(long number) {
        return objects.fetch(terms.nameOf(number), false);
    }

    /** Whether the store holds this very slot now. It takes one small request, so a long slot's checksum goes untested. */
    public boolean holds(SlotId slot) {
        Slot.Stamp stamp = slot.stamp();
        if (stamp == null) {
            return slot.number() < 0 || isStored(slot.number());
        }
        return isFound(slot.number(), name -> {
            try {
                return objects.hasStamp(name, stamp);
            } catch (CorruptException absent) {
                return false;
            }
        });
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

    /** Whether reads have been failing or hanging for longer than {@code period}. */
    public boolean hasBeenSilentFor(Duration period) {
        return silence.hasLasted(period);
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
        readKeeping(first, last).forEachWhile(reader);
    }

    /** The reader behind {@link #readFrom}. */
    public SlotReader readKeeping(long first, long last) {
        return reader(SlotReader.Use.KEEP, first, first, last);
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

    SlotReader reader(SlotReader.Use use, long first, long likelyLast, long last) {
        return new SlotReader(objects, terms, storage, use, first, likelyLast, last);
    }

    /**
     * Tries to create the first slot of a term, or with ordinal 0, one whose name earlier formats may want too.
     *
     * @return whether that name now durably holds exactly {@code fence}
     * @throws StoreException if the outcome is unknown
     */
    public boolean contend(long ordinal, Slot fence) {
        SlotName name = ordinal == 0 ? new SlotName(0, 0, fence.number()) : SlotName.ofFence(ordinal);
        storeStandIns();
        byte[] bytes = seal(fence);
        if (!IoClass.LOG.call(() -> store.create(name.objectName(), ByteBuffer.wrap(bytes)))) {
            return false;
        }
        terms.learn(ordinal, fence.term(), fence.number());
        objects.remember(name, fence, bytes);
        return true;
    }

    public byte[] seal(Slot slot) {
        return Envelope.SLOT.seal(slot);
    }

    /** Stores a slot, sealed into {@code bytes}, of a term that this process began. Repeating a call that failed is safe. */
    public void put(long ordinal, Slot slot, byte[] bytes) {
        SlotName name = new SlotName(ordinal, slot.term(), slot.number());
        storeStandIns();
        IoClass.LOG.run(() -> store.put(name.objectName(), ByteBuffer.wrap(bytes)));
        // One slow read does not make a store silent that takes writes.
        silence.end();
        objects.remember(name, slot, bytes);
    }

    /**
     * Stores a slot from its copy, which {@linkplain #standIn stands in} until then. A remote store is not waited for: there
     * the slot may merely be late, and this write would hang like its own.
     */
    public void putBack(SlotCopy copy, byte[] bytes) {
        standIn(copy, bytes);
        store.beginPuttingBack(store.isRemote() ? storage.platform()::start : Runnable::run);
    }

    /** Has this process read the copy in the place of its slot, and store that before it writes anything that rests on it. */
    public void standIn(SlotCopy copy, byte[] bytes) {
        store.add(copy.slotName().objectName(), bytes);
    }

    /** Whether the store may still lack this slot, which has been read from its copy. Reads nothing. */
    public boolean hasStandIn(long slot) {
        return store.standsIn(nameOf(slot));
    }

    /** Comes before a fence, a slot, a root, a milestone and the answer to a repeat. As a rule there are none. */
    public void storeStandIns() {
        store.putBack();
    }

    /** For background work: the same without a wait or a failure. */
    public void retryStandIns() {
        store.beginPuttingBack(storage.platform()::start);
    }

    /** Drops slots from the cache that nobody is likely to read again. */
    public void forget(long first, long last) {
        for (long slot = Math.max(first, last - SlotName.SLOTS_PER_FOLDER); slot <= last; slot++) {
            objects.forget(terms.likelyNameOf(slot));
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
        return silence.watch(floors::newest);
    }

    /** Must return before anything below {@code slot} is deleted. */
    public void raiseFloor(long slot) {
        floors.raise(slot);
    }
}
