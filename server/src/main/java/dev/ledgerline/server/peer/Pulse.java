package dev.ledgerline.server.peer;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a living coordinator answers to a ping. Pings need no token, so it names no table.
 *
 * @param stuck the hashes of the names of the tables that it cannot sequence. A collision costs a takeover at worst
 * @param calls the ids of the calls from others that it has been at for a while
 */
record Pulse(Set<Integer> stuck, Set<String> calls) {
    static final Pulse PLAIN = new Pulse(Set.of(), Set.of());

    Pulse {
        stuck = Set.copyOf(stuck);
        calls = Set.copyOf(calls);
    }

    static Pulse of(Collection<String> stuckTables, Set<String> calls) {
        return new Pulse(stuckTables.stream().map(String::hashCode).collect(Collectors.toSet()), calls);
    }

    boolean canSequence(String table) {
        return !stuck.contains(table.hashCode());
    }
}
