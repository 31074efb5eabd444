package dev.ledgerline.core.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All cache files with their charges: those whose owner someone holds, and the spare ones. Guarded by {@link DiskSpace}. */
final class CacheFiles {
    /** By {@linkplain CacheFile#setRank rank}. */
    private final List<EvictionOrder> held =
            Stream.generate(EvictionOrder::new).limit(LocalDisk.RANKS).toList();

    private final EvictionOrder spare = new EvictionOrder();
    private final Map<String, Set<CacheFile>> byOwner = new HashMap<>();
    private final Map<String, Set<String>> ownersByHolder = new HashMap<>();
    private final Map<String, Integer> holds = new HashMap<>();

    int size() {
        return held.stream().mapToInt(EvictionOrder::size).sum() + spare.size();
    }

    /** Of the first so many ranks. */
    long heldBytes(int ranks) {
        long bytes = 0;
        for (int rank = 0; rank < ranks; rank++) {
            bytes += held.get(rank).bytes();
        }
        return bytes;
    }

    void setRank(CacheFile file, int rank) {
        EvictionOrder from = orderOf(file);
        file.rank = rank;
        move(file, from);
    }

    private void move(CacheFile file, EvictionOrder from) {
        if (from != orderOf(file) && from.contains(file)) {
            orderOf(file).put(file, from.remove(file));
        }
    }

    long bytes() {
        return heldBytes(LocalDisk.RANKS) + spare.bytes();
    }

    boolean contains(CacheFile file) {
        return orderOf(file).contains(file);
    }

    List<CacheFile> files() {
        return Stream.concat(spare.files().stream(), held.stream().flatMap(order -> order.files().stream()))
                .toList();
    }

    long chargedBytes(CacheFile file) {
        return orderOf(file).chargedBytes(file);
    }

    void put(CacheFile file, long chargedBytes) {
        orderOf(file).put(file, chargedBytes);
        if (!file.owner().isEmpty()) {
            byOwner.computeIfAbsent(file.owner(), owner -> new HashSet<>(2)).add(file);
        }
    }

    void remove(CacheFile file) {
        orderOf(file).remove(file);
        byOwner.computeIfPresent(file.owner(), (owner, files) -> files.remove(file) && files.isEmpty() ? null : files);
    }

    void hold(String holder, Set<String> owners) {
        Set<String> before = ownersByHolder.getOrDefault(holder, Set.of());
        ownersByHolder.compute(holder, (same, old) -> owners.isEmpty() ? null : Set.copyOf(owners));
        owners.stream().filter(owner -> !before.contains(owner)).forEach(owner -> countHold(owner, 1));
        before.stream().filter(owner -> !owners.contains(owner)).forEach(owner -> countHold(owner, -1));
    }

    void release(String prefix) {
        ownersByHolder.keySet().stream()
                .filter(holder -> holder.startsWith(prefix))
                .toList()
                .forEach(holder -> hold(holder, Set.of()));
    }

    Set<String> heldBy(String prefix) {
        return ownersByHolder.entrySet().stream()
                .filter(holder -> holder.getKey().startsWith(prefix))
                .flatMap(holder -> holder.getValue().stream())
                .collect(Collectors.toSet());
    }

    boolean isHeld(String owner) {
        return holds.containsKey(owner);
    }

    /**
     * The next to go among the {@code eligible}. Spare files go first, but before extra copies only while they take more
     * than {@code roomyBytes}, and before first copies while they take more than {@code leastBytes}.
     */
    @Nullable
    CacheFile victim(long roomyBytes, long leastBytes, Predicate<CacheFile> eligible) {
        List<EvictionOrder> orders = new ArrayList<>(held);
        orders.add(spare.bytes() > roomyBytes ? held.size() : spare.bytes() > leastBytes ? 1 : 0, spare);
        CacheFile victim = null;
        for (int i = orders.size() - 1; i >= 0 && victim == null; i--) {
            victim = orders.get(i).leastRecentlyUsed(eligible);
        }
        return victim;
    }

    @Nullable
    CacheFile spareVictim(Predicate<CacheFile> eligible) {
        return spare.leastRecentlyUsed(eligible);
    }

    private void countHold(String owner, int change) {
        boolean wasHeld = isHeld(owner);
        holds.merge(owner, change, (a, b) -> a + b == 0 ? null : a + b);
        byOwner.getOrDefault(owner, Set.of()).forEach(file -> move(file, orderOf(file, wasHeld)));
    }

    private EvictionOrder orderOf(CacheFile file) {
        return orderOf(file, isHeld(file.owner()));
    }

    private EvictionOrder orderOf(CacheFile file, boolean isHeld) {
        return isHeld && file.rank < held.size() ? held.get(file.rank) : spare;
    }
}
