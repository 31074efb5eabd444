package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.upkeep.compaction.Errand;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other coordinators, as those that compact and index for a sequencer. That leaves its cores to the work which only
 * it can do. Only speed depends on them. Thread-safe.
 */
final class Deputies implements Errand.Runners {
    private static final Logger LOG = LoggerFactory.getLogger(Deputies.class);

    private final Peers peers;
    private final Members members;
    private final BiFunction<String, Errand, Reply> line;

    Deputies(Peers peers, Members members, BiFunction<String, Errand, Reply> line) {
        this.peers = peers;
        this.members = members;
        this.line = line;
    }

    @Override
    public int count() {
        return among(members.alive()).size();
    }

    /** Release 0.4.0 takes the message for one to a sequencer, and disowns it. */
    @Override
    public @Nullable RunRef run(Errand errand) {
        List<String> deputies = among(members.order(errand.firstInput().toString()));
        try {
            return deputies.isEmpty()
                    ? null
                    : line.apply(deputies.get(0), errand).valueOrThrow().run();
        } catch (LedgerlineException | PeerUnreachableException e) {
            LOG.debug("{} has not done a compaction: {}", deputies.get(0), e.getMessage());
            return null;
        }
    }

    private List<String> among(List<Member> candidates) {
        return candidates.stream()
                .filter(Member::isReady)
                .map(Member::address)
                .filter(address -> peers.canCall(address) && peers.suspicion(address) < 1)
                .toList();
    }
}
