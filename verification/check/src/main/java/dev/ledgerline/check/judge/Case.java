package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.History;

/** A history, what follows from it, and the verdict so far. */
record Case(History history, Log log, Replay replay, Knowledge knowledge, Verdict verdict) {
    void expect(Promise promise, boolean kept, Object... evidence) {
        verdict.expect(promise, kept, evidence);
    }

    /** Whether the log reaches this far. If not, that is a violation already, and nothing more can be said. */
    boolean covers(long version) {
        return version <= log.newest();
    }

    /** Whether the versions before this one may have been out of date for the whole retention period by then. */
    boolean mayHaveExpiredItsPast(long version, long time) {
        return covers(version) && log.notBefore(version) + history.setup().retentionMicros() <= time;
    }
}
