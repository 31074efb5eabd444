package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the absent files that still take room. Among many live files that can take a listing each, so they run side by side. */
public final class HiddenFiles {
    private static final int PATHS_PER_CALL = 250;

    private HiddenFiles() {}

    public static List<String> among(List<String> absent, Store files, Cores cores) {
        Set<String> hidden = ConcurrentHashMap.newKeySet();
        cores.forEachBlocking(
                (absent.size() + PATHS_PER_CALL - 1) / PATHS_PER_CALL,
                i -> hidden.addAll(files.hiddenAmong(
                        absent.subList(i * PATHS_PER_CALL, Math.min(absent.size(), (i + 1) * PATHS_PER_CALL)))));
        return absent.stream().filter(hidden::contains).toList();
    }
}
