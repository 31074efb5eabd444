package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * A process's part in the cache that the members' disks make together. Each large object is kept by its first owner, and
 * by the next two as far as they have room. The others borrow the ranges that they need. Thread-safe.
 */
public final class SharedCache {
    /** The most that one thread asks for at a time. */
    static final int WAVE_BYTES = 1 << 20;

    private static final int UNCOUNTED_WAVE_BYTES = 32 << 10;

    /** Brings a share of 10 GB within a minute, and leaves the lenders most of their processors. */
    private static final long FILL_NANOS_PER_BYTE = 5;

    private static final int MOST_DISTRUSTED = 4096;
    private static final Duration SPARED_FOR = Duration.ofSeconds(2);

    /**
     * Totals since the process began.
     *
     * @param fetchedBytes read from the store in ranges
     * @param missedRanges asked of other members in vain
     */
    public record Traffic(long fetchedBytes, long borrowedBytes, long lentBytes, long missedRanges, long hedges) {}

    final LongAdder fetchedBytes = new LongAdder();
    final LongAdder lentBytes = new LongAdder();
    final LongAdder hedges = new LongAdder();
    final LoanHedging hedging;

    private final Platform platform;
    private final Semaphore waves;
    private final AtomicLong fillsBookedUntilNanos;
    private final LongAdder borrowedBytes = new LongAdder();
    private final LongAdder missedRanges = new LongAdder();

    // Members with a call that is overdue. They are asked last, or not at all, until it ends.
    private final Set<String> slow = ConcurrentHashMap.newKeySet();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();

    private final Map<String, Long> sparedUntilNanos = new ConcurrentHashMap<>();

    /** The locations of objects that have failed a checksum here, and so come only from the store. Changed under this. */
    private final Set<String> distrusted = ConcurrentHashMap.newKeySet();

    private final Queue<String> distrustedInOrder = new ArrayDeque<>();
    private volatile Owners owners = Owners.NONE;

    SharedCache(Resources resources) {
        this.platform = resources.platform();
        this.hedging = new LoanHedging(platform);
        this.waves = new Semaphore((int) Math.max(2, resources.cache().capacityBytes() / 12 / WAVE_BYTES));
        this.fillsBookedUntilNanos = new AtomicLong(platform.nanoTime());
    }

    public void join(Owners members) {
        owners = members;
    }

    public Owners owners() {
        return owners;
    }

    /** How many members should keep an object if there is room. */
    public int mostCopies() {
        return Math.min(LocalDisk.RANKS, owners.addresses().size());
    }

    public static Traffic trafficOf(Store store) {
        return store instanceof BlockCache cache ? cache.sharing().traffic() : new Traffic(0, 0, 0, 0, 0);
    }

    public Traffic traffic() {
        return new Traffic(fetchedBytes.sum(), borrowedBytes.sum(), lentBytes.sum(), missedRanges.sum(), hedges.sum());
    }

    /** Waits for the answers. The ranges together have at most {@link #WAVE_BYTES}. */
    void borrow(RangeRequest.Kind kind, List<Borrowing.Want> wants) {
        boolean counts =
                wants.stream().mapToLong(want -> want.item.mostLength()).sum() > UNCOUNTED_WAVE_BYTES
                        && kind == RangeRequest.Kind.LOCAL
                        && IoClass.current() != IoClass.FILL_AHEAD;
        StoreWaits.announce();
        Trace.run(Phase.PEER, () -> {
            if (!counts || platform.acquire(waves, Owners.TIMEOUT)) {
                try {
                    new Borrowing(this, platform, kind, wants).run();
                } finally {
                    waves.release(counts ? 1 : 0);
                }
            }
        });
        long bytes = 0;
        for (Borrowing.Want want : wants) {
            if (want.found == null) {
                missedRanges.increment();
            } else {
                bytes += want.found.remaining();
            }
            want.object.noteBorrowing(want.found != null);
        }
        borrowedBytes.add(bytes);
        if (IoClass.current() == IoClass.FILL_AHEAD) {
            pace(bytes);
        }
    }

    private void pace(long bytes) {
        long nowNanos = platform.nanoTime();
        long turnNanos = fillsBookedUntilNanos.getAndUpdate(
                until -> nowNanos + Math.max(0, until - nowNanos) + bytes * FILL_NANOS_PER_BYTE);
        if (turnNanos - nowNanos > 0) {
            platform.sleep(Duration.ofNanos(turnNanos - nowNanos));
        }
    }

    List<String> lendersOf(CachedObject object) {
        List<String> lenders = owners.lendersOf(object.key());
        return slow.isEmpty() && silent.isEmpty()
                ? lenders
                : lenders.stream()
                        .filter(address -> !silent.contains(address))
                        .sorted(Comparator.comparing(Set.copyOf(slow)::contains))
                        .toList();
    }

    void noteLate(String address, boolean isGivenUp, CompletableFuture<?> call) {
        Set<String> late = isGivenUp ? silent : slow;
        if (late.add(address)) {
            var unused = call.thenRun(() -> late.remove(address));
        }
    }

    /** Has requests go to the store for a while, without asking this member first. */
    void spare(String address) {
        sparedUntilNanos.put(address, platform.nanoTime() + SPARED_FOR.toNanos());
    }

    boolean isSpared(String address) {
        return sparedUntilNanos.computeIfPresent(
                        address, (key, until) -> until - platform.nanoTime() > 0 ? until : null)
                != null;
    }

    boolean mayBorrow(String location) {
        return owners.addresses().size() > 1 && !isDistrusted(location);
    }

    boolean isDistrusted(String location) {
        return distrusted.contains(location);
    }

    synchronized void distrust(String location) {
        if (distrusted.add(location)) {
            distrustedInOrder.add(location);
        }
        if (distrusted.size() > MOST_DISTRUSTED) {
            distrusted.remove(distrustedInOrder.remove());
        }
    }

    /** Makes a borrowed copy visible, unless a reader is counting on the next bytes to be the store's. */
    synchronized boolean publishUnlessDistrusted(String location, BooleanSupplier publication) {
        return !isDistrusted(location) && publication.getAsBoolean();
    }

    /** Has the lenders drop their copies. Does not wait. */
    void reportDamage(CachedObject object) {
        byte[] request = new RangeRequest(RangeRequest.Kind.DAMAGED, List.of(object.item(0, 1, 1))).encode();
        for (String address : owners.lendersOf(object.key())) {
            var unused = owners.ask(address, request, false);
        }
    }
}
