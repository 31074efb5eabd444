package dev.ledgerline.core.cluster;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says why this process has taken a table over: once for each term, though many requests try it together. Thread-safe. */
final class TakeoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);

    private final TableLog table;
    private final AtomicLong loggedTerms = new AtomicLong();

    TakeoverLog(TableLog table) {
        this.table = table;
    }

    /** After a try at following {@code before}. A table's first term follows nothing. */
    void note(TableState before, String reason) {
        long terms = table.leadership().terms();
        if (loggedTerms.getAndAccumulate(terms, Math::max) < terms && before.exists()) {
            Entry.Fence last = before.sequencer();
            String from = last == null || last.address().isEmpty() ? "" : " from " + last.address();
            LOG.info("Took {} over{}: {}.", table.name(), from, reason);
        }
    }
}
