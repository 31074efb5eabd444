package dev.ledgerline.core.action;

/** What to do with text that lies between two values of its type. A bound may be loosened, never tightened. */
public enum Rounding {
    /** For a minimum: take a lower value, or none. */
    DOWN,
    /** For a maximum: take a higher value, or none. */
    UP,
    /** For a partition value: refuse it. */
    EXACT
}
