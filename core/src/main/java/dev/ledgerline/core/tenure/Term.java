package dev.ledgerline.core.tenure;

import org.jspecify.annotations.Nullable;

/**
 * One sequencer's time with one log.
 *
 * @param tenure the one that it belongs to. Null in format 4 and earlier, where each term has a marker
 */
public record Term(long id, @Nullable Long tenure) {}
