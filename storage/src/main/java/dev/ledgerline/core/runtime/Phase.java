package dev.ledgerline.core.runtime;

import java.util.Locale;

/** Where a request's time can go. See {@link Trace}. */
public enum Phase {
    /** Waiting for the request's body. */
    RECEIVE,
    /** Waiting for admission, for a thread or for a core. */
    QUEUE,
    /** Finding out that a read is current, with the calls to the store and to the sequencer that this takes. */
    PROOF,
    /** Waiting for a permit to compute, or for memory. */
    PERMIT,
    /** Waiting for an index to be built. */
    INDEX,
    /** Calls to a remote store, and waits for what another thread is fetching. */
    STORE,
    /** Waiting for bytes from other coordinators' disks. */
    PEER,

    /** Reads of a local file that missed the page cache. */
    DISK,
    /** Passing a write to the sequencer, less what the sequencer accounts for. */
    FORWARD,
    /** Writing, or waiting for, the checkpoints that have fallen too far behind for a write to go on. */
    CHECKPOINT,
    /** Waiting for the sequencer to put a write in a slot. */
    TURN,
    /** The store's write of that slot. */
    WRITE,
    /** All other time on a thread, which includes the time that the system does not run it. */
    PROCESSOR,
    /** Sending the reply. */
    SEND;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name in headers, metrics and logs. */
    public String label() {
        return label;
    }
}
