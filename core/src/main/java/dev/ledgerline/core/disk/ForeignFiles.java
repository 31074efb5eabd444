package dev.ledgerline.core.disk;

import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Data files that another program wrote. Few writers sync a local file, so whoever commits it has to. */
public final class ForeignFiles {
    private ForeignFiles() {}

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
