package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Tag;

/**
 * One attempt to give a log another name. It stands in the record that reserves the new name and, if it takes effect, in
 * the one that frees the old.
 *
 * @param fromNumber of the record that would free the old name
 * @param toNumber of the record that would follow the reservation
 * @param seenSlot of the log, from before the reservation. A cancellation in a later slot makes the attempt void
 */
public record Rename(
        @Tag("f") String from,
        @Tag("m") long fromNumber,
        @Tag("t") String to,
        @Tag("n") long toNumber,
        @Tag("p") Placement placement,
        @Tag("s") long seenSlot) {}
