package dev.ledgerline.server.admission;

/** Holds a place or a buffer on behalf of a client. Its methods are called from any thread and must not block. */
public interface Evictable {
    /** How long it has been waiting for its client to send or take more bytes; 0 if it is not. */
    long stalledNanos();

    /** Closes the connection. The holder then fails and gives back what it holds. */
    void cutOff();
}
