package dev.ledgerline.core.store;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Store.Dated;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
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

    /** Those of {@code paths} that exist, in their order. Asks side by side for each that no listing settles. */
    public static List<Dated> findAll(List<String> paths, Store files, Cores cores) {
        Map<String, Optional<Dated>> found = new ConcurrentHashMap<>(of(paths, files));
        List<String> rest =
                paths.stream().filter(path -> !found.containsKey(path)).toList();
        cores.forEachBlocking(rest.size(), i -> found.put(rest.get(i), Optional.ofNullable(files.find(rest.get(i)))));
        return paths.stream()
                .flatMap(path -> found.getOrDefault(path, Optional.empty()).stream())
                .toList();
    }

    /** For each path that a listing settled, its object, or none if it is absent. */
    public static Map<String, Optional<Dated>> of(List<String> paths, Store files) {
        Map<String, Optional<Dated>> dates = new HashMap<>();
        paths.stream()
                .filter(Names::isValid)
                .sorted(Names.ORDER)
                .collect(Collectors.groupingBy(path -> path.substring(0, path.lastIndexOf('/') + 1)))
                .forEach((folder, sorted) -> addFolder(folder, sorted, files, dates));
        return dates;
    }

    private static void addFolder(String folder, List<String> sorted, Store files, Map<String, Optional<Dated>> dates) {
        int next = 0;
        while (sorted.size() - next >= WORTH_A_PAGE) {
            List<Dated> page = pageFrom(sorted.get(next), folder, files);
            if (page == null
                    || page.stream().anyMatch(file -> file.storedMillis().isEmpty())) {
                return;
            }
            Map<String, Optional<Dated>> listed = new HashMap<>();
            page.forEach(file -> listed.put(file.name(), Optional.of(file)));
            int first = next;
            while (next < sorted.size()
                    && (page.size() < PAGE
                            || Names.ORDER.compare(
                                            sorted.get(next),
                                            page.get(page.size() - 1).name())
                                    <= 0)) {
                String path = sorted.get(next++);
                dates.put(path, listed.getOrDefault(path, Optional.empty()));
            }
            if (next - first < WORTH_A_PAGE) {
                return;
            }
        }
    }

    private static @Nullable List<Dated> pageFrom(String path, String folder, Store files) {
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
