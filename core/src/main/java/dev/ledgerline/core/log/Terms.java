package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a log's terms begin, and so under which name each slot lies. Every state comes from a root or a replay, which
 * tell this of its term, so it knows the term of every slot up to there. Earlier ones it finds by their fences. Thread-safe.
 */
public final class Terms {
    private final Store store;
    private final NavigableMap<Long, Long> firstSlots = new ConcurrentSkipListMap<>(Map.of(0L, 0L));
    private final NavigableMap<Long, Long> ordinals = new ConcurrentSkipListMap<>(Map.of(0L, 0L));
    private final Map<Long, Long> ids = new ConcurrentHashMap<>(Map.of(0L, 0L));
    private volatile long lastChecked;

    Terms(Store store) {
        this.store = store;
    }

    public synchronized void learn(long ordinal, long term, long firstSlot) {
        if (!firstSlots.containsKey(ordinal)) {
            ids.put(ordinal, term);
            ordinals.put(firstSlot, ordinal);
            firstSlots.put(ordinal, firstSlot);
        }
    }

    /** The ordinal of the last term that this process knows of. Reads nothing. */
    public long newest() {
        return firstSlots.lastKey();
    }

    /** Asks the store for terms after those that are known, and returns whether there were any. */
    public boolean findLater() {
        long known = newest();
        long next = known + 1;
        while (readFence(next) != null) {
            next++;
        }
        return newest() > known;
    }

    /** The first slot of a later term than the first, which is then durable, or null if the store has none now. */
    public @Nullable Slot readFence(long ordinal) {
        String name = SlotName.ofFence(ordinal).objectName();
        Slot fence = read(name);
        if (fence != null && !firstSlots.containsKey(ordinal)) {
            // A file server that restarts before the sync takes the link back, and the sync says nothing of that.
            store.makeDurable(name);
            if (!store.isRemote() && !fence.equals(Envelope.SLOT.read(store, name, Slot.class))) {
                return readFence(ordinal);
            }
        }
        if (fence != null) {
            if (fence.entries().stream()
                    .noneMatch(entry -> entry instanceof Entry.Fence term && term.ordinal() == ordinal)) {
                throw new CorruptException(name, "it holds another slot");
            }
            learn(ordinal, fence.term(), fence.number());
            if (ordinal == newest() && !knowsAnother(ordinal, fence)) {
                lastChecked = ordinal;
            }
        }
        return fence;
    }

    /** Reads the fence of a term that only a root has told of. That may be a late root of a term that was undone. */
    public void requireFence(long ordinal) {
        if (ordinal != lastChecked && isReplaced(ordinal)) {
            throw replaced(ordinal);
        }
        lastChecked = ordinal;
    }

    /** Whether the store now has another term's fence in the place of a known one. One that is lost or damaged tells nothing. */
    public boolean isReplaced(long ordinal) {
        try {
            Slot fence = ordinal == 0 ? null : read(SlotName.ofFence(ordinal).objectName());
            return fence != null && knowsAnother(ordinal, fence);
        } catch (CorruptException damaged) {
            return false;
        }
    }

    /** If so, this process would look for the slots behind {@code fence} under the wrong names. Reads nothing. */
    boolean knowsAnother(long ordinal, Slot fence) {
        return ordinal > 0 && ids.getOrDefault(ordinal, fence.term()) != fence.term();
    }

    static CorruptException replaced(long ordinal) {
        return new CorruptException(
                SlotName.ofFence(ordinal).objectName(),
                "it begins another term than it did, as when a table is restored by hand");
    }

    private @Nullable Slot read(String name) {
        return IoClass.LOG
                .call(() -> Optional.ofNullable(Envelope.SLOT.read(store, name, Slot.class)))
                .orElse(null);
    }

    /** For a term that this process knows of. */
    long idOf(long ordinal) {
        return Objects.requireNonNull(ids.get(ordinal));
    }

    long numberOf(SlotName name) {
        return name.isFence() ? firstSlotOf(name.ordinal()) : name.number();
    }

    /** For a term that is known to have begun. */
    public long firstSlotOf(long ordinal) {
        Long first = find(ordinal);
        if (first == null) {
            throw CorruptException.missing(SlotName.ofFence(ordinal).objectName());
        }
        return first;
    }

    /** A slot behind all that this process has seen is taken to be of the newest term that it knows. */
    SlotName nameOf(long slot) {
        while (true) {
            Map.Entry<Long, Long> later = ordinals.higherEntry(slot);
            SlotName likely = likelyNameOf(slot);
            if (later == null || likely.isFence() || later.getValue() <= likely.ordinal() + 1) {
                return likely;
            }
            learnOneBetween(likely.ordinal(), later.getValue());
        }
    }

    /** Reads nothing. */
    SlotName likelyNameOf(long slot) {
        Map.Entry<Long, Long> term = Objects.requireNonNull(ordinals.floorEntry(Math.max(0, slot)));
        long ordinal = term.getValue();
        return term.getKey() == slot ? SlotName.ofFence(ordinal) : new SlotName(ordinal, idOf(ordinal), slot);
    }

    /** Halves the range, but goes around damage, which must not cost the slots of other terms. */
    private void learnOneBetween(long low, long high) {
        long count = high - low - 1;
        for (long tried = 0; ; tried++) {
            try {
                firstSlotOf(low + 1 + (count / 2 + tried) % count);
                return;
            } catch (CorruptException e) {
                if (tried == count - 1) {
                    throw e;
                }
            }
        }
    }

    private @Nullable Long find(long ordinal) {
        if (!firstSlots.containsKey(ordinal)) {
            readFence(ordinal);
        }
        return firstSlots.get(ordinal);
    }
}
