package dev.ledgerline.cli;

import dev.ledgerline.api.ErrorCode;

/** A command's exit status, grouped by what a script should do next. */
final class ExitCodes {
    static final int FAILED = 1;
    static final int USAGE = 2;

    /** What a shell reports for a process that SIGPIPE ended. */
    static final int READER_GONE = 141;

    static final String HELP = """
            Exit status: 0 done, 1 failed, 2 bad usage or input, 3 not found or expired, 4 conflict,
            5 try again later, 6 outcome unknown, 7 access refused.
            """;

    private ExitCodes() {}

    static int of(ErrorCode code) {
        return switch (code) {
            case CORRUPT, INTERNAL -> FAILED;
            case BAD_REQUEST, TOO_LARGE -> USAGE;
            case NOT_FOUND, VERSION_EXPIRED -> 3;
            case CONFLICT -> 4;
            case BUSY, SPILL_CAP_EXCEEDED -> 5;
            case OUTCOME_UNKNOWN -> 6;
            case UNAUTHORIZED, FORBIDDEN -> 7;
        };
    }
}
