package dev.ledgerline.core.plan;

import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.run.EntryBatch;

/** What a chunk is read into and printed to. New ones would be half of all that a small plan allocates. */
record ChunkBuffers(EntryBatch entries, JsonBuffer text) {
    long retainedBytes() {
        return entries.retainedBytes() + text.array().length;
    }
}
