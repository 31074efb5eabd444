package dev.ledgerline.core.cluster.members;

/**
 * What a member says of itself when it is greeted.
 *
 * @param isWarm whether it could carry the load of a newcomer that is not ready yet
 */
public record Report(boolean isReady, boolean isWarm, DiskUse disk) {}
