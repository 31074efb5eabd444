package dev.ledgerline.core.plan;

import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.StoredVectors;

/** Cuts a chunk's files into steps, since their deletion vectors can be far longer than its size allows for. For one thread at a time. */
final class VectorSteps {
    private final StoredVectors vectors = new StoredVectors();
    private final EntryBatch step = new EntryBatch();
    private final EntryBatch files;
    private int next;

    VectorSteps(EntryBatch files) {
        this.files = files;
    }

    boolean hasNext() {
        return next < files.count();
    }

    /** Valid until the next call. */
    EntryBatch next() {
        int from = next;
        for (long bytes = 0; hasNext() && bytes < StoredVectors.STEP_BYTES; next++) {
            bytes += vectors.mostBytes(files.runOf(next), files.row(next), files.flags(next));
        }
        step.copy(files, from, next);
        return step;
    }
}
