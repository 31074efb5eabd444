package dev.ledgerline.core.store;

import dev.ledgerline.core.store.Store.Dated;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Deletes objects whose names may pass to another table at any moment, as when the store is emptied or a folder is
 * replaced by hand. It first fixes which objects are meant, and only then checks that they are still the caller's. A
 * replacement before the check fails it, and one after it has other objects, so the delete may be held up for any time.
 */
public final class CheckedDelete {
    /** In a directory, a prepared delete holds its folders open. */
    private static final int FOLDERS_AT_ONCE = 16;

    /** An unfinished deletion is made again in halves, which are quicker. */
    private static final int MOST_REPEATS = 5;

    private CheckedDelete() {}

    /**
     * Answers as {@link Store#delete} does.
     *
     * @param check returns false, or throws, to keep the objects. It may be asked several times.
     */
    public static boolean run(Store store, List<Dated> objects, BooleanSupplier check) {
        boolean settled = true;
        StoreException refusal = null;
        for (List<Dated> batch : store.isRemote() ? List.of(objects) : inFewFolders(objects)) {
            try {
                settled &= batch.isEmpty() || runBatch(store, batch, check, 0);
            } catch (StoreException failure) {
                if (!failure.isDenied()) {
                    throw failure;
                }
                // The other folders' files still go.
                refusal = failure;
            }
        }
        if (refusal != null) {
            throw refusal;
        }
        return settled;
    }

    private static boolean runBatch(Store store, List<Dated> objects, BooleanSupplier check, int repeats) {
        boolean keptVersions = store.keepsVersions();
        boolean settled;
        try (Deletion deletion = store.prepareDelete(objects)) {
            settled = !check.getAsBoolean() || deletion.run();
        } catch (Deletion.Unfinished late) {
            if (repeats == MOST_REPEATS) {
                throw new StoreException(
                        "Could not finish deleting from " + store.location() + ", which may be too slow. Try again.",
                        late);
            }
            int half = objects.size() / 2;
            settled = half == 0 || runBatch(store, objects.subList(0, half), check, repeats + 1);
            settled &= runBatch(store, objects.subList(half, objects.size()), check, repeats + 1);
            return settled && late.isSettled;
        }
        // A bucket that has only now proved to be versioned has merely hidden them.
        return (keptVersions == store.keepsVersions() || runBatch(store, objects, check, repeats)) && settled;
    }

    private static List<List<Dated>> inFewFolders(List<Dated> objects) {
        List<List<Dated>> batches = new ArrayList<>();
        Set<String> folders = new HashSet<>();
        for (Dated object : objects) {
            String folder = object.name().substring(0, object.name().lastIndexOf('/') + 1);
            if (batches.isEmpty() || (folders.size() == FOLDERS_AT_ONCE && !folders.contains(folder))) {
                batches.add(new ArrayList<>());
                folders.clear();
            }
            folders.add(folder);
            batches.get(batches.size() - 1).add(object);
        }
        return batches;
    }
}
