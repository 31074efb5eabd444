package dev.ledgerline.core.prefetch;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one lane of a {@link RunKeeper} wants, what it has, and when it looks again. One thread changes it, and any may ask. */
final class Holdings {
    /** A copy may have been evicted or found damaged, or room may have come free. */
    private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    private record Attempt(boolean succeeded, long firstNanos, long lastNanos) {
        /** What is absent is asked for less often the longer it has been so. */
        boolean isOver(long nowNanos) {
            long pause = succeeded
                    ? LONGEST_PAUSE_NANOS
                    : Math.min(LONGEST_PAUSE_NANOS, SHORTEST_PAUSE_NANOS + (lastNanos - firstNanos) / 16);
            return nowNanos - lastNanos >= pause;
        }
    }

    private final Platform platform;
    private final Map<Wanted, Attempt> attempts = new ConcurrentHashMap<>();
    private final Set<RunId> withEntries = ConcurrentHashMap.newKeySet();
    private volatile List<Wanted> wanted = List.of();
    private volatile boolean hasCaughtUp;

    Holdings(Platform platform) {
        this.platform = platform;
    }

    /** Forgets all else. Returns whether that is a change. */
    boolean want(List<Wanted> next) {
        if (next.equals(wanted)) {
            return false;
        }
        wanted = next;
        attempts.keySet().retainAll(new HashSet<>(next));
        withEntries.retainAll(runs());
        return true;
    }

    Set<RunId> runs() {
        return wanted.stream().map(each -> each.run().id()).collect(Collectors.toSet());
    }

    /** @param mayVanish whether something that has been fetched needs another look now and then */
    Stream<Wanted> due(Predicate<Wanted> mayVanish) {
        long nowNanos = platform.nanoTime();
        return wanted.stream().filter(each -> {
            Attempt last = attempts.get(each);
            return last == null || (last.isOver(nowNanos) && (!last.succeeded || mayVanish.test(each)));
        });
    }

    void note(Wanted each, boolean succeeded) {
        long nowNanos = platform.nanoTime();
        Attempt last = attempts.get(each);
        attempts.put(
                each, new Attempt(succeeded, last == null || last.succeeded ? nowNanos : last.firstNanos, nowNanos));
    }

    void noteEntries(RunId run, boolean areHere) {
        if (areHere) {
            withEntries.add(run);
        } else {
            withEntries.remove(run);
        }
    }

    void makeDue(Predicate<Wanted> which) {
        attempts.keySet().removeIf(which);
    }

    boolean hasEntries(RunId run) {
        return withEntries.contains(run);
    }

    /** Keys are too large to be waited for. */
    boolean hasTried(RunId run) {
        return wanted.stream()
                .filter(each -> each.run().id().equals(run) && each.need() != Wanted.Need.KEYS)
                .allMatch(attempts::containsKey);
    }

    /** Whether there has been a moment at which all but the keys had been tried. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    void noteProgress() {
        hasCaughtUp = hasCaughtUp
                || wanted.stream().allMatch(each -> each.need() == Wanted.Need.KEYS || attempts.containsKey(each));
    }

    Stream<Wanted> lacking() {
        return wanted.stream().filter(each -> {
            Attempt last = attempts.get(each);
            return last == null || !last.succeeded;
        });
    }

    Stream<Wanted> failed() {
        return attempts.entrySet().stream()
                .filter(each -> !each.getValue().succeeded)
                .map(Map.Entry::getKey);
    }
}
