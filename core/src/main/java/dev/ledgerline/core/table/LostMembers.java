package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The tables in use that have lost their sequencer with a whole member. */
record LostMembers(Members members, OpenTables tables) {
    /** The busiest first. Reads nothing. */
    List<OpenTable> orphans() {
        Set<String> lost = members.all().stream()
                .filter(member -> !member.isAlive())
                .map(Member::address)
                .collect(Collectors.toSet());
        if (lost.isEmpty()) {
            return List.of();
        }
        return tables.awake().stream()
                .filter(table -> lost.contains(table.log().head().peek().sequencerAddress()))
                .map(table -> Map.entry(table, table.activity().commitsPerSecond()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
