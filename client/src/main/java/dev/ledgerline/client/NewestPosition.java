package dev.ledgerline.client;

import dev.ledgerline.api.Position;
import dev.ledgerline.client.transport.Request;
import dev.ledgerline.client.transport.Response;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The newest position that a client has seen under one table's name. Thread-safe. */
final class NewestPosition {
    /**
     * A position is renewed before a keyed write once so much of the table's key retention has passed. Safety does not
     * need that, but a write whose position goes stale cannot be repeated after a lost reply.
     */
    private static final int SHARE_OF_RETENTION = 8;

    /** A guess, until the table has been described. */
    private volatile Duration freshFor = Duration.ofMinutes(1);

    private volatile @Nullable Heard last;

    private record Heard(Position position, long nanos) {}

    /** A copy of {@code request} that states the position as of now, which all its attempts then share. */
    Request statedIn(Request request) {
        Heard heard = last;
        return heard == null
                ? request
                : request.with(Position.HEADER, heard.position().toString());
    }

    @Nullable
    Position last() {
        Heard heard = last;
        return heard == null ? null : heard.position();
    }

    synchronized void note(Response reply) {
        Heard before = last;
        Position stated = Position.parse(reply.header(Position.HEADER));
        if (stated != null) {
            last = new Heard(Position.newer(before == null ? null : before.position(), stated), System.nanoTime());
        }
    }

    void noteKeyRetention(Duration retention) {
        freshFor = retention.dividedBy(SHARE_OF_RETENTION);
    }

    boolean isFresh() {
        Heard heard = last;
        return heard != null
                && Duration.ofNanos(System.nanoTime() - heard.nanos()).compareTo(freshFor) < 0;
    }
}
