package dev.ledgerline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a folder to copy a table into.
 *
 * @param source tells what is copied from everything else. A repeat with the same gets the same folder
 * @param replace whether a table that has the name may be ended
 * @param discard the id of the only table that may be ended. It is needed for one that has had commits since a recovery
 *     of which this may be a repeat
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RecoveryRequest(
        String source, boolean replace, @Nullable String discard) {
    public RecoveryRequest(String source, boolean replace) {
        this(source, replace, null);
    }

    public RecoveryRequest {
        if (source == null || source.isEmpty()) {
            throw LedgerlineException.badRequest("A recovery needs a \"source\" that names what is copied.");
        }
    }
}
