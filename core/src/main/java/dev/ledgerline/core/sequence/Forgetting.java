package dev.ledgerline.core.sequence;

/**
 * How far a sequencer has forgotten idempotency keys.
 *
 * @param slot the last that forgets any
 * @param newestVersion no forgotten key of that table was used at a later one
 */
public record Forgetting(long slot, String tableId, long newestVersion) {
    static final Forgetting NONE = new Forgetting(-1, "", -1);

    Forgetting after(Forgetting earlier) {
        return tableId.equals(earlier.tableId)
                ? new Forgetting(slot, tableId, Math.max(newestVersion, earlier.newestVersion))
                : this;
    }

    /** Whether every key that the table has taken at {@code version} or later is still kept. */
    public boolean spares(String table, long version) {
        return tableId.equals(table) && newestVersion < version;
    }
}
