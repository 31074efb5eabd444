package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps vacuum away from files behind a symbolic link. They lie outside the table's folder, so the store refuses to
 * delete them, which must not stop every later vacuum.
 */
public final class LinkedFolders {
    private static final Logger LOG = LoggerFactory.getLogger(LinkedFolders.class);

    private LinkedFolders() {}

    public static List<String> leaveOut(List<String> paths, Store dataFiles) {
        if (dataFiles.isRemote()) {
            return paths;
        }
        Map<String, Boolean> linked = new HashMap<>();
        return paths.stream()
                .filter(path -> !linked.computeIfAbsent(folderOf(path), folder -> isLinked(folder, dataFiles)))
                .toList();
    }

    /** For an erasure, which may leave no file. */
    static void requireNoFileAmong(MaskedRun dead, Store dataFiles) {
        if (dataFiles.isRemote()) {
            return;
        }
        Map<String, Boolean> linked = new HashMap<>();
        for (KeyMerge paths = new KeyMerge(List.of(dead), 1 << 16); paths.advance(); ) {
            String path = paths.cursor().path();
            if (linked.computeIfAbsent(folderOf(path), folder -> isLinked(folder, dataFiles))
                    && Files.exists(Path.of(dataFiles.location(), path))) {
                throw new LedgerlineException(
                        ErrorCode.FORBIDDEN,
                        "An erasure has given up %s/%s, which lies behind a symbolic link. Delete the removed files there yourself, or put a bind mount in the link's place, and erase again."
                                .formatted(dataFiles.location(), path));
            }
        }
    }

    static String folderOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static boolean isLinked(String folder, Store dataFiles) {
        try {
            if (Names.isValid(folder)) {
                dataFiles.size(folder);
            }
            return false;
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            LOG.warn("Vacuum leaves the dead files in a folder alone: {}", e.detail());
            return true;
        }
    }
}
