package dev.ledgerline.api;

import java.util.Locale;

/** Why a request failed, grouped by the caller's next move. */
public enum ErrorCode {
    BAD_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    VERSION_EXPIRED(410),
    TOO_LARGE(413),
    CORRUPT(500),
    /** A defect in Ledgerline. A write may or may not have happened. */
    INTERNAL(500),
    /** Nothing was written; try again. */
    BUSY(503),
    /** The write may have happened; repeat it with the same idempotency key to find out. */
    OUTCOME_UNKNOWN(503),
    SPILL_CAP_EXCEEDED(507);

    private final int status;

    ErrorCode(int status) {
        this.status = status;
    }

    /** The HTTP status that carries this code. */
    public int status() {
        return status;
    }

    /** The code as replies spell it. */
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
