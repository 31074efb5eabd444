package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.envelope.Versioned;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One object of the log.
 *
 * @param term the sequencer that wrote it
 * @param digest of the log up to {@link #lastConfirmed}; null in formats 1 and 2
 * @param versionBefore the table's version before this slot, by which a reader notices a broken chain
 * @param version the table's version after this slot
 * @param timeMillis the time of that version
 * @param unconfirmed how many of the slots just before it its writer had not yet seen durable. A fence with any does
 *     not know the versions and the time that it follows, and gives earlier ones
 */
public record Slot(
        @Tag("m") long term,
        @Tag("d") @Nullable Long digest,
        @Tag("n") long number,
        @Tag("b") long versionBefore,
        @Tag("v") long version,
        @Tag("t") long timeMillis,
        @Tag("u") int unconfirmed,
        @Tag("e") List<Entry> entries)
        implements Versioned {
    /** Tells a slot from any other that has had its number, since a term writes each number once. */
    public record Stamp(@Tag("m") long term, @Tag("d") long digest) {}

    /** The stamp at the start of a stored slot, whose checksum is not tested. Null if there is none, as before format 3. */
    public static @Nullable Stamp stampIn(byte[] start) {
        long[] numbers = Envelope.SLOT.leadingNumbers(start, "m", "d");
        return numbers == null ? null : new Stamp(numbers[0], numbers[1]);
    }

    public @Nullable Stamp stamp() {
        return digest == null ? null : new Stamp(term, digest);
    }

    /** No reader gets to a term's other slots but by its fence, or a root. */
    @Override
    public int format() {
        return Entry.Fence.formatOf(
                !entries.isEmpty() && entries.get(0) instanceof Entry.Fence fence ? fence.tenure() : null);
    }

    /** The last slot that was known to be durable when this one was sent. */
    public long lastConfirmed() {
        return number - 1 - unconfirmed;
    }

    /** Whether it came too late for its term, and so means nothing, given the last fence before it. */
    public boolean isVoidAfter(long fencedTerm) {
        return term != fencedTerm && !isFence();
    }

    public List<Entry.Commit> commits() {
        return entries.stream()
                .filter(Entry.Commit.class::isInstance)
                .map(Entry.Commit.class::cast)
                .toList();
    }

    /**
     * What a slot of an earlier log in the same folder means in this one. It took a place from the sequencer, so it
     * is a fence: of nobody, and one that does not know what it follows.
     */
    Slot asStray() {
        return new Slot(term, null, number, 0, 0, 0, 1, List.of(Entry.Fence.stray(term)));
    }

    public boolean isStray() {
        return entries.stream().anyMatch(entry -> entry instanceof Entry.Fence fence && fence.isStray());
    }

    public boolean isFence() {
        return entries.stream().anyMatch(Entry.Fence.class::isInstance);
    }
}
