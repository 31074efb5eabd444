package dev.ledgerline.core.proof;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether two processes share a store, however each spells its location. Thread-safe.
 *
 * <p>A copy of a store has the same tables, terms and addresses. So a caller that has seen a term creates an object for
 * it, which the term's sequencer must find. A copy that has the term was taken before that, or the caller is not on it.
 */
public final class StoreProof {
    private final Store store;
    private final long process;
    private volatile @Nullable Long presentedTerm;
    /** By caller, the last term for which its object was found. */
    private final Map<Long, Long> accepted = new ConcurrentHashMap<>();

    /** @param process a number that this process drew at random when it started */
    public StoreProof(Store store, long process) {
        this.store = store;
        this.process = process;
    }

    /** What to send along to the sequencer of {@code term}. The first call for a term writes to the store. */
    public long present(long term) {
        Long presented = presentedTerm;
        if (presented == null || presented != term) {
            IoClass.LOG.run(
                    () -> store.put(Callers.proofOf(term, process), ByteBuffer.wrap(Envelope.WITNESS.seal(""))));
            presentedTerm = term;
        }
        return process;
    }

    /** Whether the caller that presented {@code proof} is on this store. The first call for a term asks the store. */
    public boolean accepts(long term, long proof) {
        Long known = accepted.get(proof);
        if (known != null && known == term) {
            return true;
        }
        boolean found = IoClass.LOG.call(() -> store.size(Callers.proofOf(term, proof)) >= 0);
        if (found) {
            accepted.put(proof, term);
        }
        return found;
    }
}
