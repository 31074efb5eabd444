package dev.ledgerline.core.catalog;

import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.FolderPages;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts listings into ranges that run side by side, by the names that were last seen. Any cuts give the same answer. Thread-safe. */
final class NameRanges {
    private static final int MOST_RANGES = 16;

    /** The end of each range wastes part of a page. */
    private static final int FOLDERS_IN_RANGE = 2800;

    private final Cores cores;
    private volatile @Nullable List<String> names;

    NameRanges(Cores cores) {
        this.cores = cores;
    }

    boolean areKnown() {
        return names != null;
    }

    void learn(List<String> seen) {
        names = seen;
    }

    /** The folders under {@code prefix}, most of which are named as tables are, in order. */
    List<String> folders(Store root, String prefix) {
        if (!root.isRemote()) {
            return root.folders(prefix);
        }
        Queue<String> found = new ConcurrentLinkedQueue<>();
        forEach(FOLDERS_IN_RANGE, (from, to) -> found.addAll(FolderPages.between(root, prefix, from, to)));
        return found.stream().sorted(Names.ORDER).toList();
    }

    /** Gives {@code work} the bounds of each range. The first begins with an empty text, and the last ends with null. */
    void forEach(int leastNames, BiConsumer<String, @Nullable String> work) {
        List<String> known = names;
        int ranges = known == null ? 0 : Math.min(MOST_RANGES, known.size() / leastNames);
        List<String> cuts = known == null
                ? List.of()
                : IntStream.range(1, ranges)
                        .mapToObj(i -> known.get(i * (known.size() / ranges)))
                        .sorted(Names.ORDER)
                        .toList();
        cores.forEachBlocking(
                cuts.size() + 1,
                i -> work.accept(i == 0 ? "" : cuts.get(i - 1), i == cuts.size() ? null : cuts.get(i)));
    }
}
