package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import dev.ledgerline.spark.write.Effect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * What this Spark application has seen of one table, and has committed to it.
 *
 * <p>Untraced rows may rest on any {@link Look} that came before their frame, even one that the program has repeated. A
 * look ends when it is repeated after a refusal, by which the program was told to make its rows anew.
 */
public final class TableMemory {
    private static final int MOST_KEPT = 1000;

    /** A look, and what has become of it. */
    public static final class Held {
        private volatile Look look;

        /** The version of the look that took its place. */
        private long replacedAt = Long.MAX_VALUE;

        /** The version of the first look that gave the program the same again. */
        private long repeatedAt = Long.MAX_VALUE;

        public volatile boolean isAppendedAfter;
        /** Whether an overwrite or a MERGE that may rest on it has been let through. */
        public volatile boolean isUsed;

        volatile boolean isRefused;

        /** Up to these versions, other writers are known to have changed none of its rows, and to have added none. */
        public volatile long unchangedUntil;

        public volatile long completeUntil;

        /** The same for a frame that was made after the look was repeated, against which own inserts do not count. */
        public volatile long completeButForOwnUntil;

        /** Up to this version, the application itself has changed none of them, but by overwrites. */
        public volatile long unrevisedUntil;

        /** And up to this one, only by statements that took rows from the program. */
        public volatile long knownToProgramUntil;

        /** As {@link #completeUntil}, for the parts that were last overwritten. */
        public final Map<Part, Long> partCompleteUntil =
                Collections.synchronizedMap(new LinkedHashMap<>(0, 0.75f, true) {
                    @Override
                    protected boolean removeEldestEntry(Map.Entry<Part, Long> eldest) {
                        return size() > MOST_KEPT;
                    }
                });

        Held(Look look) {
            this.look = look;
            this.unchangedUntil = look.version();
            this.completeUntil = look.version();
            this.unrevisedUntil = look.version();
            this.knownToProgramUntil = look.version();
        }

        public Look look() {
            return look;
        }

        /** An RDD is as old as the last scan before it. */
        private boolean yieldsTo(Look later, boolean isRetry) {
            return later.version() > look.version()
                    && later.way() == look.way()
                    && (look.way() == Source.Way.RDD || (isRefused && (isRetry || isRepeatedBy(later))));
        }

        /** A job that has written and asks the same again is in its next round. */
        private boolean isRepeatedBy(Look later) {
            return later.givesAgain(look) || (isUsed && later.query() == look.query());
        }
    }

    /** The files that match a condition. The application's own inserts count only against its latest look. */
    public record Part(String where, boolean isOfLatestLook) {}

    private final List<Held> looks = new ArrayList<>();
    private final Copies copies = new Copies();

    /** The newest version that had been scanned, by the {@link Source.Untraced#madeAt} that was due then. */
    private final Map<Source.Way, NavigableMap<Long, Long>> scanned = new EnumMap<>(Source.Way.class);

    private final ReadWriteLock commits = new ReentrantReadWriteLock();
    private final Roaring64NavigableMap ownVersions = new Roaring64NavigableMap();
    private final Roaring64NavigableMap ownInserts = new Roaring64NavigableMap();
    private final Roaring64NavigableMap ownFromProgram = new Roaring64NavigableMap();
    private final Map<String, Roaring64NavigableMap> ownByStatement = new HashMap<>();
    private long lastOwn;
    private long lastOwnInsert;
    private long lastOwnRemoval;

    synchronized void scanning(long version, Source.Way way, long now) {
        NavigableMap<Long, Long> versions = scanned.computeIfAbsent(way, unused -> new TreeMap<>());
        if (versions.isEmpty() || version > versions.lastEntry().getValue()) {
            versions.put(now, version);
        }
        if (versions.size() > MOST_KEPT) {
            Map.Entry<Long, Long> first = versions.pollFirstEntry();
            versions.put(first.getKey(), versions.pollFirstEntry().getValue());
        }
    }

    private Map.@Nullable Entry<Long, Long> newestScanned(Source.Way way, long madeAt) {
        return scanned.getOrDefault(way, Collections.emptyNavigableMap()).floorEntry(madeAt);
    }

    public Copies copies() {
        return copies;
    }

    /** The program has got rows from this place, and so from the reads that were copied there. */
    void collectedFrom(Source.Stored place) {
        copies.certainAt(List.of(place)).forEach(copy -> add(copy.look()));
    }

    /** These rows have been written to a place, which so may hold a copy of the reads behind them. */
    void stored(Collection<Source.Untraced> rows, Source.Stored place) {
        copies.suspected(place, latestBehind(rows));
    }

    /**
     * The oldest read that has left Spark and still counts against an overwrite from these rows and places.
     *
     * <p>One that has ended counts for what is known to have been made before that. Repeating a read in the program ends
     * the copies too, but not for stored rows, which may be a copy that was moved.
     */
    public synchronized Optional<Held> oldestTakenOut(
            Collection<Source.Untraced> rows, Collection<Source.Stored> places) {
        Predicate<Held> counts = held -> held.replacedAt == Long.MAX_VALUE
                || rows.stream().anyMatch(some -> mayRestOn(some, held, held.replacedAt));
        return Stream.of(
                        looks.stream().filter(held -> held.look.way() == Source.Way.DRIVER && counts.test(held)),
                        copies.anywhere().stream().filter(copy -> !places.isEmpty() || counts.test(copy)),
                        copies.at(places).stream())
                .flatMap(reads -> reads)
                .min(Comparator.comparingLong(held -> held.look.version()));
    }

