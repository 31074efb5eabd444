package dev.ledgerline.core.store;

/** The death of a process under test. It is an error, so that no ordinary handler can carry on past it. */
public final class SimulatedCrash extends Error {
    private static final long serialVersionUID = 1;

    public SimulatedCrash(String message) {
        super(message);
    }
}
