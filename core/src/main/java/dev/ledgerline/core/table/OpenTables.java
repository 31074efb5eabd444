package dev.ledgerline.core.table;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.core.memory.SharedLoads;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Head;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a process has in memory, within a third of its cache, which lends them the room. Past that, those
 * that were least recently asked for are closed. Thread-safe.
 *
 * <p>Closing only forgets a table, as a restart would: the next request loads it again, and the next write takes it over
 * in a new term. Requests that are under way go on with it, and until they end it is handed out again, so that a process
 * never has two sequencers for one table.
 *
 * <p>An open table is awake from when it is asked for until it is put to sleep. Only then does it get background work.
 */
final class OpenTables {
    private static final int PART_OF_CACHE = 3;
    private static final int FEW = 16;
    private static final int BUSY_COMMITS_PER_SECOND = 5;

    /** However large they are, so that one large table and a few others do not close each other in turn. */
    private static final int ALWAYS_OPEN = 4;

    /** A table is read only after it has been opened, so this many of the latest are measured again at each opening. */
    private static final int LATEST = 64;

    /** What a table that has yet to be read counts as, for those that are opened ahead of need. */
    private static final long UNREAD_BYTES = 256 << 10;

    /** What a table counts as while a request reads it in: the longest schema. */
    private static final long LOADING_BYTES = Json.MAX_REQUEST_BYTES;

    /**
     * Workers find a merge only in an open table, so those that have any stay open. If they take over half of the room,
     * they only stay this much longer.
     */
    private static final Duration GRACE_FOR_MERGES = Duration.ofMinutes(1);

    private static final Duration CROWDED_FOR = Duration.ofMinutes(1);

    private final Platform platform;
    private final LocalDisk disk;
    private final Catalog catalog;
    private final Function<Binding, OpenTable> opener;
    private final long capacityBytes;
    private final long tailBytes;
    private final Loan memory;
    private final Allowance loading;
    private final SharedLoads firstReadings;
    private final Map<String, OpenTable> open = new ConcurrentSkipListMap<>();
    private final Map<String, OpenTable> awake = new ConcurrentSkipListMap<>();
    private final Map<String, Usage> usages = new ConcurrentHashMap<>();
    private final Map<String, OpenTable> stillInUse = Caffeine.newBuilder()
            .weakValues()
            .executor(Runnable::run)
            .<String, OpenTable>build()
            .asMap();

    private volatile double commitsPerSecond;
    private volatile List<String> liveliest = List.of();

    // Guarded by this.
    private final Deque<String> latest = new ArrayDeque<>();
    private final Set<String> closedAwake = new TreeSet<>();
    private long usedBytes;
    private long crowdedUntilNanos;

    private static final class Usage {
        final OpenTable table;
        volatile long askedNanos;
        volatile double commitsPerSecond;
        long bytes;

        Usage(OpenTable table) {
            this.table = table;
        }
    }

    private record Idle(OpenTable table, long nanos) {}

    OpenTables(Resources resources, Catalog catalog, Function<Binding, OpenTable> opener) {
        this.catalog = catalog;
        this.platform = resources.platform();
        this.disk = resources.disk();
        this.opener = opener;
        this.capacityBytes = resources.cache().capacityBytes() / PART_OF_CACHE;
        this.tailBytes = resources.memory().totalBytes() / 6;
        this.memory = resources.cache().newLoan();
        this.loading = new Allowance("opening tables", capacityBytes, platform);
        this.firstReadings = new SharedLoads(platform);
        this.crowdedUntilNanos = platform.nanoTime();
    }

    /** In the order of their names. The view is live. */
    Collection<OpenTable> all() {
        return open.values();
    }

    int count() {
        return usages.size();
    }

    /** In the order of their names. The view is live. */
    Collection<OpenTable> awake() {
        return awake.values();
    }

    int awakeCount() {
        return awake.size();
    }

    /** Whether they are so few that each can have all the attention that one alone would get. */
    boolean areFewAwake() {
        return awakeCount() <= FEW;
    }

