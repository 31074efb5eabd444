package dev.ledgerline.server.peer;

import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.Lane;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Has small requests wait where they will be served soonest. A coordinator that has lost its store sends them to the
 * others, since it would meet them again as a backlog of repeats. One that has just lost a peer keeps them, since a
 * client that it refused would go on to wait for that peer.
 */
public final class QueuesInFailover {
    private static final Duration WAIT_WITHOUT_STORE = Duration.ofMillis(500);

    /** The backlog has copies whose clients have been served elsewhere, which are no sign of an overload. */
    private static final Duration TIME_FOR_BACKLOG = Duration.ofSeconds(3);

    private final List<Lane> lanes;
    private final HttpPeers peers;
    private final BooleanSupplier hasStore;
    private final Supplier<List<String>> members;

    public QueuesInFailover(Admission admission, HttpPeers peers, Ledger ledger) {
        this(
                List.of(admission.reads(), admission.commits()),
                peers,
                ledger::canRead,
                () -> ledger.members().alive().stream().map(Member::address).toList());
    }

    QueuesInFailover(List<Lane> lanes, HttpPeers peers, BooleanSupplier hasStore, Supplier<List<String>> members) {
        this.lanes = lanes;
        this.peers = peers;
        this.hasStore = hasStore;
        this.members = members;
    }

    /** To be called a few times a second. Does not block. */
    public void review() {
        if (peers.hasJustMissedAny()) {
            lanes.forEach(lane -> lane.suspendShedding(TIME_FOR_BACKLOG));
        }
        if (!hasStore.getAsBoolean()) {
            members.get().stream()
                    .filter(address -> !address.equals(peers.self()))
                    .forEach(address -> peers.ifAlive(address, this::sendElsewhere));
        }
    }

    private void sendElsewhere() {
        if (!hasStore.getAsBoolean()) {
            lanes.forEach(lane -> lane.turnAway(
                    WAIT_WITHOUT_STORE,
                    "This coordinator cannot reach its store, but another can. Nothing was written. Try another."));
        }
    }
}
