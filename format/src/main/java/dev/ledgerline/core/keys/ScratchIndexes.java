package dev.ledgerline.core.keys;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.disk.Spill;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Indexes of one column on the local disk, for one sort or merge. Closing it deletes them. Not thread-safe. */
final class ScratchIndexes implements AutoCloseable {
    private final Resources resources;
    private final IdentityHashMap<KeyIndex, List<String>> objectNames = new IdentityHashMap<>();
    private @Nullable Spill spill;
    private int written;

    ScratchIndexes(Resources resources) {
        this.resources = resources;
    }

    KeyIndex write(int column, Consumer<KeyOutput> content) {
        if (spill == null) {
            spill = resources.disk().newSpill();
        }
        int number = written++;
        KeyObjects objects = new KeyObjects(
                spill, suffix -> number + "." + suffix, resources.platform().randomLong());
        try (KeyOutput out = new KeyOutput(objects, 0)) {
            content.accept(out);
            KeyIndex index =
                    new RunKeys(objects, out.finish(Integer.MAX_VALUE, 0), Integer.MAX_VALUE, null).column(column);
            objectNames.put(index, out.objectNames());
            return index;
        }
    }

    /** Does nothing to an index that lies elsewhere. */
    void delete(KeyIndex index) {
        List<String> names = objectNames.remove(index);
        if (names != null && spill != null) {
            spill.delete(names);
        }
    }

    @Override
    public void close() {
        if (spill != null) {
            spill.close();
        }
    }
}
