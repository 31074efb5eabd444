package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.commit.KeySearch;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.state.Identity;
import dev.ledgerline.core.state.TableState;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The conflict of a create or a drop. It is logged and kept with the name, since its reason passes when the table is
 * dropped, and a copy that was held up would then take effect.
 */
public final class NameRefusal {
    private final String key;
    private final Function<TableState, @Nullable String> reason;

    private NameRefusal(String request, Function<TableState, @Nullable String> reason) {
        this.key = KeySearch.hash("refused:" + request);
        this.reason = reason;
    }

    /** For a create, whose {@code key} is a hash of its idempotency key and its definition. */
    public static NameRefusal ofCreate(String name, String key) {
        return new NameRefusal(key, state -> state.exists() ? "The table " + name + " exists already." : null);
    }

    /** The key stays free for a drop at another version. */
    public static NameRefusal ofDrop(String name, String key, String id, @Nullable Long version) {
        return new NameRefusal(
                key + ":" + version,
                state -> version != null && state.exists() && state.id().equals(id) && version != state.version()
                        ? "The table " + name + " is at version " + state.version() + ", not " + version
                                + ", and was not dropped."
                        : null);
    }

    /** The request's conflict with {@code state}, or null if it has none and had none. */
    public @Nullable LedgerlineException in(TableState state) {
        String detail = reason.apply(state);
        if (detail == null && isLoggedIn(state)) {
            detail = "A request like this one was refused, and their Idempotency-Key keeps that outcome."
                    + " Nothing was written. To try it anew, give it another key.";
        }
        return detail == null ? null : LedgerlineException.conflict(detail, state.version());
    }

    public boolean isLoggedIn(TableState state) {
        Identity identity = state.identity();
        return identity != null && identity.hasRefused(key);
    }

    Entry entry(TableState draft, long timeMillis) {
        return new Entry.NameRefused(key, timeMillis);
    }
}
