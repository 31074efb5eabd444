package dev.ledgerline.core.io;

/** The scheduler stopped waiting for a call, which may or may not have been sent. */
public final class NoAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoAnswerException(String problem) {
        super(problem);
    }
}