    /** The few that had been quiet for the shortest time at the last {@link #fit}. */
    List<OpenTable> liveliest() {
        return liveliest.stream().map(awake::get).filter(Objects::nonNull).toList();
    }

    /**
     * The tails of all tables together stay within a small part of the memory. Among many or busy tables, half of that
     * goes by their commits, or idle ones would force a checkpoint on a busy one every few commits.
     */
    long maxTailBytes(String name) {
        Usage usage = isAwake(name) ? usages.get(name) : null;
        double own = usage == null ? 0 : usage.commitsPerSecond;
        double even = 1.0 / Math.max(1, count());
        double share = count() <= ALWAYS_OPEN && commitsPerSecond < BUSY_COMMITS_PER_SECOND
                ? even
                : (even + Math.min(1, own / Math.max(1, commitsPerSecond))) / 2;
        return Math.min(History.LONGEST_TAIL_BYTES, (long) (tailBytes * share));
    }

    boolean isAwake(String name) {
        return awake.containsKey(name);
    }

    boolean isAwake(OpenTable table) {
        return table.equals(awake.get(table.name()));
    }

    /** For each request, before it is answered. It may ask the store. */
    void noteUse(OpenTable table) {
        wake(table);
        table.maintenance().auditAfterSleep(count());
    }

    void wake(OpenTable table) {
        table.activity().noteUse();
        if (!isAwake(table)) {
            synchronized (this) {
                if (table.equals(open.get(table.name()))) {
                    awake.put(table.name(), table);
                }
            }
        }
    }

    /** Returns false if it has been used within the period after all. */
    synchronized boolean sleepIfIdleFor(Duration period, OpenTable table) {
        // A request that began long ago may yet write a slot.
        table.log().head().atNextMove(() -> wake(table));
        // In this order, since a request notes its use before it looks whether the table is awake.
        if (!awake.remove(table.name(), table)) {
            return false;
        } else if (!table.activity().hasBeenIdleFor(period)) {
            awake.put(table.name(), table);
            return false;
        }
        table.maintenance().noteSleep();
        remeasure(table);
        return true;
    }

    /** The tables that this process has closed while it led them, and before they fell asleep. */
    synchronized List<String> takeClosedAwake() {
        List<String> names = List.copyOf(closedAwake);
        closedAwake.clear();
        return names;
    }

    /** Null unless it is open. This does not count as asking for it. */
    @Nullable
    OpenTable peek(String name) {
        OpenTable table = open.get(name);
        return table == null || forgetIfEnded(table) ? null : table;
    }

    /** The table that had this name when this process last looked, or else has it now. Null if the name is free. */
    @Nullable
    OpenTable find(String name) {
        return find(name, () -> catalog.newest(name));
    }

    /** @param newest reads the name's record, and is asked only if no table is open under it */
    @Nullable
    OpenTable find(String name, Supplier<@Nullable CatalogRecord> newest) {
        OpenTable table = ask(name);
        CatalogRecord record = table == null ? newest.get() : null;
        return record == null || record.placement() == null ? table : add(opener.apply(Binding.of(catalog, record)));
    }

    /** Like {@link #peek}, and counts as asking for it. */
    private @Nullable OpenTable ask(String name) {
        Usage usage = usages.get(name);
        if (usage == null || forgetIfEnded(usage.table)) {
            return null;
        }
        usage.askedNanos = platform.nanoTime();
        wake(usage.table);
        return usage.table;
    }

    /** The table whose log {@code record} names. */
    OpenTable use(CatalogRecord record) {
        while (true) {
            OpenTable table = ask(record.name());
            if (table == null) {
                table = add(opener.apply(Binding.of(catalog, record)));
            }
            if (table.log().binding().placement().equals(record.placement())) {
                return table;
            } else if (table.log().binding().isInForce()) {
                throw new TableEndedException(record.name());
            }
        }
    }

