package dev.ledgerline.core.tenure;

/** How a coordinator shows that a read is fresh. Writes are always proven by the store. */
public enum ReadProof {
    /** Each read waits for a round of requests to the store. No clock takes part. */
    STORE,

    /**
     * Other coordinators vouch for the sequencer, which takes a distant store's 30 ms off every read. It is off by default,
     * since a read can be stale if all their clocks stop, and damage is noticed up to 0.75 s later. Turn it on where that wait
     * matters, and the coordinators have machines of their own. See docs/witnesses.md and journal/witnesses.md.
     */
    WITNESSES
}
