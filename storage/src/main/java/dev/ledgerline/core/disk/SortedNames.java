package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Names;
import java.util.List;
import java.util.NavigableSet;

/** Listing, for stores that keep their names in memory in {@link Names#ORDER}. */
public final class SortedNames {
    private SortedNames() {}

    public static List<String> list(NavigableSet<String> names, String prefix, String startAfter, int limit) {
        boolean fromPrefix = Names.ORDER.compare(Names.checkedPrefix(prefix), startAfter) > 0;
        return names.tailSet(fromPrefix ? prefix : startAfter, fromPrefix).stream()
                .takeWhile(name -> name.startsWith(prefix))
                .limit(limit)
                .toList();
    }

    public static List<String> folders(NavigableSet<String> names, String folder) {
        String prefix = Names.folderPrefix(folder);
        return list(names, prefix, "", Integer.MAX_VALUE).stream()
                .filter(name -> name.indexOf('/', prefix.length()) >= 0)
                .map(name -> name.substring(prefix.length(), name.indexOf('/', prefix.length())))
                .distinct()
                .sorted(Names.ORDER)
                .toList();
    }
}
