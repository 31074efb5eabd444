package dev.ledgerline.core.proof;

import dev.ledgerline.core.io.SharedRead;
import java.util.function.BooleanSupplier;

/** A read's proof that is under way. For one thread. */
public final class Proving {
    private final SharedRead.Wait begun;
    private final BooleanSupplier outcome;

    public Proving(SharedRead.Wait begun) {
        this(begun, begun::await);
    }

    Proving(SharedRead.Wait begun, BooleanSupplier outcome) {
        this.begun = begun;
        this.outcome = outcome;
    }

    public boolean await() {
        return outcome.getAsBoolean();
    }

    public void cancel() {
        begun.cancel();
    }
}
