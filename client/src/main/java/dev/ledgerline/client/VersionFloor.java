package dev.ledgerline.client;

import dev.ledgerline.api.Position;
import dev.ledgerline.client.transport.Response;
import java.io.IOException;
import java.util.Objects;

/**
 * The highest version of one table that a client has handed to its callers. Coordinators promise never to answer below
 * it; this holds them to that, for instance when one URL leads to a copy of the store. Thread-safe.
 */
final class VersionFloor {
    static final String TABLE_ID = "Ledgerline-Table-Id";

    /** A table that is created again rightly starts over, and one that is recovered may have lost versions. */
    private record Seen(String tableId, String incarnation, long version) {
        static final Seen NOTHING = new Seen("", "", -1);

        static Seen in(Response reply, long version) {
            Position position = Position.parse(reply.header(Position.HEADER));
            return new Seen(VersionFloor.tableId(reply), position == null ? "" : position.incarnation(), version);
        }

        boolean isOfSameLog(Seen other) {
            return tableId.equals(other.tableId) && incarnation.equals(other.incarnation);
        }
    }

    /** Vets one reply to a read of the newest version. */
    interface Check {
        /** Throws, so that another coordinator is asked, if {@code version} is stale. */
        void accept(Response reply, long version) throws IOException;
    }

    private volatile Seen highest = Seen.NOTHING;

    /** The table that last answered each thread, which is the one that its version numbers are of. */
    private final ThreadLocal<String> answeredThread = ThreadLocal.withInitial(() -> "");

    /** Call it before sending: what other threads see while the request is in flight may rightly be newer. */
    Check before(boolean newest) {
        Seen floor = highest;
        return (reply, version) -> {
            if (newest && version < floor.version() && floor.isOfSameLog(Seen.in(reply, version))) {
                throw new IOException(
                        "it answered with version " + version + " after version " + floor.version() + " was seen");
            }
            raise(reply, version);
        };
    }

    synchronized void raise(Response reply, long version) {
        Seen seen = Seen.in(reply, version);
        answeredThread.set(seen.tableId());
        if (version > highest.version() || !seen.isOfSameLog(highest)) {
            highest = seen;
        }
    }

    /** For a table that is gone. */
    synchronized void forget(String tableId) {
        answeredThread.remove();
        if (tableId.equals(highest.tableId())) {
            highest = Seen.NOTHING;
        }
    }

    /** The table that last answered this thread, or else any thread, or the empty string. */
    String tableId() {
        return answeredThread.get().isEmpty() ? highest.tableId() : answeredThread.get();
    }

    static String tableId(Response reply) {
        return Objects.requireNonNullElse(reply.header(TABLE_ID), "");
    }
}
