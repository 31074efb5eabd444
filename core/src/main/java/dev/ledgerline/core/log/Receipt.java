package dev.ledgerline.core.log;

/**
 * What is remembered of a commit, or of a merge's opening, in order to answer its repetition.
 *
 * @param key the hash of its idempotency key
 * @param digest of a commit's actions, with every bit flipped if it was skipped, or the slot in the merge's id
 * @param version the table's version after it
 */
public record Receipt(String key, long digest, long version, long timeMillis) {}
