package dev.ledgerline.api;

import java.util.Locale;

/** A request was refused for the {@link Position} that it stated. This copy of it wrote nothing. */
public final class PositionException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The key of an earlier copy could have been forgotten since. If there was no copy, a newer position will do. */
        STALE(ErrorCode.OUTCOME_UNKNOWN),
        /** The log does not have it. */
        UNKNOWN(ErrorCode.CORRUPT);

        private final ErrorCode code;

        Reason(ErrorCode code) {
            this.code = code;
        }

        /** As the {@code position} of a problem spells it. */
        public String wireName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Reason reason;

    public PositionException(Reason reason, String detail) {
        super(reason.code, detail);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }
}
