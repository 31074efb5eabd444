package dev.ledgerline.core.log;

import org.jspecify.annotations.Nullable;

/**
 * One slot of one history.
 *
 * @param stamp null if any slot of that number will do, as in formats 1 and 2
 */
public record SlotId(long number, Slot.@Nullable Stamp stamp) {}
