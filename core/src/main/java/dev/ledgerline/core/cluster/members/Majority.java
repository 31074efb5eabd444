package dev.ledgerline.core.cluster.members;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges processes once for all tables, by whom this one misses and whom the others say that they miss. The members that
 * the store shows {@linkplain LifeSigns silent} are not counted, so the survivors of any number of deaths soon are a
 * majority again, and the smaller side of a partition never is. It asks nothing of the store or a peer. Only timing
 * depends on it. Thread-safe.
 */
public final class Majority {
    /** When a network is mended, one peer answers before the other, which says nothing against that one. */
    private static final Duration MENDED_WITHIN = Duration.ofSeconds(3);

    /** By then the greetings say the same, if it still holds. */
    private static final Duration VERDICT_HOLDS_FOR = Duration.ofSeconds(1);

    private final Members members;
    private final LifeSigns signs;
    private final Platform platform;
    private final Map<String, Long> condemnedNanos = new ConcurrentHashMap<>();
    private volatile @Nullable Long lackedNanos;

    Majority(Members members, LifeSigns signs, Platform platform) {
        this.members = members;
        this.signs = signs;
        this.platform = platform;
    }

    /** Whether this process reaches at most half of the members, itself included. */
    public boolean isLacking() {
        boolean isLacking = reached().size() + 1 <= beyondReach();
        if (isLacking) {
            lackedNanos = platform.nanoTime();
        }
        return isLacking;
    }

    /** The same now or in the last few seconds. */
    public boolean wasLackingLately() {
        return isLacking() || isWithin(MENDED_WITHIN, lackedNanos);
    }

    /** Whether those that it misses could be a majority. */
    public boolean isOutnumbered() {
        return reached().size() + 1 < beyondReach();
    }

    /** The same even if the process at that address is dead. */
    public boolean isOutnumberedWithout(String address) {
        return reached().size() + 1 < beyondReach() - (members.misses(address) ? 1 : 0);
    }

    /** Whether most members miss it, this process among them. */
    public boolean condemns(String address) {
        return members.misses(address)
                && (isWithin(VERDICT_HOLDS_FOR, condemnedNanos.get(address)) || votesWanted(address, Set.of()) == 0);
    }

    /** For a majority that was found by asking, before the greetings told of it. */
    public void noteCondemned(String address) {
        condemnedNanos.values().removeIf(nanos -> !isWithin(VERDICT_HOLDS_FOR, nanos));
        condemnedNanos.put(address, platform.nanoTime());
    }

    /**
     * Whether to end its terms in all tables. One that this process has never known to live is taken for a coordinator
     * of an earlier cluster.
     */
    public boolean hasFailed(String address) {
        return condemns(address) || (members.misses(address) && !isKnown(address) && !wasLackingLately());
    }

    /** How many more members must miss it, beside this process, those whose greetings say so, and those {@code agreeing}. */
    public int votesWanted(String address, Set<String> agreeing) {
        List<Member> reached = reached();
        Set<String> others = new HashSet<>(members.missed());
        others.add(address);
        others.removeIf(this::isSilent);
        reached.forEach(member -> others.add(member.address()));
        long votes = 1
                + reached.stream()
                        .filter(member -> member.misses(address) || agreeing.contains(member.address()))
                        .count();
        return (int) Math.max(0, (others.size() + 1) / 2 + 1 - votes);
    }

    /** The other members within reach whose last greeting does not say that they miss it. Those of 0.5.0 never say. */
    public List<String> undecidedOn(String address) {
        return reached().stream()
                .filter(member -> !member.address().equals(address) && !member.misses(address))
                .map(Member::address)
                .toList();
    }

    /** The other members that this process does not miss. */
    public List<Member> reached() {
        return members.all().stream()
                .filter(member -> member.id() != members.id() && !members.misses(member.address()))
                .toList();
    }

    /** How many it misses that may well be at work. */
    private long beyondReach() {
        return members.missed().stream()
                .filter(address -> isKnown(address) && !isSilent(address))
                .count();
    }

    private boolean isKnown(String address) {
        return signs.isAlive(address)
                || members.all().stream().anyMatch(member -> member.address().equals(address));
    }

    /** A member of 0.5.0 leaves no signs. */
    private boolean isSilent(String address) {
        return signs.isSilent(address)
                && members.all().stream()
                        .noneMatch(member -> member.address().equals(address)
                                && member.report().missed() == null);
    }

    private boolean isWithin(Duration period, @Nullable Long sinceNanos) {
        return sinceNanos != null && platform.nanoTime() - sinceNanos < period.toNanos();
    }
}
