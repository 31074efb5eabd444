package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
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
                .filter(path -> !linked.computeIfAbsent(
                        path.substring(0, Math.max(0, path.lastIndexOf('/'))), folder -> isLinked(folder, dataFiles)))
                .toList();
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