    /** A table that is not among the open ones until it is {@linkplain #adopt adopted}. */
    OpenTable prepare(Binding unpublished) {
        return opener.apply(unpublished);
    }

    /** Takes in a prepared table that has been published, unless a request has opened it meanwhile. */
    void adopt(OpenTable published) {
        if (peek(published.name()) == null) {
            add(published);
        }
    }

    /** Whether it is open, and has been read. */
    boolean isLoaded(String name) {
        OpenTable table = peek(name);
        return table != null && table.log().head().peek().slot() >= 0;
    }

    /**
     * Reads a table in for a request. Closing frees nothing while requests hold a table, so those that brought one in are
     * bounded too, until they close the result.
     *
     * @return null if there is nothing to read in
     */
    Allowance.@Nullable Share load(String name) {
        return loadUnless(() -> false, name, Head::current);
    }

    /** The same, unless the table is in memory. Requests that come together wait for the first, and leave the room to other tables. */
    Allowance.@Nullable Share loadIfAbsent(String name) {
        if (isLoaded(name)) {
            return null;
        }
        AtomicReference<Allowance.@Nullable Share> own = new AtomicReference<>();
        firstReadings.get(name, () -> {
            own.set(loadUnless(() -> isLoaded(name), name, Head::load));
            return true;
        });
        return own.get();
    }

    private Allowance.@Nullable Share loadUnless(BooleanSupplier isNeedless, String name, Consumer<Head> read) {
        CatalogRecord record = catalog.newest(name);
        if (record == null || record.placement() == null) {
            return null;
        }

        Allowance.Share share = loading.takeUnless(isNeedless, name, LOADING_BYTES);
        if (share == null) {
            return null;
        }
        try {
            OpenTable table = use(record);
            read.accept(table.log().head());
            share.keep(table.retainedBytes());
            remeasure(table);
            return share;
        } catch (RuntimeException e) {
            share.close();
            // The request meets these itself, and may be a drop, which is their remedy.
            if (e instanceof TableEndedException
                    || (e instanceof LedgerlineException failure && failure.code() == ErrorCode.CORRUPT)) {
                return null;
            }
            throw e;
        }
    }

    /** To be held by whatever reads a table in, or reads a closed one. */
    Allowance.Share awaitRoomToLoad() {
        return loading.take(LOADING_BYTES);
    }

    /** The same for an open table. Null as soon as anybody has read it in. */
    Allowance.@Nullable Share awaitRoomIfAbsent(String name) {
        return loading.takeUnless(() -> isLoaded(name), name, LOADING_BYTES);
    }

    /** For a table that may have grown by much. */
    synchronized void remeasure(OpenTable table) {
        Usage usage = usages.get(table.name());
        if (usage != null) {
            measure(usage);
            settle();
        }
    }

    /** Measures the tables that are awake, and closes what no longer fits. To be called a few times a second. */
    synchronized void fit() {
        awake.values().forEach(this::forgetIfEnded);
        awake.values().forEach(table -> table.activity().sampleRate());
        List<Usage> ofAwake = awake.keySet().stream().map(usages::get).toList();
        ofAwake.forEach(usage -> usage.commitsPerSecond = likelyCommitsPerSecond(usage.table));
        commitsPerSecond =
                ofAwake.stream().mapToDouble(usage -> usage.commitsPerSecond).sum();
        liveliest = awake.values().stream()
                .map(table -> new Idle(table, table.activity().quietTime().toNanos()))
                .sorted(Comparator.comparingLong(Idle::nanos))
                .limit(FEW)
                .map(idle -> idle.table.name())
                .toList();
        awake.keySet().forEach(name -> measure(Objects.requireNonNull(usages.get(name))));
        settle();
    }

    /** A process that has just started has seen no commits, but a tail that fills much of its room shows a busy table too. */
    private double likelyCommitsPerSecond(OpenTable table) {
        boolean hasLongTail = table.log().head().peek().layout().tailBytes() > tailBytes / count() / 4;
        return Math.max(table.activity().commitsPerSecond(), hasLongTail ? BUSY_COMMITS_PER_SECOND : 0);
    }

