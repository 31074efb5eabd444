package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a store's folders hold another table's files, so that no new table takes one. Bare data files do not
 * count, since writers may store theirs before they create the table.
 */
public record OccupiedFolders(Store root) {
    private static final int MOST_SEARCHED_FOLDERS = 64;
    private static final int LISTED = 100;
    private static final Pattern OF_ICEBERG_OR_BACKUPS = Pattern.compile("\\.metadata\\.json$|/manifests/\\d{12}$");

    /** For a table's read-only root, before the table exists. Does nothing unless that lies in the store. */
    public void noteRoot(@Nullable String location) {
        String prefix = root.location() + "/";
        String folder = location != null && location.startsWith(prefix)
                ? location.substring(prefix.length()).split("/", 2)[0]
                : "";
        if (Catalog.isName(folder)) {
            Envelope.WITNESS.create(root, noteOf(folder), "");
        }
    }

    public boolean contains(String folder) {
        Deque<String> unsearched = new ArrayDeque<>(List.of(folder + "/"));
        for (int searched = 0; searched < MOST_SEARCHED_FOLDERS && !unsearched.isEmpty(); searched++) {
            String parent = unsearched.removeFirst();
            for (String step : root.folders(parent)) {
                if (searched == 0 && step.equals(Placement.METADATA)) {
                    continue;
                }
                if (showsATable(step, parent + step + "/")) {
                    return true;
                } else if (unsearched.size() < MOST_SEARCHED_FOLDERS) {
                    unsearched.addLast(parent + step + "/");
                }
            }
        }
        return root.read(noteOf(folder)) != null;
    }

    /** Whether it has anything but logs. Vacuum would take such a file for an imported one of the same path. */
    public boolean hasFiles(String folder) {
        String logs = folder + "/" + Placement.METADATA + "/";
        return Stream.of("", logs + Character.toString(Character.MAX_CODE_POINT - 2))
                .flatMap(after -> root.list(folder + "/", after, 1).stream())
                .anyMatch(name -> !name.startsWith(logs));
    }

    private boolean showsATable(String step, String prefix) {
        return switch (step) {
            case "_delta_log", ".hoodie", Placement.METADATA -> true;
            case "metadata", "manifests" ->
                root.list(prefix, "", LISTED).stream().anyMatch(OF_ICEBERG_OR_BACKUPS.asPredicate());
            default -> false;
        };
    }

    private static String noteOf(String folder) {
        return Catalog.FOLDER + folder + "/holds-a-root";
    }
}
