package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import java.time.Duration;
import java.util.List;

/** Which member each table belongs to, and the call by which one member wakes a table in another. Only speed depends on either. */
record TableShares(Members members, Peers peers) {
    /** How long a wake-up call keeps a table awake. */
    static final Duration CALL_LASTS = Duration.ofSeconds(25);

    /** False while a new process would take all tables for its own, and their sequencers for dead. */
    boolean areKnown() {
        return peers.self().isEmpty() || members.hasMetAll();
    }

    boolean isOwn(String table) {
        return members.order(table).get(0).id() == members.id();
    }

    /** Whether a ready member comes before this one in the table's order. */
    boolean belongsToReadyPeer(String table) {
        return members.order(table).stream()
                .takeWhile(member -> member.id() != members.id())
                .anyMatch(Member::isReady);
    }

    /** The other living members, in the table's order. */
    List<Member> others(String table) {
        return members.order(table).stream()
                .filter(member -> member.id() != members.id())
                .toList();
    }

    boolean isPeer(String address) {
        return !address.equals(peers.self())
                && members.alive().stream().anyMatch(member -> member.address().equals(address));
    }

    void wake(String address, String table) {
        peers.tell(address, table, new byte[0]);
    }

    static boolean isWakeUpCall(byte[] message) {
        return message.length == 0;
    }
}
