package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunRef;
import java.util.List;

/** Runs that many commits search, with the one name for them that all their findings carry. Immutable. */
public final class NamedRuns {
    public static final NamedRuns NONE = new NamedRuns(List.of());

    private final List<RunRef> refs;
    private final RunIds ids;

    public NamedRuns(List<RunRef> refs) {
        this.refs = List.copyOf(refs);
        this.ids = RunIds.of(refs);
    }

    public List<RunRef> refs() {
        return refs;
    }

    public RunIds ids() {
        return ids;
    }
}