    /** How many more tables may be opened that nobody has asked for. */
    synchronized long spareCount() {
        if (platform.nanoTime() - crowdedUntilNanos < 0) {
            return 0;
        }
        long unread = all().stream()
                .filter(table -> table.log().head().peek().slot() < 0)
                .count();
        return Math.max(ALWAYS_OPEN - count(), (capacityBytes * 3 / 4 - usedBytes) / UNREAD_BYTES - unread);
    }

    void close() {
        memory.close();
    }

    private synchronized OpenTable add(OpenTable fresh) {
        String name = fresh.name();
        Usage usage = usages.get(name);
        if (usage != null) {
            return usage.table;
        }
        OpenTable revived = stillInUse.remove(name);
        boolean isSame = revived != null
                && !hasEnded(revived)
                && revived.log()
                        .binding()
                        .placement()
                        .equals(fresh.log().binding().placement());
        usage = new Usage(isSame ? Objects.requireNonNull(revived) : fresh);
        usage.askedNanos = platform.nanoTime();
        usages.put(name, usage);
        open.put(name, usage.table);
        wake(usage.table);
        latest.addLast(name);
        if (latest.size() > LATEST) {
            latest.removeFirst();
        }
        latest.stream().map(usages::get).filter(Objects::nonNull).forEach(this::measure);
        settle();
        return usage.table;
    }

    private void settle() {
        if (usedBytes > capacityBytes) {
            closeIdle();
        }
        memory.resize(usedBytes);
    }

    private void measure(Usage usage) {
        long bytes = usage.table.retainedBytes();
        usedBytes += bytes - usage.bytes;
        usage.bytes = bytes;
    }

    /** Frees an eighth at once, so that the tables are not sorted for each one that is opened. */
    private void closeIdle() {
        long now = platform.nanoTime();
        boolean keepsMerges = usages.values().stream()
                        .filter(usage -> hasMerges(usage.table))
                        .mapToLong(usage -> usage.bytes)
                        .sum()
                <= capacityBytes / 2;
        List<Idle> longestFirst = usages.values().stream()
                .filter(usage -> !keepsMerges || !hasMerges(usage.table))
                .map(usage -> new Idle(
                        usage.table,
                        now - usage.askedNanos - graceOf(usage.table).toNanos()))
                .sorted(Comparator.comparingLong(Idle::nanos).reversed().thenComparing(idle -> idle.table.name()))
                .toList();
        for (Idle idle : longestFirst) {
            if (count() <= ALWAYS_OPEN || usedBytes <= capacityBytes / 8 * 7) {
                return;
            }
            Head head = idle.table.log().head();
            if (isAwake(idle.table) && head.leads(head.peek())) {
                closedAwake.add(idle.table.name());
            }
            remove(idle.table);
            stillInUse.put(idle.table.name(), idle.table);
            crowdedUntilNanos = now + CROWDED_FOR.toNanos();
        }
    }

    /** Returns whether the name must be looked up afresh. */
    private boolean forgetIfEnded(OpenTable table) {
        boolean hasEnded = hasEnded(table);
        if (hasEnded) {
            remove(table);
        }
        return hasEnded;
    }

    private static boolean hasEnded(OpenTable table) {
        return table.log().binding().hasEnded();
    }

    private synchronized void remove(OpenTable table) {
        if (open.remove(table.name(), table)) {
            awake.remove(table.name());
            usedBytes -= Objects.requireNonNull(usages.remove(table.name())).bytes;
            disk.release(table.log().storage().store().location() + " ");
        }
    }

    private static Duration graceOf(OpenTable table) {
        return hasMerges(table) ? GRACE_FOR_MERGES : Duration.ZERO;
    }

    private static boolean hasMerges(OpenTable table) {
        return !table.log().head().peek().merges().isEmpty();
    }
}
