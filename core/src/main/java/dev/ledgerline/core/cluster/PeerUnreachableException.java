package dev.ledgerline.core.cluster;

import org.jspecify.annotations.Nullable;

/** A peer did not answer. It may have received the request. */
public final class PeerUnreachableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PeerUnreachableException(String message) {
        super(message);
    }

    public PeerUnreachableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
