package dev.ledgerline.core.log;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The objects whose names tell how far a log has reached: milestones, and the {@linkplain SlotCopy copies} of its last
 * slots. They lie in the catalog, since nothing inside a table's folder can show that it, or a copy of it, lacks its last
 * slots. Thread-safe.
 */
public final class Milestones {
    /** Terms that confirm nothing can leave 136 copies above the last confirmed slot, and people leave other things. */
    private static final int LISTED = 256;

    private static final int PRUNED_AT_ONCE = 1000;

    /** For a slot of format 1 or 2. */
    public static final Slot.Stamp NO_STAMP = new Slot.Stamp(0, 0);

    private final Binding binding;
    private final AtomicInteger addedSincePruning = new AtomicInteger();

    // The last slots that this process has stored a milestone of, confirmed with a copy, and stated by such a copy.
    private final AtomicLong recordedSlot = new AtomicLong(-1);
    private final AtomicLong copiedSlot = new AtomicLong(-1);
    private final AtomicLong statedSlot = new AtomicLong(-1);

    /** A confirmed slot, and the table's version and running digest after it. */
    public record Milestone(long slot, Slot.Stamp stamp, long version, long digest) {
        private static final Pattern NAME =
                Pattern.compile("(\\d{12})-(\\d{1,18})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})");

        static Optional<Milestone> parse(String objectName) {
            Matcher name = NAME.matcher(objectName);
            if (!name.matches()) {
                return Optional.empty();
            }
            return Optional.of(new Milestone(
                    Ordinals.parseDescending(name.group(1)),
                    new Slot.Stamp(
                            HexFormat.fromHexDigitsToLong(name.group(3)), HexFormat.fromHexDigitsToLong(name.group(4))),
                    Long.parseLong(name.group(2)),
                    HexFormat.fromHexDigitsToLong(name.group(5))));
        }

        public SlotId slotId() {
            return new SlotId(slot, stamp.equals(NO_STAMP) ? null : stamp);
        }

        String objectName() {
            return String.join(
                    "-",
                    Ordinals.descending(slot),
                    Long.toString(version),
                    HexFormat.of().toHexDigits(stamp.term()),
                    HexFormat.of().toHexDigits(stamp.digest()),
                    HexFormat.of().toHexDigits(digest));
        }
    }

    Milestones(Binding binding) {
        this.binding = binding;
    }

    /** One listing. It tells nothing of a log that no record names. */
    public Reach reach() {
        return Reach.of(
                binding.milestoneFolder().map(all -> all.list("", "", LISTED)).orElse(List.of()));
    }

    /** A listing also shows an object whose writer died before it was durable. */
    public void makeDurable(Reach listed) {
        listed.confirmed().ifPresent(stated -> folder().makeDurable(stated.objectName()));
        listed.lastCopies().forEach(copy -> folder().makeDurable(copy.objectName()));
    }

    /** The newest slot that is stated to be confirmed. */
    public Optional<Milestone> newest() {
        return reach().confirmed();
    }

    /** Asks the store nothing if this process has recorded as much. */
    public void add(Milestone reached) {
        if (states(reached.slot())) {
            return;
        }
        try {
            folder().put(reached.objectName(), ByteBuffer.wrap(Envelope.WITNESS.seal("")));
        } catch (StoreException e) {
            if (states(reached.slot())) {
                return;
            }
            throw e;
        }
        recordedSlot.accumulateAndGet(reached.slot(), Math::max);
        addedSincePruning.incrementAndGet();
    }

    /** Repeating a call that failed is safe. */
    public void put(SlotCopy copy, byte[] slot) {
        IoClass.LOG.run(() -> folder().put(copy.objectName(), ByteBuffer.wrap(slot)));
    }

    /** The slot's bytes, which are then durable, or null if the copy is gone. */
    public byte @Nullable [] read(SlotCopy copy) {
        folder().makeDurable(copy.objectName());
        return folder().read(copy.objectName());
    }

    /** For a copy that is stored, once its slot has been confirmed. Asks the store nothing. */
    public void noteConfirmed(SlotCopy copy) {
        copiedSlot.accumulateAndGet(copy.slot(), Math::max);
        statedSlot.accumulateAndGet(copy.confirmed().slot(), Math::max);
        addedSincePruning.incrementAndGet();
    }

    /** Whether there is nothing to {@link #add} for this slot. Reads nothing. */
    public boolean states(long slot) {
        return slot <= Math.max(recordedSlot.get(), statedSlot.get()) || binding.record() == null;
    }

    /** Whether this process has made sure that the loss of this slot would show. Reads nothing. */
    public boolean covers(long slot) {
        return states(slot) || slot <= copiedSlot.get();
    }

    /** How many objects this process has added since it last pruned. */
    public int unpruned() {
        return addedSincePruning.get();
    }

    /** Deletes what this process's own have made needless. Asks the store nothing if it has added none since. */
    public void prune() {
        if (addedSincePruning.getAndSet(0) == 0) {
            return;
        }
        // Only a later copy makes one needless, so the last slot can be put back however long the log stays quiet.
        long lastCopy = statedSlot.get();
        long lastMilestone = Math.max(lastCopy, recordedSlot.get() - 1);
        List<String> needless = folder().list("", Ordinals.descending(lastMilestone + 1) + "-", PRUNED_AT_ONCE).stream()
                .filter(name -> Milestone.parse(name)
                        .map(milestone -> milestone.slot() <= lastMilestone)
                        .or(() -> SlotCopy.parse(name).map(copy -> copy.slot() <= lastCopy))
                        .orElse(false))
                .toList();
        if (!needless.isEmpty()) {
            folder().delete(needless);
        }
    }

    private Store folder() {
        return binding.milestoneFolder().orElseThrow();
    }
}
