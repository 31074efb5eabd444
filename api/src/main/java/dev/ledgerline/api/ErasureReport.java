package dev.ledgerline.api;

import java.util.List;

/**
 * What an erasure has done to the store.
 *
 * @param version the oldest that can still be read
 * @param outOfReach a sentence for each place that may still hold the rows
 */
public record ErasureReport(long version, List<String> outOfReach) {}
