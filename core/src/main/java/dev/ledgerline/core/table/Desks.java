package dev.ledgerline.core.table;

import dev.ledgerline.core.sequence.Sequencer;
import dev.ledgerline.core.sequence.TableLog;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the desk of the term that this process leads in, and nothing while it follows. Thread-safe. */
final class Desks {
    private final TableLog table;
    private final Function<TableLog, Desk> factory;
    private @Nullable Desk desk;

    Desks(TableLog table, Function<TableLog, Desk> factory) {
        this.table = table;
        this.factory = factory;
    }

    /** Null unless this process leads. */
    synchronized @Nullable Desk current() {
        Sequencer sequencer = table.leadership().sequencer();
        Desk known = desk;
        if (sequencer == null || !table.head().peek().isSequencedBy(sequencer.term())) {
            desk = null;
        } else if (known == null || known.term() != sequencer.term()) {
            desk = factory.apply(table.inTerm(sequencer));
        }
        return desk;
    }
}
