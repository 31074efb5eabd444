package dev.ledgerline.core.run.merge;

/** What a merge does with a path that is live in more than one input. */
public enum Duplicates {
    NEWEST_WINS,
    /** Fails with {@code bad_request}, naming the path. */
    REFUSE
}
