package dev.ledgerline.api;

/**
 * Asks for a folder to copy a table into.
 *
 * @param source tells what is copied from everything else. A repeat with the same gets the same folder
 * @param replace whether a table that has the name may be ended
 */
public record RecoveryRequest(String source, boolean replace) {
    public RecoveryRequest {
        if (source == null || source.isEmpty()) {
            throw LedgerlineException.badRequest("A recovery needs a \"source\" that names what is copied.");
        }
    }
}