    synchronized boolean isScanned() {
        return !scanned.isEmpty();
    }

    synchronized void add(Look look) {
        boolean isRetry = looks.stream()
                .anyMatch(held -> held.isRefused && held.look.way() == look.way() && held.look.shape() == look.shape());
        for (Held held : looks) {
            if (held.look.equals(look)) {
                held.replacedAt = Long.MAX_VALUE;
                held.repeatedAt = Long.MAX_VALUE;
                held.isAppendedAfter = false;
                held.isRefused = false;
            } else if (held.yieldsTo(look, isRetry)) {
                held.replacedAt = Math.min(held.replacedAt, look.version());
            } else if (look.version() > held.look.version()
                    && look.way() == held.look.way()
                    && held.isRepeatedBy(look)) {
                held.repeatedAt = Math.min(held.repeatedAt, look.version());
            }
        }
        if (look.way() == Source.Way.DRIVER && isRetry) {
            copies.anywhere().stream()
                    .filter(copy -> copy.look.version() < look.version())
                    .forEach(copy -> copy.replacedAt = Math.min(copy.replacedAt, look.version()));
        }
        if (looks.stream().noneMatch(held -> held.look.equals(look))) {
            looks.add(new Held(look));
        }
        if (looks.size() > MOST_KEPT) {
            makeRoom();
        }
    }

    /** Gives up a look that was replaced or lies between two of its kind, or else lets an older one stand for the newest. */
    private void makeRoom() {
        Set<Integer> queries = new HashSet<>();
        for (Held held : looks) {
            if (held.replacedAt != Long.MAX_VALUE
                    || (!queries.add(held.look.query()) && held.repeatedAt != Long.MAX_VALUE)) {
                looks.remove(held);
                return;
            }
        }
        Look newest = looks.get(looks.size() - 1).look;
        for (Held held : looks.subList(0, looks.size() - 1)) {
            if (held.look.way() == newest.way() && held.look.version() <= newest.version()) {
                held.look = held.look.ofAllFiles();
                held.unchangedUntil = Math.min(held.unchangedUntil, newest.version());
                held.completeUntil = Math.min(held.completeUntil, newest.version());
                held.unrevisedUntil = Math.min(held.unrevisedUntil, newest.version());
                held.completeButForOwnUntil = Math.min(held.completeButForOwnUntil, newest.version());
                held.knownToProgramUntil = Math.min(held.knownToProgramUntil, newest.version());
                looks.remove(looks.size() - 1);
                return;
            }
        }
    }

    /** The looks that these rows may have been made from. */
    public synchronized List<Held> behind(Collection<Source.Untraced> rows) {
        return behind(rows, held -> held.replacedAt);
    }

    /** Those of them that had not been repeated when the rows were made. */
    public synchronized List<Held> latestBehind(Collection<Source.Untraced> rows) {
        return behind(rows, held -> Math.min(held.replacedAt, held.repeatedAt));
    }

    private List<Held> behind(Collection<Source.Untraced> rows, ToLongFunction<Held> end) {
        return looks.stream()
                .filter(held -> rows.stream().anyMatch(some -> mayRestOn(some, held, end.applyAsLong(held))))
                .toList();
    }

    private boolean mayRestOn(Source.Untraced rows, Held held, long end) {
        Map.Entry<Long, Long> newest = newestScanned(rows.way(), rows.madeAt());
        return rows.way() == held.look.way()
                && newest != null
                && held.look.version() <= newest.getValue()
                && newest.getValue() < end;
    }

    /** The program is being told that its looks are out of date, so they all end once it repeats one. */
    public synchronized void refuse() {
        looks.forEach(held -> held.isRefused = true);
        copies.refuse();
    }

    public synchronized void forgetRefused() {
        looks.removeIf(held -> held.isRefused);
        copies.forgetRefused();
    }

    /** Held from before a commit until it is noted. One that must know all of the application's own runs alone. */
    public Lock turnToCommit(boolean alone) {
        return alone ? commits.writeLock() : commits.readLock();
    }

    public synchronized void committed(long version, Effect effect, boolean removes, boolean tookRowsFromProgram) {
        ownByStatement
                .computeIfAbsent(effect.operation(), unused -> new Roaring64NavigableMap())
                .addLong(version);
        ownVersions.addLong(version);
        if (tookRowsFromProgram) {
            ownFromProgram.addLong(version);
        }
        lastOwn = Math.max(lastOwn, version);
        if (effect.inserts()) {
            ownInserts.addLong(version);
            lastOwnInsert = Math.max(lastOwnInsert, version);
        }
        if (removes) {
            lastOwnRemoval = Math.max(lastOwnRemoval, version);
        }
    }

    public synchronized boolean isOwn(long version) {
        return ownVersions.contains(version);
    }

    /** Whether the application made it by SQL alone, so that a list which the program holds cannot show it. */
    public synchronized boolean isOwnPastProgram(long version) {
        return ownVersions.contains(version) && !ownFromProgram.contains(version);
    }

    public synchronized boolean isOwn(long version, String statement) {
        Roaring64NavigableMap versions = ownByStatement.get(statement);
        return versions != null && versions.contains(version);
    }

    public synchronized boolean isOwnInsert(long version) {
        return ownInserts.contains(version);
    }

    public synchronized long lastOwnInsert() {
        return lastOwnInsert;
    }

    public synchronized long lastOwn() {
        return lastOwn;
    }

    public synchronized long lastOwnRemoval() {
        return lastOwnRemoval;
    }
}
