package dev.ledgerline.peers;

import io.delta.storage.LocalLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import org.apache.hadoop.conf.Configuration;

/** Gives Delta an atomic create-if-absent on a local disk. Its own local store can lose a commit in a race. */
public final class LinkingLogStore extends LocalLogStore {
    public LinkingLogStore(Configuration hadoop) {
        super(hadoop);
    }

    @Override
    public void write(org.apache.hadoop.fs.Path name, Iterator<String> lines, Boolean overwrite, Configuration hadoop)
            throws IOException {
        Path file = Path.of(name.toUri().getPath());
        Path draft = Files.createTempFile(file.getParent(), ".draft", null);
        try {
            Iterable<String> once = () -> lines;
            Files.write(draft, once);
            if (overwrite) {
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.createLink(file, draft);
            }
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
