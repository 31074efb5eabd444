package dev.ledgerline.core.backup;

/**
 * What a backup or a recovery did.
 *
 * @param version the one that was copied
 * @param files its live files
 * @param copiedFiles those that were not in the target yet
 * @param missingFiles those of which only the entry was copied
 */
public record CopyReport(long version, long files, long copiedFiles, long copiedBytes, long missingFiles) {}
