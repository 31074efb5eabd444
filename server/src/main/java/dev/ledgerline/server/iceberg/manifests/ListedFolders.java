package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says under which folder a file is listed. For one that the client may misread, that folder does not exist and its name says
 * why, so just the scans that need the file fail. Not thread-safe.
 */
final class ListedFolders {
    private static final int LONGEST_REASON = 160;

    private final Shelf shelf;
    private final String own;
    private final ImportedFiles imported;
    private final Map<String, byte[]> spelled = new HashMap<>();

    ListedFolders(Shelf shelf, String own, ImportedFiles imported) {
        this.shelf = shelf;
        this.own = own;
        this.imported = imported;
    }

    /** In UTF-8, with a closing slash. Nobody changes it. */
    byte[] of(EntryCursor entry, @Nullable String misreading) {
        String folder = (entry.flags() & RowBatch.EXTERNAL) == 0 ? own : imported.lastingRootOf(entry.path());
        if (misreading != null) {
            return refused(misreading);
        } else if (Stores.isRemote(folder) && endsPathOfUrl(entry)) {
            return refused("has a character in its name at which clients of S3 cut the name short");
        }
        byte[] known = spelled.get(folder);
        if (known == null) {
            known = shelf.client()
                    .spell(folder.endsWith("/") ? folder : folder + "/")
                    .getBytes(UTF_8);
            spelled.put(folder, known);
        }
        return known;
    }

    private static boolean endsPathOfUrl(EntryCursor entry) {
        byte[] path = entry.pathBytes();
        for (int i = 0; i < entry.pathLength(); i++) {
            if (path[i] == '#' || path[i] == '?') {
                return true;
            }
        }
        return false;
    }

    private byte[] refused(String problem) {
        String reason = problem.replaceAll("[^A-Za-z0-9_]+", "-");
        return shelf.absent("refused-since-it-" + reason.substring(0, Math.min(reason.length(), LONGEST_REASON)) + "/")
                .getBytes(UTF_8);
    }
}
