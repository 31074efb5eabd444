package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;

/**
 * A column that is indexed because plans use it.
 *
 * @param id the column's part in the names of its indexes
 * @param usedMillis when a plan last used it, to within about an hour
 */
public record AdoptedColumn(@Tag("i") String id, @Tag("t") long usedMillis) {}
