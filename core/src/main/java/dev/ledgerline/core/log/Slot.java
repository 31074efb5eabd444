package dev.ledgerline.core.log;

import java.util.List;

/**
 * One object of the log.
 *
 * @param term the sequencer that wrote it
 * @param versionBefore the table's version before this slot, by which a reader notices a broken chain
 * @param version the table's version after this slot
 * @param timeMillis the time of that version
 * @param unconfirmed how many of the slots just before it its writer had not yet seen durable. A fence with any does
 *     not know the versions and the time that it follows, and gives earlier ones
 */
public record Slot(
        long number,
        long term,
        long versionBefore,
        long version,
        long timeMillis,
        int unconfirmed,
        List<Entry> entries) {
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
        return new Slot(number, term, 0, 0, 0, 1, List.of(Entry.Fence.stray(term)));
    }

    public boolean isStray() {
        return entries.stream().anyMatch(entry -> entry instanceof Entry.Fence fence && fence.isStray());
    }

    public boolean isFence() {
        return entries.stream().anyMatch(Entry.Fence.class::isInstance);
    }
}
