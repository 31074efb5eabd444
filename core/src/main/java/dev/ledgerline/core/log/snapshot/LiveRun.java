package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import java.util.stream.Stream;

/** A run of adds, and those of its rows that no longer count. */
public record LiveRun(@Tag("r") RunRef ref, @Tag("d") DeadRows dead) {
    public static LiveRun whole(RunRef ref) {
        return new LiveRun(ref, DeadRows.NONE);
    }

    public RunId id() {
        return ref.id();
    }

    public int liveRows() {
        return ref.rows() - dead.count();
    }

    /** The live rows' part of {@link RunRef#weight}. */
    public long liveWeight() {
        return ref.weight() * liveRows() / ref.rows();
    }

    /** The stored or inline things that this needs in order to be read. */
    public Stream<RunId> named() {
        DeadRows.Saved saved = dead.saved();
        return saved == null ? Stream.of(id()) : Stream.of(id(), saved.id());
    }
}
