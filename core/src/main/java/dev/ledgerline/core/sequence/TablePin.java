package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.runtime.RequestContext;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request with one table, since another can take its name at any moment. That is the table that the request
 * names, or else the first that it meets. Thread-safe.
 */
public final class TablePin {
    private final String name;
    private final boolean isGiven;
    private final AtomicReference<@Nullable String> id;
    private final AtomicReference<@Nullable Position> reached = new AtomicReference<>();
    private volatile @Nullable Long sentNanos;
    private volatile @Nullable Long readArrivedNanos;
    private volatile @Nullable Position stated;
    private volatile boolean isUndated;
    private volatile RequestContext context = RequestContext.PATIENT;

    public TablePin(String name, @Nullable String id) {
        this.name = name;
        this.isGiven = id != null;
        this.id = new AtomicReference<>(id);
    }

    /** Null until the request has met a table. */
    public @Nullable String id() {
        return id.get();
    }

    /** Whether the request named its table. */
    public boolean isGiven() {
        return isGiven;
    }

    /** When the first copy of the request was sent, by this process's monotonic clock. Null if it has no key, or only its position dates it. */
    public @Nullable Long sentNanos() {
        return sentNanos;
    }

    public RequestContext context() {
        return context;
    }

    public void setContext(RequestContext context) {
        this.context = context;
    }

    /** Whether nothing tells how long the request was on its way. */
    public boolean isUndated() {
        return isUndated;
    }

    public void setUndated() {
        isUndated = true;
    }

    public void setSentNanos(long nanos) {
        sentNanos = nanos;
    }

    /** When all of a request that only reads had arrived. Null if each call needs a proof of its own. */
    public @Nullable Long readArrivedNanos() {
        return readArrivedNanos;
    }

    public void setReadArrivedNanos(long nanos) {
        readArrivedNanos = nanos;
    }

    /** The newest position that the request's client had seen when it sent the first copy, if it tells. */
    public @Nullable Position stated() {
        return stated;
    }

    public void setStated(@Nullable Position seen) {
        stated = seen;
    }

    /** The newest position that the request's answer rests on, if any. */
    public @Nullable Position reached() {
        return reached.get();
    }

    public void noteReached(Position position) {
        reached.updateAndGet(known -> Position.newer(known, position));
    }

    public boolean allows(String tableId) {
        String pinned = id.get();
        return pinned == null || pinned.equals(tableId);
    }

    /** Pins this table, or throws {@code not_found} if another is pinned. */
    public void require(String tableId) {
        id.compareAndSet(null, tableId);
        check(tableId);
    }

    /** Throws {@code not_found} if another table is pinned. */
    public void check(String tableId) {
        if (!allows(tableId)) {
            throw LedgerlineException.notFound("The table " + name + " with the id " + id.get()
                    + " was dropped or replaced. Another table has its name now.");
        }
    }
}
