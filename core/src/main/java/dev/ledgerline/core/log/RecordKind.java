package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;

/** The kinds of records that are kept in runs of their own, where no plan reads them. */
public enum RecordKind {
    /** Removed paths, until vacuum has deleted their files. */
    @Tag("removals")
    REMOVALS,
    /** Receipts, as {@link KeyRows}. */
    @Tag("keys")
    KEYS
}
