package dev.ledgerline.core.backup;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What the process that copies works with.
 *
 * @param stores opens a folder by its location
 */
public record Copier(Function<String, Store> stores, Resources resources, ContentCheck check, Meter meter) {
    Store open(String location) {
        return stores.apply(location);
    }

    /** Runs {@code job} for each file's index, as many side by side as the memory of plans holds. A copy makes none. */
    void forEach(List<FileWalk.File> files, IntConsumer job) {
        forEach(files, FileWalk.File::size, resources, job);
    }

    static <T> void forEach(List<T> files, ToLongFunction<T> size, Resources resources, IntConsumer job) {
        long eachBytes = StoredFile.memoryBytes(files.stream().mapToLong(size).reduce(0, Math::max));
        MemoryBudget budget = resources.memory();
        int atOnce = (int) Math.max(1, Math.min(files.size(), budget.shareBytes(MemoryBudget.Use.PLAN) / eachBytes));
        try (Reservation unused = budget.reserve(MemoryBudget.Use.PLAN, "copying data files", atOnce * eachBytes)) {
            resources
                    .cores()
                    .forEachBlocking(IntStream.range(0, files.size()).boxed().toList(), atOnce, job::accept);
        }
    }
}
