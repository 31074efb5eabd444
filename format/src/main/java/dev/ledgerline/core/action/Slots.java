package dev.ledgerline.core.action;

import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.Vector;
import org.jspecify.annotations.Nullable;

/** A batch's vectors by slot. Each is made on first use, so a statistic that no action has costs nothing. */
final class Slots {
    private final ActionSchema schema;
    private final RowBatch batch;
    private final @Nullable Vector[] vectors;

    Slots(ActionSchema schema, RowBatch batch) {
        this.schema = schema;
        this.batch = batch;
        vectors = new Vector[schema.streams.size()];
    }

    Vector vector(int slot) {
        Vector vector = vectors[slot];
        if (vector == null) {
            vector = batch.vector(schema.streams.get(slot));
            vectors[slot] = vector;
        }
        return vector;
    }

    /** The row of the action being parsed. Its entry is added last, since JSON fields come in any order. */
    int row() {
        return batch.rows();
    }
}
