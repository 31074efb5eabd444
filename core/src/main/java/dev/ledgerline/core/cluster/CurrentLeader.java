package dev.ledgerline.core.cluster;

import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sequence.TableLog;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the leader of the term that this process leads in, and nothing while it follows. Thread-safe. */
public final class CurrentLeader {
    private final TableLog table;
    private final Function<TableLog, Leader> factory;
    private @Nullable Leader leader;

    public CurrentLeader(TableLog table, Function<TableLog, Leader> factory) {
        this.table = table;
        this.factory = factory;
    }

    /** Null unless this process leads. */
    public synchronized @Nullable Leader current() {
        Sequencer sequencer = table.leadership().sequencer();
        Leader known = leader;
        if (sequencer == null || !table.head().peek().isSequencedBy(sequencer.term())) {
            leader = null;
        } else if (known == null || known.term() != sequencer.term()) {
            leader = factory.apply(table.inTerm(sequencer));
        }
        return leader;
    }
}
