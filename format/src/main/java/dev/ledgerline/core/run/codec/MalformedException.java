package dev.ledgerline.core.run.codec;

/** Bytes that no writer produces. Whoever knows the object they came from turns this into {@code corrupt}. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String problem) {
        super(problem);
    }
}
