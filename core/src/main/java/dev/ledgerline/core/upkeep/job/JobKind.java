package dev.ledgerline.core.upkeep.job;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A kind of background job, as a function from one stored object to another, so that any process that can reach the
 * store can do it. If several do, the first result counts. Cleanup deletes both objects once they are old.
 *
 * @param name the {@link Lease#kind} of its leases
 */
public record JobKind<I, R>(String name, Class<I> inputType, Class<R> resultType) {
    /** What a worker does with a lease of the job {@code id}. */
    public void carryOut(Store store, RunId id, Function<I, R> work) {
        I input = Envelope.JOB.read(store, inputName(id), inputType);
        if (input == null) {
            throw LedgerlineException.notFound("There is no " + name + " job " + id + " in " + store.location() + ".");
        }
        Envelope.JOB.create(store, resultName(id), work.apply(input));
        if (store.size(inputName(id)) < 0) {
            // An erasure has swept the job away, and its result may name erased files.
            store.delete(List.of(resultName(id)));
        }
    }

    void publish(Store store, RunId id, I input) {
        Envelope.JOB.create(store, inputName(id), input);
    }

    /** Null until a worker has stored it. */
    public @Nullable R result(Store store, RunId id) {
        return Envelope.JOB.read(store, resultName(id), resultType);
    }

    private static String inputName(RunId id) {
        return id.objectName("job");
    }

    private static String resultName(RunId id) {
        return id.objectName("result-0");
    }
}
