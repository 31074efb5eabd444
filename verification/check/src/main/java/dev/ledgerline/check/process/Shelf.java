package dev.ledgerline.check.process;

import java.io.IOException;
import java.util.Optional;

/** The store as a user's own tools see it. Places are spelled as the product spells a {@code location}. Thread-safe. */
public interface Shelf extends AutoCloseable {
    /** Returns false if the folder was removed under the write. */
    boolean put(String file, byte[] bytes) throws IOException;

    /** Returns false if the name is taken. */
    boolean create(String file, byte[] bytes) throws IOException;

    void delete(String file) throws IOException;

    Optional<byte[]> get(String file) throws IOException;

    /** Deletes one object after another, until it has found the folder empty. */
    void remove(String folder) throws IOException;

    @Override
    default void close() {}
}
