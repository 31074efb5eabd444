package dev.ledgerline.core.interval;

/** What a zone's bounds say of the files in it. */
public enum Verdict {
    NONE,
    /** The bounds do not decide. */
    SOME,
    ALL
}
