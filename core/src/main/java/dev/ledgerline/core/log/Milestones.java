package dev.ledgerline.core.log;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The objects whose names tell how far a log has reached. They lie in the catalog, since nothing inside a table's folder
 * can show that it, or a copy of it, lacks its last slots. Thread-safe.
 */
public final class Milestones {
    private static final Pattern NAME =
            Pattern.compile("(\\d{12})-(\\d{1,18})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})");

    /** People and tools may leave other things among them. */
    private static final int LISTED = 64;

    private static final int PRUNED_AT_ONCE = 1000;

    /** For a slot of format 1 or 2. */
    public static final Slot.Stamp NO_STAMP = new Slot.Stamp(0, 0);

    private final Binding binding;
    private final AtomicInteger addedSincePruning = new AtomicInteger();
    private final AtomicLong recordedSlot = new AtomicLong(-1);
    private final AtomicReference<@Nullable String> unpruned = new AtomicReference<>();

    /** A confirmed slot, and the table's version and running digest after it. */
    public record Milestone(long slot, Slot.Stamp stamp, long version, long digest) {
        public SlotId slotId() {
            return new SlotId(slot, stamp.equals(NO_STAMP) ? null : stamp);
        }
    }

    Milestones(Binding binding) {
        this.binding = binding;
    }

    /** Empty also for a log that no record names. */
    public Optional<Milestone> newest() {
        return binding.milestoneFolder().stream()
                .flatMap(folder -> folder.list("", "", LISTED).stream())
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .findFirst()
                .map(Milestones::parse);
    }

    /** Asks the store nothing if this process has recorded as much. */
    public void add(Milestone reached) {
        if (covers(reached.slot())) {
            return;
        }
        String name = nameOf(reached);
        try {
            binding.milestoneFolder().orElseThrow().put(name, ByteBuffer.wrap(Envelope.WITNESS.seal("")));
        } catch (StoreException e) {
            if (covers(reached.slot())) {
                return;
            }
            throw e;
        }
        addedSincePruning.incrementAndGet();
        if (recordedSlot.accumulateAndGet(reached.slot(), Math::max) == reached.slot()) {
            unpruned.set(name);
        }
    }

    /** Whether there is nothing to {@link #add} for this slot. Reads nothing. */
    public boolean covers(long slot) {
        return slot <= recordedSlot.get() || binding.record() == null;
    }

    /** As they do in a process without background work. */
    public boolean havePiledUp() {
        return addedSincePruning.get() >= PRUNED_AT_ONCE / 2;
    }

    /** Deletes those before the last that was added. Asks the store nothing if that has been done. */
    public void prune() {
        String name = unpruned.getAndSet(null);
        if (name == null) {
            return;
        }
        addedSincePruning.set(0);
        Store folder = binding.milestoneFolder().orElseThrow();
        List<String> earlier = folder.list("", name, PRUNED_AT_ONCE).stream()
                .filter(NAME.asMatchPredicate())
                .toList();
        if (!earlier.isEmpty()) {
            folder.delete(earlier);
        }
    }

    private static String nameOf(Milestone milestone) {
        return String.join(
                "-",
                Ordinals.descending(milestone.slot()),
                Long.toString(milestone.version()),
                HexFormat.of().toHexDigits(milestone.stamp().term()),
                HexFormat.of().toHexDigits(milestone.stamp().digest()),
                HexFormat.of().toHexDigits(milestone.digest()));
    }

    private static Milestone parse(Matcher name) {
        return new Milestone(
                Ordinals.parseDescending(name.group(1)),
                new Slot.Stamp(
                        HexFormat.fromHexDigitsToLong(name.group(3)), HexFormat.fromHexDigitsToLong(name.group(4))),
                Long.parseLong(name.group(2)),
                HexFormat.fromHexDigitsToLong(name.group(5)));
    }
}
