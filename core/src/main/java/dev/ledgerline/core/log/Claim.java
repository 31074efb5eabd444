package dev.ledgerline.core.log;

import dev.ledgerline.core.run.RunRef;

/** Paths whose files a vacuum may be deleting, and which therefore cannot be added. */
public record Claim(RunRef ref, Status status) {
    public enum Status {
        /** One vacuum is at work, and drops the claim when it is done. */
        OWNED,
        /** It can never be dropped, since a paused vacuum, a held-up delete or a paused writer may yet act on it. */
        SHARED,
        /** A shared claim whose files are gone. */
        SPENT
    }
}
