package dev.ledgerline.core.vacuum;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns from listings when files were stored, where many lie close together. A request for each would take the
 * processor time and the connections that a coordinator needs for its logs.
 */
public final class ListedDates {
    private static final Logger LOG = LoggerFactory.getLogger(ListedDates.class);
    private static final int PAGE = 1000;

    /** A page costs about as much as asking for this many files. */
    private static final int WORTH_A_PAGE = 16;

    private ListedDates() {}

    /** For each path that a listing settled, its date, or no date if it is absent. The caller asks for the others. */
    public static Map<String, OptionalLong> of(List<String> paths, Store files) {
        Map<String, OptionalLong> dates = new HashMap<>();
        paths.stream()
                .filter(Names::isValid)
                .sorted(Names.ORDER)
                .collect(Collectors.groupingBy(path -> path.substring(0, path.lastIndexOf('/') + 1)))
                .forEach((folder, sorted) -> addFolder(folder, sorted, files, dates));
        return dates;
    }

    private static void addFolder(String folder, List<String> sorted, Store files, Map<String, OptionalLong> dates) {
        int next = 0;
        while (sorted.size() - next >= WORTH_A_PAGE) {
            List<Store.Dated> page = pageFrom(sorted.get(next), folder, files);
            if (page == null
                    || page.stream().anyMatch(file -> file.storedMillis().isEmpty())) {
                return;
            }
            Map<String, OptionalLong> listed = new HashMap<>();
            page.forEach(file -> listed.put(file.name(), file.storedMillis()));
            int first = next;
            while (next < sorted.size()
                    && (page.size() < PAGE
                            || Names.ORDER.compare(
                                            sorted.get(next),
                                            page.get(page.size() - 1).name())
                                    <= 0)) {
                String path = sorted.get(next++);
                dates.put(path, listed.getOrDefault(path, OptionalLong.empty()));
            }
            if (next - first < WORTH_A_PAGE) {
                return;
            }
        }
    }

    private static @Nullable List<Store.Dated> pageFrom(String path, String folder, Store files) {
        String justBefore = path.substring(0, path.offsetByCodePoints(path.length(), -1));
        try {
            return files.listDated(folder, justBefore.equals(folder) ? "" : justBefore, PAGE);
        } catch (LedgerlineException e) {
            // Such as for a name that no object can have, which must not hold up the other files.
            LOG.debug("Asking for each file: {}", e.detail());
            return null;
        }
    }
}
