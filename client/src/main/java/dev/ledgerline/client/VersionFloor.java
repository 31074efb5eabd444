package dev.ledgerline.client;

import dev.ledgerline.client.transport.Response;
import java.io.IOException;
import java.util.Objects;

/**
 * The highest version of one table that a client has handed to its callers. Coordinators promise never to answer below
 * it; this holds them to that, for instance when one URL leads to a copy of the store. Thread-safe.
 */
final class VersionFloor {
    static final String TABLE_ID = "Ledgerline-Table-Id";

    /** The id is kept because a table that is dropped and created again rightly starts over. */
    private record Seen(String tableId, long version) {}

    /** Vets one reply to a read of the newest version. */
    interface Check {
        /** Throws, so that another coordinator is asked, if {@code version} is stale. */
        void accept(Response reply, long version) throws IOException;
    }

    private volatile Seen highest = new Seen("", -1);

    /** Call it before sending: what other threads see while the request is in flight may rightly be newer. */
    Check before(boolean newest) {
        Seen floor = highest;
        return (reply, version) -> {
            if (newest && version < floor.version() && floor.tableId().equals(tableId(reply))) {
                throw new IOException(
                        "it answered with version " + version + " after version " + floor.version() + " was seen");
            }
            raise(reply, version);
        };
    }

    synchronized void raise(Response reply, long version) {
        String tableId = tableId(reply);
        if (version > highest.version() || !tableId.equals(highest.tableId())) {
            highest = new Seen(tableId, version);
        }
    }

    /** The table that last answered, or the empty string. */
    String tableId() {
        return highest.tableId();
    }

    static String tableId(Response reply) {
        return Objects.requireNonNullElse(reply.header(TABLE_ID), "");
    }
}
