package dev.ledgerline.core.disk;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;

/** Data files that another program wrote. Few writers sync a local file, so whoever commits it has to. */
public final class ForeignFiles {
    /** Linux writes a changed file back within a minute. */
    private static final Duration WRITTEN_BACK_WITHIN = Duration.ofHours(1);

    private ForeignFiles() {}

    /** For one of millions of files, of which few are new. One that this process cannot read is passed over. */
    public static void makeDurableIfNew(Store folder, String path) {
        if (folder.isRemote() || !Names.isValid(path) || !new File(folder.location(), path).canRead()) {
            return;
        }
        try {
            // Unlike the time of modification, no copy keeps this one.
            FileTime changed = (FileTime) Files.getAttribute(Path.of(folder.location(), path), "unix:ctime");
            if (Platform.system().nowMillis() - changed.toMillis() < WRITTEN_BACK_WITHIN.toMillis()) {
                makeDurable(folder, path);
            }
        } catch (IOException e) {
            throw StoreException.failed("sync", folder.location() + "/" + path, e);
        }
    }

    /** Ensures that a file's content and its name survive a power cut. */
    public static void makeDurable(Store folder, String path) {
        if (folder.isRemote()) {
            return;
        }
        try (FileChannel content = FileChannel.open(Path.of(folder.location(), path))) {
            content.force(false);
        } catch (IOException e) {
            throw StoreException.failed("sync", folder.location() + "/" + path, e);
        }
        folder.makeDurable(path);
    }
}
