package dev.ledgerline.core.cluster.members;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long each other member has lately taken to answer this one, and which of them are much slower than the rest. They are
 * only compared with each other, so a slow network, an overload or this process's own pauses make none stand out. Thread-safe.
 */
final class ReplyTimes {
    /** A member that is left alone soon answers quickly again, and would be given its load back at once. */
    static final Duration SLOW_FOR = Duration.ofSeconds(15);

    /** The others must carry the load of the slow ones. */
    private static final int MEMBERS_PER_SLOW = 4;

    private static final int REMEMBERED_REPLIES = 32;

    /** So that one collection does not make a member slow. */
    private static final long LONGEST_COUNTED_NANOS = Duration.ofMillis(50).toNanos();

    private static final int TIMES_USUAL = 2;

    /** More than lies between a region's zones. */
    private static final long NOISE_NANOS = Duration.ofMillis(3).toNanos();

    private final Platform platform;
    private final Map<Long, Long> meanNanos = new HashMap<>();
    private final Map<Long, Long> slowUntilNanos = new HashMap<>();

    ReplyTimes(Platform platform) {
        this.platform = platform;
    }

    synchronized void add(long member, long tookNanos) {
        long mean = meanNanos(member);
        meanNanos.put(member, mean + (Math.min(tookNanos, LONGEST_COUNTED_NANOS) - mean) / REMEMBERED_REPLIES);
    }

    synchronized long meanNanos(long member) {
        return meanNanos.getOrDefault(member, 0L);
    }

    /** The slow ones among the living {@code others}, the slowest first. All else is forgotten. */
    synchronized List<Long> slowAmong(List<Long> others) {
        long nowNanos = platform.nanoTime();
        meanNanos.keySet().retainAll(others);
        slowUntilNanos.values().removeIf(until -> until - nowNanos <= 0);
        List<Long> slowestFirst = others.stream()
                .sorted(Comparator.comparingLong(this::meanNanos).reversed())
                .toList();
        int most = (others.size() + 1) / MEMBERS_PER_SLOW;
        for (long member : slowestFirst.subList(0, most)) {
            if (meanNanos(member) > TIMES_USUAL * meanNanos(slowestFirst.get(others.size() / 2)) + NOISE_NANOS) {
                slowUntilNanos.put(member, nowNanos + SLOW_FOR.toNanos());
            }
        }
        return slowestFirst.stream()
                .filter(slowUntilNanos::containsKey)
                .limit(most)
                .toList();
    }
}
