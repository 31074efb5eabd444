package dev.ledgerline.core.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists folders {@linkplain Store#foldersAfter page by page}. */
public final class FolderPages {
    private static final int PAGE = 1000;

    private FolderPages() {}

    public static List<String> all(Store store, String prefix) {
        return between(store, prefix, "", null);
    }

    /** The folders whose objects sort between two texts without a slash, by their names. */
    public static List<String> between(Store store, String prefix, String from, @Nullable String to) {
        List<String> steps = new ArrayList<>();
        for (String after = from; to == null || Names.ORDER.compare(after, to) < 0; ) {
            List<String> page = store.foldersAfter(prefix, after, PAGE);
            page.stream()
                    .filter(step -> to == null || Names.ORDER.compare(step + "/", to) < 0)
                    .forEach(steps::add);
            if (page.size() < PAGE) {
                break;
            }
            // A 0 sorts right after a slash.
            after = page.get(PAGE - 1) + "0";
        }
        steps.sort(Names.ORDER);
        return steps;
    }
}
