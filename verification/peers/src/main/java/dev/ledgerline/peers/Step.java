package dev.ledgerline.peers;

/** The steps of the comparison, in order. Each runs in a new JVM, so none is warmed by the one before. */
enum Step {
    /** Writes the base, on all cores and untimed. */
    BUILD,
    /** Small plans over sockets, on the base, for the contestants that are servers. */
    SERVED_PLANS,
    /** Commits the tail, and then checkpoints. */
    CHECKPOINT,
    /** Ledgerline's alone: the peers' only checkpoint rewrites everything. */
    FULL_CHECKPOINT,
    PLANS,
    COMMITS,
    MERGE
}
