package dev.ledgerline.core.cluster.members;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinators of a store. Each lists itself in the {@link Roster}, and greets those that it finds there. Two
 * processes may disagree about who is alive, so only speed may depend on that. Thread-safe.
 *
 * <p>A copy of a store lists the original's coordinators, but the original lists none of the copy's. So a process
 * counts as a member only once it has answered a greeting, which it does only for those that it finds in its own store.
 * One that it has failed to find stays a stranger, even if the copy is later copied back.
 */
public final class Members {
    /** How long a greeting waits for its answer. */
    public static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Members.class);
    private static final Duration GREET_EVERY = Duration.ofMillis(250);
    private static final Duration LIST_EVERY = Duration.ofSeconds(10);

    /** One that is struck off while it lives puts itself back. */
    private static final Duration STRIKE_OFF_AFTER = Duration.ofMinutes(10);

    private static final int MOST_UNLISTED = 1024;

    /** Reaches {@link #answer} in another process. */
    public interface Line {
        /** Does not block. Completes within the {@link #PATIENCE}; exceptionally or empty if there is no answer. */
        CompletableFuture<Optional<Report>> greet(String address, long asked, long asker);
    }

    /** An entry of the roster, whose process may be dead, or serve a copy of the store. */
    public record Listed(long id, String address) {}

    private static final class Other {
        final Listed listed;

        // Guarded by Members.this.
        @Nullable
        Report report;

        boolean isBeingGreeted;
        long nextGreetingNanos;

        @Nullable
        Long silentSinceNanos;

        volatile boolean missedRollCall;

        Other(Listed listed, long nowNanos) {
            this.listed = listed;
            this.nextGreetingNanos = nowNanos;
        }

        boolean isAlive() {
            return silentSinceNanos == null;
        }
    }

    private final Roster roster;
    private final Platform platform;
    private final long id;
    private final Supplier<String> address;
    private final Line line;
    private final ReplyTimes replyTimes;

    /** Kept when their entries vanish, as in a store that is set back. */
    private final Map<Long, Other> others = new ConcurrentSkipListMap<>();

    /** The latest processes that are not among the {@link #others}, and whether each is a stranger. Guarded by this. */
    private final Map<Long, Boolean> unlisted = new LinkedHashMap<>();

    private volatile @Nullable Long listedNanos;
    private volatile boolean hasJoined;
    private volatile boolean isListed;
    private volatile boolean isReady = true;
    private volatile boolean isWarm;
    private volatile List<Long> slow = List.of();
    private volatile DiskUse diskUse = DiskUse.NONE;
    private volatile Supplier<DiskUse> diskGauge = () -> DiskUse.NONE;
    private volatile @Nullable List<Member> all;

    /** @param address empty if this process is no coordinator */
    public Members(Store root, Platform platform, Supplier<String> address, Line line) {
        this.roster = new Roster(root);
        this.platform = platform;
        this.id = platform.randomLong();
        this.address = address;
        this.line = line;
        this.replyTimes = new ReplyTimes(platform);
    }

    public long id() {
        return id;
    }

    public Member self() {
        return new Member(id, address.get(), true, new Report(isReady, isWarm, diskUse, slow));
    }

    /** The others learn it with their next greeting. */
    public synchronized void setReady(boolean ready) {
        isReady = ready;
        all = null;
    }

    void measureDiskWith(Supplier<DiskUse> gauge) {
        diskGauge = gauge;
    }

    public synchronized void setWarm() {
        isWarm = true;
        all = null;
    }

    /** Whether most of the others get their answers much later from this process than from the rest. No I/O. */
    public boolean isFoundSlow() {
        List<Member> alive = alive();
        return 2
                        * alive.stream()
                                .filter(member -> member.report().findsSlow(id))
                                .count()
                >= alive.size();
    }

    /** The mean of what that member has lately taken to answer greetings, and loans that requests waited for. */
    public Duration replyTimeOf(Member member) {
        return Duration.ofNanos(replyTimes.meanNanos(member.id()));
    }

    /** Makes a call that any member should answer at once, and notes how long this one takes. Every newcomer is slow. */
    <T> CompletableFuture<T> timed(long member, @Nullable Report its, Supplier<CompletableFuture<T>> call) {
        long sentNanos = platform.nanoTime();
        CompletableFuture<T> reply = call.get();
        return its == null || !its.isWarm()
                ? reply
                : reply.whenComplete((answer, failure) -> replyTimes.add(member, platform.nanoTime() - sentNanos));
    }

    /** Whether the store has been asked for the others, and each has been greeted once. */
    public synchronized boolean hasMetAll() {
        return listedNanos != null
                && others.values().stream().allMatch(other -> other.report != null || !other.isAlive());
    }

    /** This process, and the others that have answered in the last ten minutes: one for each address, in order. No I/O. */
    public List<Member> all() {
        List<Member> known = all;
        return known == null ? collect() : known;
    }

    public List<Member> alive() {
        return all().stream().filter(Member::isAlive).toList();
    }

    /** The living members, ready or not, with the one that {@code key} belongs to first. */
    public List<Member> order(String key) {
        return Rendezvous.order(alive(), key);
    }

    private synchronized List<Member> collect() {
        Map<String, Member> byAddress = new TreeMap<>();
        others.values().stream().sorted(Comparator.comparing(Other::isAlive)).forEach(other -> {
            if (other.report != null) {
                Listed listed = other.listed;
                byAddress.put(listed.address, new Member(listed.id, listed.address, other.isAlive(), other.report));
            }
        });
        byAddress.put(address.get(), self());
        List<Member> collected = List.copyOf(byAddress.values());
        all = collected;
        return collected;
    }

    /** Answers a greeting. */
    public Optional<Report> answer(long asked, long asker) {
        try {
            if (asked == id && !find(asker)) {
                noteUnlisted(asker, true);
            } else if (asked == id && !isStranger(asker)) {
                return Optional.of(self().report());
            }
        } catch (StoreException e) {
            LOG.debug("A greeting goes unanswered: {}", e.detail());
        }
        return Optional.empty();
    }

    private synchronized void noteUnlisted(long other, boolean isStranger) {
        unlisted.putIfAbsent(other, isStranger);
        if (unlisted.size() > MOST_UNLISTED) {
            unlisted.remove(unlisted.keySet().iterator().next());
        }
    }

    private synchronized boolean isStranger(long other) {
        return unlisted.getOrDefault(other, false);
    }

    /** Whether this is the process that was meant, on the asker's store. Asks the store until it has found the asker. */
    public boolean accepts(long asked, long asker) {
        try {
            return asked == id && find(asker);
        } catch (StoreException e) {
            return false;
        }
    }

    /** The others that the store lists now or listed before, but for those that have missed a roll call and not answered since. */
    public List<Listed> toCall() {
        if (address.get().isEmpty()) {
            return List.of();
        }
        list();
        return others.values().stream()
                .filter(other -> !other.missedRollCall)
                .map(other -> other.listed)
                .toList();
    }

    /** The others that the store lists now or listed before, dead or alive. */
    public List<Listed> everyListed() {
        if (!address.get().isEmpty()) {
            list();
        }
        return others.values().stream().map(other -> other.listed).toList();
    }

    /** The addresses of those who answer, and do not read format 5. */
    public List<String> livingOfRelease04() {
        List<String> older = roster.isSwitched() ? List.of() : roster.ofRelease04();
        return alive().stream().map(Member::address).filter(older::contains).toList();
    }

    public void noteMissedRollCall(Listed listed) {
        Other other = others.get(listed.id);
        if (other != null) {
            other.missedRollCall = true;
        }
    }

    /** For background work: greets the others. Does not wait, and asks the store nothing. */
    public void greet() {
        for (Other other : others.values()) {
            if (beginGreeting(other)) {
                Listed listed = other.listed;
                var unused = timed(listed.id, reportOf(other), () -> line.greet(listed.address, listed.id, id))
                        .exceptionally(failure -> Optional.empty())
                        .thenAccept(report -> endGreeting(other, report.orElse(null)));
            }
        }
    }

    private synchronized @Nullable Report reportOf(Other other) {
        return other.report;
    }

    private synchronized boolean beginGreeting(Other other) {
        long nowNanos = platform.nanoTime();
        boolean wouldSeemStrange = !isListed && other.report == null;
        if (wouldSeemStrange || other.isBeingGreeted || nowNanos - other.nextGreetingNanos < 0) {
            return false;
        }
        other.isBeingGreeted = true;
        other.nextGreetingNanos = nowNanos + GREET_EVERY.toNanos();
        return true;
    }

    private synchronized void endGreeting(Other other, @Nullable Report report) {
        other.isBeingGreeted = false;
        if (report != null && !isStranger(other.listed.id)) {
            other.report = report;
            other.silentSinceNanos = null;
            other.missedRollCall = false;
        } else if (other.silentSinceNanos == null) {
            other.silentSinceNanos = platform.nanoTime();
        }
        all = null;
    }

    /** For background work: renews this process's report, keeps it listed, finds others, and strikes off those that are long silent. */
    public void tend() {
        note(diskGauge.get());
        Long listed = listedNanos;
        long nowNanos = platform.nanoTime();
        if (address.get().isEmpty() || (listed != null && nowNanos - listed < LIST_EVERY.toNanos())) {
            return;
        }
        try {
            if (!list().contains(id)) {
                join();
            }
            for (Other other : others.values()) {
                if (isLongSilent(other, nowNanos)) {
                    roster.remove(other.listed.id);
                    forget(other);
                }
            }
            listedNanos = nowNanos;
        } catch (LedgerlineException e) {
            LOG.debug("The list of coordinators was not brought up to date: {}", e.detail());
            listedNanos = nowNanos - LIST_EVERY.minus(PATIENCE).toNanos();
        }
    }

    /** A greeting must not wait for the disk's lock. */
    private synchronized void note(DiskUse measured) {
        diskUse = measured;
        slow = replyTimes.slowAmong(
                alive().stream().map(Member::id).filter(other -> other != id).toList());
        all = null;
    }

    private synchronized boolean isLongSilent(Other other, long nowNanos) {
        return other.silentSinceNanos != null && nowNanos - other.silentSinceNanos >= STRIKE_OFF_AFTER.toNanos();
    }

    private synchronized void forget(Other other) {
        others.remove(other.listed.id);
        noteUnlisted(other.listed.id, false);
        all = null;
    }

    private List<Long> list() {
        if (!hasJoined) {
            join();
        }
        List<Long> ids = roster.ids();
        isListed = ids.contains(id);
        ids.forEach(this::find);
        return ids;
    }

    private boolean find(long other) {
        if (other != id && !others.containsKey(other)) {
            String found = roster.addressOf(other);
            if (address.get().equals(found)) {
                quietly(() -> roster.remove(other));
            } else if (found != null) {
                others.putIfAbsent(other, new Other(new Listed(other, found), platform.nanoTime()));
            }
        }
        return others.containsKey(other);
    }

    private void join() {
        quietly(() -> {
            roster.add(id, address.get());
            isListed = true;
        });
        hasJoined = true;
    }

    /** A store that is full, or may only be read, is still served. */
    private static void quietly(Runnable write) {
        try {
            write.run();
        } catch (StoreException e) {
            LOG.debug("The list of coordinators could not be changed: {}", e.detail());
        }
    }
}
