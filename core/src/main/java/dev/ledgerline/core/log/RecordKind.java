package dev.ledgerline.core.log;

/** The kinds of records that are kept in runs of their own, where no plan reads them. */
public enum RecordKind {
    /** Removed paths, until vacuum has deleted their files. */
    REMOVALS,
    /** Hashes of idempotency keys, with the version as size and the digest of the actions as modification time. */
    KEYS
}
