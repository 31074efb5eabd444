package dev.ledgerline.core.action;

import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.LongVector;

/**
 * Actions of one kind, in the order in which they came.
 *
 * @param lines the line that each row came from, for messages
 */
public record ActionRows(RowBatch batch, LongVector lines) {
    public ActionRows() {
        this(new RowBatch(), new LongVector());
    }

    public int count() {
        return batch.rows();
    }

    public void clear() {
        batch.clear();
        lines.clear();
    }
}
