package dev.ledgerline.core.cluster;

import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.tenure.Witness;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** How a coordinator reaches the others. Only speed depends on it: the store decides everything. */
public interface Peers {
    /** For a process that nobody can call, and that calls nobody. It takes a table over whenever it writes. */
    Peers NONE = new Peers() {
        @Override
        public String self() {
            return "";
        }

        @Override
        public Pending<byte[]> call(String address, String table, byte[] request) {
            throw new PeerUnreachableException(address + " cannot be called from an embedded ledger");
        }

        @Override
        public boolean isAlive(String address) {
            return false;
        }
    };

    /** The address at which the others reach this process, or the empty string. */
    String self();

    /** Whether that is another process's address, and this one makes calls. */
    default boolean canCall(String address) {
        return !address.isEmpty() && !self().isEmpty() && !address.equals(self());
    }

    /**
     * Has the peer run {@link Ledger#receive}. Finishing waits for as long as it shows signs of life, and may be repeated on
     * any threads, since a call can carry many commits.
     *
     * @throws PeerUnreachableException if it refuses the connection, falls silent or has lost the call
     * @throws PeerRefusalException if it does not accept this process's token, or does not understand the message
     */
    Pending<byte[]> call(String address, String table, byte[] request);

    /** The same, but also ends when {@code givesUp}, which must not block, says so of what a ping has shown. */
    default Pending<byte[]> call(String address, String table, byte[] request, Predicate<Health> givesUp) {
        return call(address, table, request);
    }

    /** The same, on somebody's behalf. */
    default Pending<byte[]> call(
            String address, String table, byte[] request, Predicate<Health> givesUp, CallOrigin origin) {
        return call(address, table, request, givesUp);
    }

    /** Like {@link #call}, but does not wait, and the request may be lost. */
    default void tell(String address, String table, byte[] request) {}

    /** Has the peer run {@link Ledger#slotsAfter}. Returns no bytes if it fails to, or takes longer than allowed. */
    default byte[] slotsAfter(String address, String table, Feed.Question question, Duration patience) {
        return new byte[0];
    }

    /** Whether the peer has said that it takes a {@link Feed.Question} for a proof. Asks nothing. */
    default boolean offersProofs(String address) {
        return false;
    }

    /** Has the peer run {@link Ledger#dropCaches}. Returns false if it fails to, or is another process than {@code asked}. */
    default boolean dropCaches(String address, String table, long asked, long asker, long beforeSlot) {
        return false;
    }

    /** See {@link Members.Line}. */
    default CompletableFuture<Optional<Report>> greet(String address, long asked, long asker) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** See {@link Witness.Line}. */
    default CompletableFuture<Optional<Witness.Answer>> askWitness(String address, Witness.Question question) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** How long the peer has been silent, as a share of what is too long for it. Asks nothing. */
    default double suspicion(String address) {
        return 0;
    }

    /** Whether any reply has just come from the peer, even one that says it cannot sequence. Asks nothing. */
    default boolean hasJustReplied(String address) {
        return false;
    }

    /** Whether the peer answers, and says that it {@link Ledger#canRead}. */
    boolean isAlive(String address);

    /** Asks the peer, and gives it up to a second. */
    default Health health(String address, String table) {
        return isAlive(address) ? Health.SOUND : Health.SILENT;
    }

    /** The same, but waits only a moment: a last chance for a peer that has been silent. */
    default Health promptHealth(String address, String table) {
        return health(address, table);
    }
}
