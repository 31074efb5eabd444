package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one lane of a {@link RunKeeper} wants, what it has, and when it looks again. One thread changes it, and any may ask. */
final class Holdings {
    /** A copy may have been evicted or found damaged, or room may have come free. */
    private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    /** The owners before this one have their copies by then, and can lend them. */
    private static final long NEXT_COPY_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

    /** A takeover, or a member's short pause, is over by then. */
    private static final long MEMBERS_SETTLE_NANOS = Duration.ofSeconds(5).toNanos();

    /** @param copies for how many of the owners it was made; 0 if the members have changed since */
    private record Attempt(boolean succeeded, int copies, long firstNanos, long lastNanos) {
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

    private volatile List<String> members = List.of();
    private long membersChangedNanos;

    Holdings(Platform platform) {
        this.platform = platform;
    }

    /** A change makes all that is shared due, since its owners may have changed. */
    void shareAmong(List<String> living) {
        if (!living.equals(members)) {
            attempts.replaceAll((each, last) -> new Attempt(last.succeeded, 0, last.firstNanos, last.lastNanos));
            members = living;
            membersChangedNanos = platform.nanoTime();
        }
    }

    /** For how many of its owners the next attempt is. First copies of everything come before any second. */
    int nextCopies(Wanted each) {
        Attempt last = attempts.get(each);
        int most = haveMembersSettled() ? mostCopies(each) : 1;
        return last == null || !last.succeeded ? 1 : Math.max(1, Math.min(most, last.copies + 1));
    }

    private int mostCopies(Wanted each) {
        return each.isShared() ? Math.min(LocalDisk.RANKS, members.size()) : 0;
    }

    private boolean haveMembersSettled() {
        return platform.nanoTime() - membersChangedNanos >= MEMBERS_SETTLE_NANOS;
    }

    private boolean lacksCopies(Wanted each, Attempt last) {
        return last.copies < mostCopies(each) && (last.succeeded || last.copies == 0);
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

    /**
     * Those with the fewest {@link #nextCopies}.
     *
     * @param mayVanish whether something that has been fetched needs another look now and then
     */
    Stream<Wanted> due(Predicate<Wanted> mayVanish) {
        long nowNanos = platform.nanoTime();
        boolean mayAddCopies = haveMembersSettled();
        return wanted.stream()
                .filter(each -> {
                    Attempt last = attempts.get(each);
                    if (last != null && lacksCopies(each, last)) {
                        return last.copies == 0 || (mayAddCopies && nowNanos - last.lastNanos >= NEXT_COPY_AFTER_NANOS);
                    }
                    return last == null || (last.isOver(nowNanos) && (!last.succeeded || mayVanish.test(each)));
                })
                .collect(Collectors.groupingBy(this::nextCopies, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .limit(1)
                .flatMap(List::stream);
    }

    void note(Wanted each, int copies, boolean succeeded) {
        long nowNanos = platform.nanoTime();
        Attempt last = attempts.get(each);
        attempts.put(
                each,
                new Attempt(succeeded, copies, last == null || last.succeeded ? nowNanos : last.firstNanos, nowNanos));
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
