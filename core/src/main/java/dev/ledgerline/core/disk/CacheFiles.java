package dev.ledgerline.core.disk;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All cache files with their charges: those whose owner someone holds, and the spare ones. Guarded by {@link DiskSpace}. */
final class CacheFiles {
    private final EvictionOrder held = new EvictionOrder();
    private final EvictionOrder spare = new EvictionOrder();
    private final Map<String, Set<CacheFile>> byOwner = new HashMap<>();
    private final Map<String, Set<String>> ownersByHolder = new HashMap<>();
    private final Map<String, Integer> holds = new HashMap<>();

    int size() {
        return held.size() + spare.size();
    }

    long heldBytes() {
        return held.bytes();
    }

    long bytes() {
        return held.bytes() + spare.bytes();
    }

    boolean contains(CacheFile file) {
        return orderOf(file).contains(file);
    }

    List<CacheFile> files() {
        return Stream.concat(spare.files().stream(), held.files().stream()).toList();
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

    boolean isHeld(String owner) {
        return holds.containsKey(owner);
    }

    /** The next to go among the {@code eligible}: a spare one, unless those take no more than {@code spareBytes}. */
    @Nullable
    CacheFile victim(long spareBytes, Predicate<CacheFile> eligible) {
        boolean spareFirst = spare.bytes() > spareBytes;
        CacheFile first = (spareFirst ? spare : held).leastRecentlyUsed(eligible);
        return first != null ? first : (spareFirst ? held : spare).leastRecentlyUsed(eligible);
    }

    @Nullable
    CacheFile spareVictim(Predicate<CacheFile> eligible) {
        return spare.leastRecentlyUsed(eligible);
    }

    private void countHold(String owner, int change) {
        EvictionOrder from = isHeld(owner) ? held : spare;
        EvictionOrder to = holds.merge(owner, change, (a, b) -> a + b == 0 ? null : a + b) != null ? held : spare;
        byOwner.getOrDefault(owner, Set.of()).forEach(file -> to.put(file, from.remove(file)));
    }

    private EvictionOrder orderOf(CacheFile file) {
        return isHeld(file.owner()) ? held : spare;
    }
}
