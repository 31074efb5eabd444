package dev.ledgerline.core.upkeep.vacuum;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files in a table's folder that are no table's data. A commit may name any path, so whoever has a token could
 * otherwise have vacuum delete them.
 *
 * @param unreadable those that cannot be judged yet, with the store's refusals
 */
record OtherFiles(Set<String> paths, Map<String, StoreException> unreadable) {
    /** Parquet begins and ends with one of these. The second is for an encrypted footer. */
    private static final Set<String> MAGICS = Set.of("PAR1", "PARE");

    private static final int MAGIC_BYTES = 4;

    /** In Thrift's compact form, the head of a page header's first field, which is its type. */
    private static final byte PAGE_START = 0x15;

    /** Reads only those files whose names do not tell. */
    static OtherFiles among(List<String> paths, Store files, Cores cores) {
        Set<String> others = ConcurrentHashMap.newKeySet();
        Map<String, StoreException> unreadable = new ConcurrentHashMap<>();
        List<String> unclear = new ArrayList<>();
        for (String path : paths) {
            // A file system may ignore letter case.
            String name = "/" + path.toLowerCase(Locale.ROOT);
            if (name.contains("/_delta_log/")) {
                others.add(path);
            } else if (!name.endsWith(".parquet")) {
                unclear.add(path);
            }
        }
        cores.forEachBlocking(unclear.size(), i -> {
            String path = unclear.get(i);
            try {
                if (!isParquet(path, files)) {
                    others.add(path);
                }
            } catch (StoreException e) {
                if (!e.isLasting()) {
                    throw e;
                }
                unreadable.put(path, e);
            }
        });
        return new OtherFiles(others, unreadable);
    }

    private static boolean isParquet(String path, Store files) {
        try {
            long bytes = files.size(path);
            return bytes >= MAGIC_BYTES
                    && hasMagicAt(0, path, files)
                    && (bytes == MAGIC_BYTES
                            || beginsWithAPage(path, files)
                            || (bytes > 2 * MAGIC_BYTES && hasMagicAt(bytes - MAGIC_BYTES, path, files)));
        } catch (CorruptException gone) {
            return false;
        } catch (LedgerlineException e) {
            // That is how a store answers for a symbolic link.
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            return false;
        } finally {
            // The path may get another file.
            files.distrust(path);
        }
    }

    /** That tells a file which is cut short from a text that begins alike. */
    private static boolean beginsWithAPage(String path, Store files) {
        byte[] found = new byte[1];
        files.read(path, MAGIC_BYTES, found, 0, 1);
        return found[0] == PAGE_START;
    }

    private static boolean hasMagicAt(long offset, String path, Store files) {
        byte[] found = new byte[MAGIC_BYTES];
        files.read(path, offset, found, 0, found.length);
        return MAGICS.contains(new String(found, US_ASCII));
    }
}
