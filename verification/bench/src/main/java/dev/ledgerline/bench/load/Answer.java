package dev.ledgerline.bench.load;

import dev.ledgerline.bench.model.Fingerprint;
import org.jspecify.annotations.Nullable;

/** A reply. The times are {@link System#nanoTime}'s, and leave out the load generator's own work on the reply. */
record Answer(long version, @Nullable Fingerprint files, long firstBytesNanos, long lastBytesNanos) {
    static Answer now(long version, @Nullable Fingerprint files) {
        long now = System.nanoTime();
        return new Answer(version, files, now, now);
    }
}
